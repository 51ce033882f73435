package gateway

import (
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/admission"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// sweepPeriod is the time between calls of sweepViewers.
	sweepPeriod = time.Second
	// sweepsPerCycle is the number of calls that visit every viewer once.
	sweepsPerCycle = 8
	// offerTimeout is the silence after an offer that stops further introductions.
	offerTimeout = 4 * time.Second
	// keepAliveInterval is below the 50 s after which HAProxy closes a silent connection.
	keepAliveInterval = 47 * time.Second
	// loginGraceSeconds is how long a connection outlives its token, to refresh it.
	loginGraceSeconds = 60
)

// sweepViewers enforces the timeouts of a part of the viewers. It replaces a
// timer per connection. It takes the mutex, and returns the number of viewers.
func (h *hub) sweepViewers() (viewerCount int) {
	h.update(func() {
		viewerCount = h.viewers.countViewers()
		phase := h.sweepCount % sweepsPerCycle
		h.sweepCount++
		h.requestTimer.adjustSampling()
		for slot := phase; slot < len(h.viewers.slots); slot += sweepsPerCycle {
			if v := h.viewers.slots[slot]; v != nil {
				h.checkViewer(v)
			}
		}
		for _, v := range h.duePings[phase] {
			h.checkHeartbeat(v)
		}
		clear(h.duePings[phase])
		h.duePings[phase] = h.duePings[phase][:0]
		if phase == 0 {
			h.accounts.RemoveIdleAccounts()
		}
	})
	return viewerCount
}

func (h *hub) checkViewer(v *viewer) {
	v.signals.removeExpired(h.now)
	silence := h.now - v.lastReceivedAt
	switch {
	case v.account == nil:
		if silence >= protocol.LoginTimeout {
			h.rejectViewer(v, 0, protocol.Errorf(protocol.CodeUnauthenticated, "no valid Hello within %v", protocol.LoginTimeout))
		}
		return
	case silence >= protocol.IdleTimeout && silence >= h.findIdleTimeout():
		h.removeViewer(v, causeIdle)
		return
	case h.wallTime.Unix()-loginGraceSeconds >= v.loginExpiresAt:
		h.rejectViewer(v, 0, protocol.NewError(protocol.CodeLoginExpired))
		return
	}

	expired := h.hasLoginExpired(v)
	if m := &v.membership; m.Unlisted != h.mustUnlist(v) {
		m.Changed = true
		h.syncMember(v)
	}
	if expired && !v.expiryReported {
		v.expiryReported = true
		h.sendRefusal(v, 0, protocol.NewError(protocol.CodeLoginExpired))
	}
	if v.membership.Announce.Premium && h.hasEntitlementExpired(v) {
		h.leaveSwarm(v)
		h.sendRefusal(v, 0, protocol.Errorf(protocol.CodeNotEntitled, "the entitlement has expired"))
	}
	if delay := h.checkHeartbeat(v); delay > 0 && delay <= sweepPeriod*time.Duration(sweepsPerCycle-1) {
		// The next visit would be too late for a proxy.
		phase := (h.sweepCount + int((delay-1)/sweepPeriod)) % sweepsPerCycle
		h.duePings[phase] = append(h.duePings[phase], v)
	}
}

// findIdleTimeout keeps silent viewers while congestion may be the cause, since each would
// return with a handshake. Near the connection limit it falls, which evicts the longest silent.
func (h *hub) findIdleTimeout() time.Duration {
	const evictionShare = 0.1
	if h.now >= h.prober.congestedUntil {
		return protocol.IdleTimeout
	}
	return time.Duration(min((1-h.getOccupancy())/evictionShare, 1) * float64(protocol.CongestedIdleTimeout))
}

func (h *hub) getOccupancy() float64 {
	if h.readOccupancy == nil {
		return 0
	}
	return h.readOccupancy()
}

// mustUnlist reports whether an introduction to v would be wasted.
func (h *hub) mustUnlist(v *viewer) bool {
	return h.hasLoginExpired(v) || h.now-v.lastReceivedAt >= protocol.IdleTimeout || v.offeredAt != 0 && h.now-v.offeredAt >= offerTimeout
}

// findHeartbeatInterval spares a congested network the Pings that its own losses would cause.
func (h *hub) findHeartbeatInterval() time.Duration {
	if h.prober.lastState >= admission.PathCongested {
		return protocol.CongestedIdleTimeout / 2
	}
	return protocol.HeartbeatInterval
}

// checkHeartbeat sends a Ping or a keep-alive if one is due, and otherwise returns the
// time until the next.
func (h *hub) checkHeartbeat(v *viewer) (delay time.Duration) {
	// Sweeps are not exactly sweepPeriod apart.
	const tolerance = sweepPeriod / 4
	if v.closed {
		return 0
	}
	if v.pinged {
		// A proxy must keep the connection while congestion delays the answer.
		delay = keepAliveInterval
	} else if delay = min(v.lastReceivedAt, v.lastSentAt) + h.findHeartbeatInterval() - h.now; delay <= tolerance {
		v.pinged = true
		h.sendMessage(v, 0, &protocol.Ping{})
		return 0
	}
	// In a saturated network every viewer is silent, and keep-alives for all would prolong that.
	if !v.behindProxy || h.prober.lastState == admission.PathSaturated {
		return delay
	}
	if keepAliveDelay := max(v.lastReceivedAt, v.lastSentAt, v.keptAliveAt) + keepAliveInterval - h.now; keepAliveDelay > tolerance {
		return min(delay, keepAliveDelay)
	}
	if v.keptAliveAt = h.now; !v.link.sendKeepAlive() {
		h.removeViewer(v, causeWriteFailed)
	}
	return delay
}
