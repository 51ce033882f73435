package router

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// A link at its limit is pinged at most once in minPingInterval.
	minPingInterval = 35 * time.Millisecond
	// maxPingInterval is the time without a ping after which the earlier ones no longer count.
	maxPingInterval = time.Second
	// A ping is slow if it takes slowPingDelay longer than the fastest.
	slowPingDelay = 5 * time.Millisecond
	// A broker is saturated if minSlowPingCount of its last pingHistoryLength pings were slow.
	minSlowPingCount, pingHistoryLength = 2, 8
)

// pingHistory tells a lack of CPU or bandwidth from delays that less load would not shorten, such
// as that of a slow disk or a distant follower. A broker answers a ping without either of those.
type pingHistory struct {
	// pingedAt is the time of the last ping, and isAwaitingPong is true until its answer.
	pingedAt       time.Time
	isAwaitingPong bool
	minRoundTrip   time.Duration
	pongCount      int
	// slowBits has one bit for each of the last pingHistoryLength pings, which is set if it was slow.
	slowBits uint8
	// saturatedAt is when slowBits last showed saturation.
	saturatedAt time.Time
}

func (h *pingHistory) isPingDue(now time.Time) bool {
	return !h.isAwaitingPong && now.Sub(h.pingedAt) >= minPingInterval
}

// recordPing times one ping at a time.
func (h *pingHistory) recordPing(now time.Time) {
	if h.isAwaitingPong {
		return
	}
	if !h.isCurrent(now) {
		h.pongCount, h.slowBits = 0, 0
	}
	h.pingedAt, h.isAwaitingPong = now, true
}

// recordPong notes an answer that may have waited for pollDelay in this process.
func (h *pingHistory) recordPong(pollDelay time.Duration, now time.Time) {
	if !h.isAwaitingPong {
		return
	}
	roundTrip := now.Sub(h.pingedAt)
	if h.isAwaitingPong = false; h.minRoundTrip == 0 || roundTrip < h.minRoundTrip {
		h.minRoundTrip = max(roundTrip, 1)
	}
	h.pongCount++
	if h.slowBits <<= 1; roundTrip-pollDelay >= h.minRoundTrip+slowPingDelay {
		h.slowBits |= 1
	}
	if h.isSaturated() {
		h.saturatedAt = now
	}
}

func (h *pingHistory) isSaturated() bool { return bits.OnesCount8(h.slowBits) >= minSlowPingCount }

func (h *pingHistory) isCurrent(now time.Time) bool { return now.Sub(h.pingedAt) <= maxPingInterval }

// mayBeSaturatedLocked reports false once enough pings have been prompt. Those of
// all brokers count, since the followers of a shard share its work.
func (l *link) mayBeSaturatedLocked(now time.Time) bool {
	return l.pings.pongCount < pingHistoryLength || slices.ContainsFunc(l.router.links, func(other *link) bool {
		return other.pings.isCurrent(now) && other.pings.isSaturated()
	})
}
