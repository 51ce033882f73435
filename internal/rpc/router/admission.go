package router

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Sockets, the network and the replicated log all serve in order of arrival. With Options.ShedLoad,
// excess load therefore waits in the router, the last queue in which a joiner can pass it.
// journal/decisions/broker-overload.md has the measurements.
const (
	// precedenceReserveBytes is the part of the limit of flightPrecedence that never falls: about 100 joins.
	precedenceReserveBytes = 32 << 10
	// maxReorderTime is the most by which the batches of healthy shards overtake each other.
	maxReorderTime = 75 * time.Millisecond
	// minReplyTime is the part of the timeout that a batch does not spend waiting for the limit.
	minReplyTime = 400 * time.Millisecond
	// maxBacklogAge is the age of a link's backlog above which it refuses offers and interim redemptions.
	maxBacklogAge = 700 * time.Millisecond
)

// flightClass says which limit a batch in flight counts towards.
type flightClass uint8

const (
	flightOrdinary flightClass = iota
	// flightPrecedence is for requests that have passed held ones.
	flightPrecedence
	// flightExempt is for requests that have waited for an election.
	flightExempt
	flightClassCount
)

// sendHeldLocked sends the held batches of the shards that the broker leads, as far as its limit allows.
func (l *link) sendHeldLocked() {
	shards, heldBytes := l.listHeldShardsLocked(), 0
	for _, state := range shards {
		for _, b := range state.held {
			heldBytes += b.requestBytes()
		}
	}
	l.countInFlightBytesLocked()
	l.limit.isReached = l.router.options.ShedLoad && heldBytes > max(l.findSpareBytesLocked(flightOrdinary), 0)
	if !l.limit.isReached {
		for _, state := range shards {
			l.sendAllLocked(state, flightOrdinary)
		}
		return
	}
	// Ahead of this window's batches, a ping shows whether the earlier ones still occupy the broker.
	if l.limit.reachedAt = time.Now(); l.pings.isPingDue(l.limit.reachedAt) {
		l.sendPingLocked()
	}
	for _, state := range shards {
		l.sendUrgentLocked(state)
	}
	for {
		b := l.router.takeOldestLocked(shards, l.findSpareBytesLocked(flightOrdinary))
		if b == nil {
			return
		}
		l.sendLocked(b, flightOrdinary)
	}
}

// takeOldestLocked removes requests from the oldest held batch of shards until they have minBytes. It returns nil for none.
func (r *Router) takeOldestLocked(shards []*shardState, minBytes int) *batch {
	state := findOldestShard(shards)
	if state == nil || minBytes <= 0 {
		return nil
	}
	b := state.held[0]
	if b.requestBytes() > minBytes {
		b = r.extractBatchLocked(b, func(account payword.AccountID, message protocol.RawMessage) bool {
			isNeeded := minBytes > 0
			minBytes -= len(account) + len(message)
			return isNeeded
		})
	}
	if b == state.held[0] {
		state.held = slices.Delete(state.held, 0, 1)
	}
	return b
}

func (l *link) sendAllLocked(state *shardState, class flightClass) {
	for _, b := range state.held {
		l.sendLocked(b, class)
	}
	state.held = slices.Delete(state.held, 0, len(state.held))
}

// sendUrgentLocked sends the held requests of state that have precedence.
func (l *link) sendUrgentLocked(state *shardState) {
	state.held = slices.DeleteFunc(state.held, func(b *batch) bool {
		if !b.urgent || l.findSpareBytesLocked(flightPrecedence)+precedenceReserveBytes <= 0 {
			return false
		}
		b.urgent = false
		extracted := l.router.extractBatchLocked(b, l.router.precedence.grantPrecedence)
		if extracted != nil {
			extracted.urgent = true
			l.sendLocked(extracted, flightPrecedence)
		}
		return extracted == b
	})
}

// listHeldShardsLocked returns the broker's shards that have a held batch. The result is valid until the next call.
func (l *link) listHeldShardsLocked() []*shardState {
	r := l.router
	l.heldShards = l.heldShards[:0]
	for shard := range r.options.ShardCount {
		if len(r.shards[shard].held) > 0 && r.findLeaderLocked(shard) == l {
			l.heldShards = append(l.heldShards, &r.shards[shard])
		}
	}
	return l.heldShards
}

// findOldestShard returns the element of shards with the oldest held batch, or nil.
func findOldestShard(shards []*shardState) (oldest *shardState) {
	for _, state := range shards {
		if len(state.held) > 0 && (oldest == nil || state.held[0].deadline.Before(oldest.held[0].deadline)) {
			oldest = state
		}
	}
	return oldest
}

// isOvertakenLocked reports whether the broker has answered a later batch than b. The delay
// of b is then that of its shard, and must not limit the others.
func (l *link) isOvertakenLocked(b *batch) bool {
	return l.lastAnsweredSentAt.Sub(b.sentAt) > maxReorderTime
}

func (l *link) countInFlightBytesLocked() {
	clear(l.inFlightBytes[:])
	for _, b := range l.inFlight {
		if !l.isOvertakenLocked(b) {
			l.inFlightBytes[b.class] += b.requestBytes()
		}
	}
}

func (l *link) findSpareBytesLocked(class flightClass) int {
	return int(l.limit.maxBytes) - l.inFlightBytes[class]
}

// recordReplyLocked adjusts the limit when b has been answered or has timed out.
func (l *link) recordReplyLocked(b *batch, now time.Time) {
	if !l.router.options.ShedLoad || l.isOvertakenLocked(b) {
		return
	}
	if b.sentAt.After(l.lastAnsweredSentAt) {
		l.lastAnsweredSentAt = b.sentAt
	}
	l.limit.recordReply(replySample{
		flightState: b.flight, replyTime: now.Sub(b.sentAt), pollDelay: l.router.findPollDelayLocked(now), mayBeSaturated: l.mayBeSaturatedLocked(now),
		saturatedAt: l.pings.saturatedAt,
	}, now)
}

// findPollDelayLocked returns how long a packet that is handled now may have waited in this process.
func (r *Router) findPollDelayLocked(now time.Time) time.Duration {
	if !r.options.UsesSlowLane {
		return 0
	}
	// The caller polls the sockets, handles all their input, and then flushes. If it is busy,
	// only the poll before the last shows that the packet had not arrived.
	return now.Sub(r.flushTimes[0])
}

// updateBacklogLocked is called by each sweep.
func (l *link) updateBacklogLocked(now time.Time) {
	state := findOldestShard(l.listHeldShardsLocked())
	l.isBacklogged = state != nil && l.router.options.Timeout-state.held[0].deadline.Sub(now) > maxBacklogAge
}

// isShedLocked reports whether message is an interim redemption, whose tokens stay in a wallet, for an overloaded broker.
func (r *Router) isShedLocked(shard uint16, message protocol.RawMessage) bool {
	if len(r.shards[shard].held) == 0 || !wire.IsRedemption(message.Type()) {
		return false
	}
	leader := r.findLeaderLocked(shard)
	return leader != nil && leader.isBacklogged && !wire.HasFinalRedemption(message)
}

// isExcessLocked reports whether the unsent batch b has waited too long for the limit of its leader.
func (r *Router) isExcessLocked(b *batch, now time.Time) bool {
	leader := r.findLeaderLocked(b.shard)
	return leader != nil && leader.limit.isReached && b.deadline.Sub(now) < minReplyTime
}

func (r *Router) isLimitingLocked() bool {
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.limit.isReached })
}
