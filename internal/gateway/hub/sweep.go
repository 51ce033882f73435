package hub

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/gateway/admission"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// SweepPeriod is the time between calls of sweepViewers.
	SweepPeriod = time.Second
	// sweepsPerCycle is the number of calls that visit every viewer once.
	sweepsPerCycle = 8
	// prefetchDistance is the number of viewers by which a sweep's memory requests lead.
	prefetchDistance = 4
	// offerTimeout is the silence after an offer that stops further introductions.
	offerTimeout = 4 * time.Second
	// keepAliveInterval is below the 50 s after which HAProxy closes a silent connection.
	keepAliveInterval = 47 * time.Second
	// loginGraceSeconds is how long a connection outlives its token, to refresh it.
	loginGraceSeconds = 60
)

// sweeper enforces the timeouts of viewers, and sends their heartbeats.
type sweeper struct {
	hub        *Hub
	sweepCount int
	// duePings holds, for each phase of the sweep, the viewers that may then need a Ping.
	duePings [sweepsPerCycle][]*viewer
}

// sweepViewers enforces the timeouts of a part of the viewers. It replaces a
// timer per connection. It takes the mutex, and returns the number of viewers.
func (s *sweeper) sweepViewers() (viewerCount int) {
	s.hub.Update(func() {
		viewerCount = s.hub.viewers.countViewers()
		phase := s.sweepCount % sweepsPerCycle
		s.sweepCount++
		s.hub.requestTimer.adjustSampling()
		s.hub.tickets.retryDeferredRequests()
		for slot := phase; slot < len(s.hub.viewers.slots); slot += sweepsPerCycle {
			// No viewer's memory is cached, so its misses overlap with the checks of the earlier ones.
			if next := slot + prefetchDistance*sweepsPerCycle; next < len(s.hub.viewers.slots) {
				prefetch.Value(s.hub.viewers.slots[next])
			}
			if v := s.hub.viewers.slots[slot]; v != nil {
				s.checkViewer(v)
			}
		}
		for _, v := range s.duePings[phase] {
			s.checkHeartbeat(v)
		}
		clear(s.duePings[phase])
		s.duePings[phase] = s.duePings[phase][:0]
		if phase == 0 {
			s.hub.Accounts.RemoveIdleAccounts()
		}
	})
	return viewerCount
}

func (s *sweeper) checkViewer(v *viewer) {
	v.signals.removeExpired(s.hub.now)
	silence := s.hub.now - v.lastReceivedAt
	switch {
	case !v.isLoggedIn():
		if silence >= protocol.LoginTimeout {
			s.hub.rejectViewer(v, 0, protocol.Errorf(protocol.CodeUnauthenticated, "no valid Hello or Proof within %v", protocol.LoginTimeout))
		}
		return
	case silence >= protocol.IdleTimeout && silence >= s.findIdleTimeout():
		s.hub.removeViewer(v, causeIdle)
		return
	case s.hub.wallTime.Unix()-loginGraceSeconds >= v.loginExpiresAt:
		s.hub.rejectViewer(v, 0, protocol.NewError(protocol.CodeLoginExpired))
		return
	}

	s.hub.access.updateLocality(v)
	expired := s.hub.hasLoginExpired(v)
	if m := &v.membership; m.Unlisted != s.hub.swarms.mustUnlist(v) {
		m.Changed = true
		s.hub.swarms.syncMember(v)
	}
	if expired && !v.expiryReported {
		v.expiryReported = true
		s.hub.outbox.sendRefusal(v, 0, protocol.NewError(protocol.CodeLoginExpired))
	}
	if v.membership.Announce.Premium && s.hub.hasEntitlementExpired(v) {
		// The viewer knows when its entitlement ends, so this is no refusal.
		s.hub.swarms.leaveSwarm(v)
	}
	if delay := s.checkHeartbeat(v); delay > 0 && delay <= SweepPeriod*time.Duration(sweepsPerCycle-1) {
		// The next visit would be too late for a proxy.
		phase := (s.sweepCount + int((delay-1)/SweepPeriod)) % sweepsPerCycle
		s.duePings[phase] = append(s.duePings[phase], v)
	}
}

// findIdleTimeout keeps silent viewers while congestion may be the cause, since each would
// return with a handshake. Near the connection limit it falls, which evicts the longest silent.
func (s *sweeper) findIdleTimeout() time.Duration {
	const evictionShare = 0.1
	if s.hub.now >= s.hub.prober.congestedUntil {
		return protocol.IdleTimeout
	}
	return time.Duration(min((1-s.hub.getOccupancy())/evictionShare, 1) * float64(protocol.CongestedIdleTimeout))
}

// findHeartbeatInterval is longer during congestion, when packet loss makes many viewers appear idle.
func (s *sweeper) findHeartbeatInterval() time.Duration {
	if s.hub.prober.lastState >= admission.PathCongested {
		return protocol.CongestedIdleTimeout / 2
	}
	return protocol.HeartbeatInterval
}

// checkHeartbeat sends a Ping or a keep-alive if one is due, and otherwise returns the
// time until the next.
func (s *sweeper) checkHeartbeat(v *viewer) (delay time.Duration) {
	// Sweeps are not exactly SweepPeriod apart.
	const tolerance = SweepPeriod / 4
	if v.closed {
		return 0
	}
	if v.pinged || v.isPostponed {
		// A proxy must keep the connection while congestion delays the answer. The release of postponed output replaces a Ping.
		delay = keepAliveInterval
	} else if delay = max(min(v.lastReceivedAt, v.lastSentAt), v.releasedAt) + s.findHeartbeatInterval() - s.hub.now; delay <= tolerance {
		v.pinged = true
		s.hub.outbox.sendMessage(v, 0, &protocol.Ping{})
		return 0
	}
	// In a saturated network every viewer is silent, and keep-alives for all would prolong that.
	if !v.behindProxy || v.isPostponed || s.hub.prober.lastState == admission.PathSaturated {
		return delay
	}
	if keepAliveDelay := max(v.lastReceivedAt, v.lastSentAt, v.keptAliveAt) + keepAliveInterval - s.hub.now; keepAliveDelay > tolerance {
		return min(delay, keepAliveDelay)
	}
	if v.keptAliveAt = s.hub.now; !v.link.sendKeepAlive() {
		s.hub.removeViewer(v, CauseWriteFailed)
	}
	return delay
}

// SweepViewers must be called once in SweepPeriod. It takes the mutex, and returns the number of viewers.
func (h *Hub) SweepViewers() int { return h.sweeper.sweepViewers() }
