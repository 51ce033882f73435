package router

import (
	"hash/maphash"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Sockets, the network and the replicated log all serve in order of arrival. With Options.ShedLoad,
// excess load therefore waits in the router, the last queue in which a joiner can pass it.
// journal/broker-overload.md has the measurements.
const (
	// urgentReserveBytes is what the urgent lane may have in flight beyond the link's limit: about 100 joins.
	urgentReserveBytes = 32 << 10
	// minReplyTime is the part of the timeout that a batch does not spend waiting for the limit.
	minReplyTime = 400 * time.Millisecond
	// backlogAge is the age of a held batch from which its link counts as overloaded.
	backlogAge = 250 * time.Millisecond
	// maxFragmentCount is the number of parts of a link's limit below whose size no batch is split.
	maxFragmentCount = 4

	// An account has precedence for precedenceBurst requests of up to precedenceUnitBytes in each minute.
	precedenceBurst     = 12
	precedenceUnitBytes = 512
	precedenceSlotCount = 4096
)

// lane selects one of a shard's queues. The lower lane is sent first.
type lane uint8

const (
	laneUrgent lane = iota
	laneOrdinary
	laneCount
)

func isUrgent(message protocol.RawMessage) bool {
	// protocol.Open.Urgent follows the session, the sequence and UseCash.
	const urgentOffset = 17
	body, isOpen := message.Body(), message.Type() == protocol.TypeOpen || message.Type() == wire.TypeOpenAssigned
	return message.Type() == protocol.TypeStartSession || isOpen && len(body) > urgentOffset && body[urgentOffset] != 0
}

var precedenceLimit = ratelimit.NewLimit(precedenceBurst, precedenceBurst)

// precedenceTable limits each account's use of laneUrgent, since a viewer can mark any open as urgent.
type precedenceTable struct {
	seed      maphash.Seed
	startTime time.Time
	slots     [precedenceSlotCount]ratelimit.Slot
}

func newPrecedenceTable() *precedenceTable {
	return &precedenceTable{seed: maphash.MakeSeed(), startTime: time.Now()}
}

// chargeRequest reports whether account has precedence for a request of size bytes.
func (t *precedenceTable) chargeRequest(account payword.AccountID, size int) bool {
	key, now := maphash.Comparable(t.seed, account), time.Since(t.startTime)
	slot := &t.slots[key%precedenceSlotCount]
	if precedenceLimit.FindSlotDelay(slot, key, now) > 0 {
		return false
	}
	precedenceLimit.ChargeSlot(slot, key, 1+size/precedenceUnitBytes, now)
	return true
}

// sendHeldLocked passes as many held batches to the leader of shard, if it has one, as its limit allows.
func (r *Router) sendHeldLocked(shard uint16) {
	if r.shards[shard].redirectedBy = nil; !r.shards[shard].hasHeldBatch() {
		return
	}
	if leader := r.findLeaderLocked(shard); leader != nil && r.options.ShedLoad {
		leader.sendWithinLimitLocked()
	} else if leader != nil {
		for queue := &r.shards[shard].queues[laneOrdinary]; len(queue.held) > 0; {
			leader.sendLocked(queue.popHeld())
		}
	}
}

// sendWithinLimitLocked sends the oldest held requests of each lane, of any shard that the broker leads.
func (l *link) sendWithinLimitLocked() {
	for lane := range laneCount {
		maxBytes := int(l.limit.maxBytes)
		if lane == laneUrgent {
			maxBytes += urgentReserveBytes
		}
		for l.inFlightBytes[lane] < maxBytes {
			queue := l.findOldestQueueLocked(lane)
			if queue == nil {
				break
			}
			b := l.router.splitBatchLocked(queue.held[0], max(maxBytes-l.inFlightBytes[lane], maxBytes/maxFragmentCount))
			if b == queue.held[0] {
				queue.popHeld()
			}
			l.sendLocked(b)
		}
	}
}

// findOldestQueueLocked returns the queue whose first held batch is next for the broker, or nil.
func (l *link) findOldestQueueLocked(lane lane) (oldest *laneQueue) {
	r := l.router
	for shard := range r.options.ShardCount {
		state := &r.shards[shard]
		if queue := &state.queues[lane]; len(queue.held) > 0 && state.redirectedBy != l && r.findLeaderLocked(shard) == l &&
			(oldest == nil || queue.held[0].deadline.Before(oldest.held[0].deadline)) {
			oldest = queue
		}
	}
	return oldest
}

// isBackloggedLocked reports whether requests have been waiting for the link's limit.
func (l *link) isBackloggedLocked() bool {
	if l.inFlightBytes[laneOrdinary] < int(l.limit.maxBytes) {
		return false
	}
	queue := l.findOldestQueueLocked(laneOrdinary)
	return queue != nil && l.router.options.Timeout-time.Until(queue.held[0].deadline) > backlogAge
}
