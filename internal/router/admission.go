package router

import "time"

const (
	// slowReplyTime is several batch windows, and well below the timeout.
	slowReplyTime = 400 * time.Millisecond
	// minAdmittedBytes holds about two requests that redeem a dozen chains each.
	minAdmittedBytes = 4 << 10
	// growthDivisor gives the part of each timely batch by which the limit grows.
	growthDivisor = 8
)

// admissionLimit bounds the unanswered requests of one shard by what the shard
// answers in time.
//
// A broker can refuse a request only after the network has carried it. Once retries
// fill that network, they also starve replication, nothing is acknowledged, and so
// the retries never end. journal/congestion.md has the measurements.
type admissionLimit struct {
	// queuedBytes is the shard's share of Router.queuedBytes.
	queuedBytes int
	// maxBytes is 0, for no limit, until the first sign of overload.
	maxBytes    int
	decreasedAt time.Time
}

func (a *admissionLimit) isReached() bool { return a.maxBytes > 0 && a.queuedBytes >= a.maxBytes }

// recordOutcome adjusts the limit when b, which queuedBytes still includes, has been
// answered or has timed out.
func (a *admissionLimit) recordOutcome(b *batch, overloaded bool, now time.Time) {
	switch {
	case !overloaded && now.Sub(b.sentAt) < slowReplyTime:
		if a.maxBytes > 0 {
			a.maxBytes = min(a.maxBytes+b.requestBytes()/growthDivisor, DefaultMaxQueuedBytes)
		}
	case b.sentAt.After(a.decreasedAt):
		// A batch that left before the last decrease does not show its effect.
		a.maxBytes, a.decreasedAt = max(a.queuedBytes/2, minAdmittedBytes), now
	}
}
