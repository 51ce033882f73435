package tracker

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// fullOutputSize is the size of items that is worth a write of their own.
const fullOutputSize = 64 << 10

// outputQueue holds the items for one gateway. It is safe for concurrent use.
type outputQueue struct {
	connection Connection
	flusher    *flusher
	closeOnce  sync.Once

	mutex sync.Mutex
	items []byte
	// age is the number of windows in which items has not been taken.
	age int
	// isWaiting is true while the queue is in flusher.waiting, or about to be.
	isWaiting bool
}

// AppendOutput moves the output of g to packets, as at most one wire.PacketTracker.
func (g *Session) AppendOutput(packets []byte) []byte {
	q := &g.output
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.age = 0
	if len(q.items) > 0 {
		packets, q.items = wire.AppendPacket(packets, wire.PacketTracker, q.items), q.items[:0]
	}
	return packets
}

// addItem returns false, and adds nothing, if the queue has more than maxBacklog bytes.
func (q *outputQueue) addItem(peer protocol.PeerID, message []byte, maxBacklog int) bool {
	q.mutex.Lock()
	if len(q.items) > maxBacklog {
		q.mutex.Unlock()
		return false
	}
	q.items = append(wire.BeginItem(q.items, peer), message...)
	wasWaiting, isFull := q.isWaiting, len(q.items) >= fullOutputSize
	q.isWaiting = true
	q.mutex.Unlock()

	if !wasWaiting {
		q.flusher.addQueue(q)
	}
	if isFull {
		q.connection.Flush()
	}
	return true
}

// addReply ends the connection of a gateway that does not read its replies.
func (q *outputQueue) addReply(peer protocol.PeerID, message []byte) {
	if !q.addItem(peer, message, wire.MaxRepliesSize/2) {
		q.closeConnection(errors.New("the gateway does not read its replies"))
	}
}

func (q *outputQueue) closeConnection(cause error) {
	q.closeOnce.Do(func() { q.connection.Close(cause) })
}

// sendNotice sends a message for the gateway itself at once.
func (q *outputQueue) sendNotice(message protocol.Message) {
	q.addReply(0, protocol.AppendMessage(nil, 0, message))
	q.connection.Flush()
}

func (q *outputQueue) getSize() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items)
}

// advanceAge flushes q if its items have waited for maxAge windows. It reports whether q has stopped waiting.
func (q *outputQueue) advanceAge(maxAge int) bool {
	q.mutex.Lock()
	if len(q.items) > 0 {
		q.age++
	}
	isDue, isWaiting := q.age >= maxAge, q.age > 0 && q.age < maxAge
	q.isWaiting = isWaiting
	q.mutex.Unlock()

	if isDue {
		q.connection.Flush()
	}
	return !isWaiting
}

// flusher lets output wait under load, for up to a period of the slow lane, so that it shares a
// write with the ledger's replies. It is safe for concurrent use.
type flusher struct {
	window time.Duration
	timer  *time.Timer

	// mutex is locked before that of an outputQueue.
	mutex      sync.Mutex
	pacer      pacing.Pacer
	waiting    []*outputQueue
	isTimerSet bool
}

func newFlusher(window time.Duration) *flusher {
	f := &flusher{window: window, pacer: pacing.NewRouterPacer(window)}
	f.timer = pacing.NewStoppedTimer(func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.isTimerSet = false
		f.flushLocked(pacing.Windows{BatchWindow: window}.CountSlowWindows())
		f.setTimerLocked(time.Now())
	})
	return f
}

func (f *flusher) addQueue(q *outputQueue) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.waiting = append(f.waiting, q)
}

// recordItems must follow the handling of items, whose output it sends or schedules.
func (f *flusher) recordItems(itemCount int, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pacer.RecordRequests(now, itemCount)
	if f.pacer.IsLight(now) {
		f.flushLocked(1)
	}
	f.setTimerLocked(now)
}

func (f *flusher) flushLocked(maxAge int) {
	f.waiting = slices.DeleteFunc(f.waiting, func(q *outputQueue) bool { return q.advanceAge(maxAge) })
}

// setTimerLocked sets the timer to the middle of a window, when its round has ended.
func (f *flusher) setTimerLocked(now time.Time) {
	if len(f.waiting) > 0 && !f.isTimerSet {
		f.isTimerSet = true
		f.timer.Reset(pacing.FindAlignedDelay(now.Add(-f.window/2), f.window))
	}
}
