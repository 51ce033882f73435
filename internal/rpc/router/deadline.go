package router

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// sweepInterval is the resolution of deadlines, and the delay before a batch
	// that a broker redirected is sent again.
	sweepInterval = 100 * time.Millisecond
	// pingDelay is how long a broker may be silent with a batch in flight
	// before it receives a ping. Until it answers, new batches are held, so
	// they can still go to its successor.
	pingDelay = 300 * time.Millisecond
	// supersededDelay is how long a broker has to answer that ping, once another
	// broker serves the shard, before its batches end as unknown. A broker that has
	// been silent for pingDelay gets no further time.
	supersededDelay = 150 * time.Millisecond
	// silenceTimeout is how long a broker has to answer before it is redialled.
	silenceTimeout = 3 * time.Second
)

func (r *Router) startSweepingLocked() {
	if !r.sweeping {
		r.sweeping = true
		select {
		case r.sweepSignal <- struct{}{}:
		default:
		}
	}
}

// enforceDeadlines polls while requests or pings are outstanding, and otherwise sleeps.
func (r *Router) enforceDeadlines() {
	for isSweeping := false; ; isSweeping = r.sweep(time.Now()) {
		if !isSweeping {
			select {
			case <-r.lifetime.Done():
			case <-r.sweepSignal:
			}
		}
		// At a multiple of the interval, a process under load is about to wake anyway.
		if sleep.For(r.lifetime, pacing.FindAlignedDelay(time.Now(), sweepInterval)) != nil {
			return
		}
	}
}

// sweep ends overdue batches and reports whether another sweep is needed.
func (r *Router) sweep(now time.Time) bool {
	var unanswered []*batch
	var lostTrackers []*trackerChannel
	r.mutex.Lock()
	// A batch that is about to time out is refused, since sending it would only
	// turn a definite outcome into an unknown one.
	unsent := r.removeUnsentLocked(nil, func(b *batch) bool { return b.deadline.Sub(now) < sweepInterval })
	anySuspected := false
	for _, l := range r.links {
		l.checkSilenceLocked(now)
		anySuspected = anySuspected || l.suspected
		unresponsive := l.suspected && now.Sub(l.suspectedAt) >= supersededDelay || l.isReplyOverdueLocked(now)
		// Unlike the silence of one connection, an election reaches all gateways together.
		if unresponsive && l.superseded && l.tracker != nil {
			lostTrackers = append(lostTrackers, l.tracker)
		}
		unanswered = l.removeInFlightLocked(unanswered, func(b *batch) bool {
			if now.After(b.deadline) {
				l.recordReplyLocked(b, now)
				return true
			}
			return unresponsive && !b.isHandedOver && r.findLeaderLocked(b.shard) != nil
		})
	}
	for _, l := range r.links {
		l.sendHeldLocked()
		l.updateBacklogLocked(now)
	}
	excess := r.removeUnsentLocked(nil, func(b *batch) bool { return r.isExcessLocked(b, now) })
	r.sweeping = r.queuedBytes > 0 || anySuspected
	sweeping := r.sweeping
	r.mutex.Unlock()

	r.failBatches(unsent, protocol.CodeUnavailable)
	r.failBatches(excess, protocol.CodeOverloaded)
	r.failBatches(unanswered, protocol.CodeUnknown)
	for _, tracker := range lostTrackers {
		tracker.markUnavailable()
	}
	return sweeping
}

// removeUnsentLocked moves the open and held batches that match to removed.
func (r *Router) removeUnsentLocked(removed []*batch, matches func(*batch) bool) []*batch {
	remove := func(b *batch) bool {
		if !matches(b) {
			return false
		}
		r.queuedBytes -= b.requestBytes()
		removed = append(removed, b)
		return true
	}
	for shard := range r.shards {
		state := &r.shards[shard]
		state.held = slices.DeleteFunc(state.held, remove)
		if state.open != nil && remove(state.open) {
			r.openBytes -= state.open.requestBytes()
			state.open = nil
		}
	}
	return removed
}

func (l *link) isReplyOverdueLocked(now time.Time) bool {
	return len(l.inFlight) > 0 && now.Sub(l.silentSince) > pingDelay
}

func (l *link) checkSilenceLocked(now time.Time) {
	switch {
	case l.suspected && now.Sub(l.suspectedAt) > silenceTimeout:
		l.disconnect()
	case l.isReplyOverdueLocked(now):
		l.suspectLocked(now)
	}
}
