package router

import (
	"cmp"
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
	// The fastest ping counts for one to two of these periods. It may have been mistaken for the
	// answer to a heartbeat, which has the same form, or the route may have changed.
	minRoundTripPeriod = 30 * time.Second
	// A broker is saturated if minSlowPingCount of its last pingHistoryLength pings were slow.
	minSlowPingCount, pingHistoryLength = 2, 8
)

// pingHistory tells a lack of CPU or bandwidth from delays that less load would not shorten, such
// as that of a slow disk or a distant follower. A broker answers a ping without either of those.
type pingHistory struct {
	// pingedAt is the time of the last ping, and isAwaitingPong is true until its answer.
	pingedAt       time.Time
	isAwaitingPong bool
	// minRoundTrip is the fastest ping since periodStart, and previousMinRoundTrip that of the period before. 0 means none.
	minRoundTrip, previousMinRoundTrip time.Duration
	periodStart                        time.Time
	pongCount                          int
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
	if now.Sub(h.periodStart) >= minRoundTripPeriod {
		// After a long pause, the previous period still shows a broker that is not saturated.
		h.periodStart, h.previousMinRoundTrip, h.minRoundTrip = now, h.minRoundTrip, 0
	}
	if h.isAwaitingPong = false; h.minRoundTrip == 0 || roundTrip < h.minRoundTrip {
		h.minRoundTrip = max(roundTrip, 1)
	}
	h.pongCount++
	fastest := min(h.minRoundTrip, cmp.Or(h.previousMinRoundTrip, h.minRoundTrip))
	if h.slowBits <<= 1; roundTrip-pollDelay >= fastest+slowPingDelay {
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
