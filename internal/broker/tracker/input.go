package tracker

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// A gateway's connection also carries the ledger's requests, and the pings by which the gateway judges the
// broker. So its reader never waits for the index, but leaves the items to the tracker's own workers.
// journal/decisions/tracker-workers.md compares that with a second connection.

const (
	// maxTurnLength is the number of items after which a worker turns to the next gateway.
	// They take well below a millisecond.
	maxTurnLength = 64
	// backlogDelay is the wait of an item from which its gateway is told to move no viewers here.
	backlogDelay = 20 * time.Millisecond
	// A search is refused after maxSearchSweeps, which is 0.8 to 1.2 s. The limit counts sweeps, so a
	// pause of this process does not exceed it.
	maxSearchSweeps = 3
	// maxInputSize is the waiting input from which the reader of a gateway blocks. The two limits above
	// keep a gateway far below it.
	maxInputSize = 8 << 20
	// maxKeptInputSize is the capacity of a buffer that outlasts a burst.
	maxKeptInputSize = 64 << 10
)

// inputBatch holds consecutive items of one gateway.
type inputBatch struct {
	items []byte
	// isUrgent is true if a joiner waits for the reply to one of the items.
	isUrgent bool
	// The first item arrived at arrivalTime, when Service.sweepCount was arrivalSweep.
	arrivalTime  time.Time
	arrivalSweep int64
}

// inputQueue holds the items of one gateway that no worker has handled.
type inputQueue struct {
	mutex sync.Mutex
	// taken signals that arriving has become empty.
	taken    sync.Cond
	arriving inputBatch
	// isScheduled is true while the session is in workerPool.waiting or with a worker.
	isScheduled bool
	// isBacklogged is what the gateway was last told.
	isBacklogged bool
	// failure is the error of the first invalid item. Later items are dropped.
	failure error

	// Only the worker that has the session uses current, and remaining, which is the end of its items.
	current   inputBatch
	remaining []byte
}

// QueueItems takes the payload of a wire.PacketTracker. It passes the signals on, and leaves the other items to the
// workers. If isUrgent, their replies do not wait for a window. After an error, the caller must close the connection.
// Calls must not be concurrent.
func (g *Session) QueueItems(items []byte, isUrgent bool) error {
	q, s, wallTime := &g.input, g.service, time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.arriving.items) >= maxInputSize {
		q.taken.Wait()
	}
	if len(q.arriving.items) == 0 {
		q.arriving.arrivalTime, q.arriving.arrivalSweep = wallTime, s.sweepCount.Load()
	}
	signalCount := 0
	for len(items) > 0 && q.failure == nil {
		peer, message, rest, err := wire.SplitItem(items)
		switch {
		case err != nil:
		case message.Type() == wire.TypeRelay:
			signalCount++
			err = s.relay.forwardSignal(g, peer, message, wallTime)
		default:
			q.arriving.items = append(q.arriving.items, items[:len(items)-len(rest)]...)
		}
		items, q.failure = rest, err
	}
	if signalCount > 0 {
		s.flusher.recordItems(signalCount, wallTime)
	}
	if len(q.arriving.items) == 0 {
		if isUrgent {
			g.output.connection.Flush()
		}
		return q.failure
	}
	q.arriving.isUrgent = q.arriving.isUrgent || isUrgent
	if !q.isScheduled {
		q.isScheduled = true
		s.workers.addSession(g)
	}
	return q.failure
}

// runTurn handles up to maxTurnLength items, and reports whether g needs another turn.
func (g *Session) runTurn() bool {
	q := &g.input
	if len(q.remaining) == 0 {
		g.takeBatch()
	}
	var err error
	isLate := g.service.sweepCount.Load()-q.current.arrivalSweep >= maxSearchSweeps
	q.remaining, err = g.handleTurn(q.remaining, isLate)
	if err == nil && len(q.remaining) > 0 {
		return true
	}
	if q.current.isUrgent {
		g.output.connection.Flush()
	}
	if cap(q.current.items) > maxKeptInputSize {
		q.current.items = nil
	}
	q.remaining = nil

	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err != nil {
		q.failure, q.arriving = err, inputBatch{}
		q.taken.Signal()
		g.output.closeConnection(err)
	}
	q.isScheduled = len(q.arriving.items) > 0
	return q.isScheduled
}

func (g *Session) takeBatch() {
	q := &g.input
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.current, q.arriving = q.arriving, inputBatch{items: q.current.items[:0]}
	q.remaining = q.current.items
	q.taken.Signal()
	g.reportBacklogLocked(time.Since(q.current.arrivalTime) >= backlogDelay)
	if q.isBacklogged {
		// The broker adds threads under load, and the next sweep would notice that late.
		g.service.workers.updateThreadCount()
	}
}

// reviewBacklog ends the backlog of a gateway that has sent nothing since.
func (g *Session) reviewBacklog() {
	g.input.mutex.Lock()
	defer g.input.mutex.Unlock()
	if !g.input.isScheduled {
		g.reportBacklogLocked(false)
	}
}

func (g *Session) reportBacklogLocked(isBacklogged bool) {
	if g.input.isBacklogged != isBacklogged {
		g.input.isBacklogged = isBacklogged
		g.output.sendNotice(&wire.Backlog{IsBacklogged: isBacklogged})
	}
}

// workerPool gives turns to the sessions that have input. It is safe for concurrent use.
type workerPool struct {
	// threadCount is a recent value of GOMAXPROCS, whose reading takes the scheduler's lock.
	threadCount atomic.Int32

	mutex       sync.Mutex
	waiting     []*Session
	workerCount int
}

func (p *workerPool) updateThreadCount() { p.threadCount.Store(int32(runtime.GOMAXPROCS(0))) }

func (p *workerPool) addSession(g *Session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiting = append(p.waiting, g)
	p.growLocked()
}

// growLocked starts a worker if the present ones are behind, up to three quarters of the threads. The Go scheduler
// has no priorities, so a goroutine for each gateway would queue the ledger's goroutines behind hundreds.
func (p *workerPool) growLocked() {
	if len(p.waiting) >= p.workerCount && p.workerCount < p.computeWorkerLimit() {
		p.workerCount++
		go p.runWorker()
	}
}

func (p *workerPool) computeWorkerLimit() int { return max(int(p.threadCount.Load())*3/4, 1) }

func (p *workerPool) runWorker() {
	for g := p.takeSession(nil); g != nil; {
		if !g.runTurn() {
			g = nil
		}
		// With several threads, one is left for the ledger, and yielding would only contend for the scheduler's lock.
		if g = p.takeSession(g); g != nil && p.threadCount.Load() == 1 {
			runtime.Gosched()
		}
	}
}

// takeSession queues unfinished, unless it is nil. If it returns nil, the calling worker must end.
func (p *workerPool) takeSession(unfinished *Session) (next *Session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if unfinished != nil {
		p.waiting = append(p.waiting, unfinished)
	}
	if len(p.waiting) == 0 || p.workerCount > p.computeWorkerLimit() {
		p.workerCount--
		return nil
	}
	next, p.waiting[0] = p.waiting[0], nil
	p.waiting = p.waiting[1:]
	// Under overload no session is added, since all are waiting, but the broker gains threads.
	p.growLocked()
	return next
}
