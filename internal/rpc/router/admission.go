package router

import (
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// slowReplyTime is several batch windows, and well below the timeout.
	slowReplyTime = 400 * time.Millisecond
	// minAdmittedBytes holds about two requests that redeem a dozen chains each.
	minAdmittedBytes = 4 << 10
	// urgentReserveBytes holds the largest other request, which may just have passed the
	// limit, and about 40 first opens.
	urgentReserveBytes = 20 << 10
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

// admits refuses by the priorities of the brokers: first interim redemptions, whose tokens
// stay in a wallet, and last the opens that a viewer needs in order to start.
func (a *admissionLimit) admits(message protocol.RawMessage) bool {
	switch {
	case a.maxBytes == 0 || a.queuedBytes < a.maxBytes-a.maxBytes/4:
		return true
	case isUrgent(message):
		return a.queuedBytes < a.maxBytes+urgentReserveBytes
	case (message.Type() == protocol.TypeRedeem || message.Type() == protocol.TypePackedRedeem) && !wire.HasFinalRedemption(message):
		return false
	default:
		return a.queuedBytes < a.maxBytes
	}
}

func isUrgent(message protocol.RawMessage) bool {
	// protocol.Open.Urgent follows the session, the sequence and UseCash.
	const urgentOffset = 17
	body, isOpen := message.Body(), message.Type() == protocol.TypeOpen || message.Type() == wire.TypeOpenAssigned
	return message.Type() == protocol.TypeStartSession || isOpen && len(body) > urgentOffset && body[urgentOffset] != 0
}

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
