package timing

import (
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// The load of failing dials is bounded. Once its back-off has reached the limit, a dial of
// at most P packets is followed by a mean delay of P times RetryPacketInterval. N clients
// that cannot connect therefore cause at most N / RetryPacketInterval packets, which is less
// than they would if they were connected. A congested network causes timeouts, which reach
// the limit at the second. docs/overload.md states the bound.
const (
	RetryPacketInterval = 8 * time.Second
	// UnacceptedDialPackets is the mean number of SYNs under findTCPTimeout, and an answer to each.
	UnacceptedDialPackets = 3
	// DelayedDialPackets replaces it behind a queue that outlasts the dial, where a host answers
	// three times, and each answer causes a reset. A host with an audience drops the SYN instead,
	// so a client assumes this only if it has lost a link, or has failed for DelayedDialAge.
	DelayedDialPackets = 8
	DelayedDialAge     = 3 * time.Minute
	// AcceptedDialPackets counts both directions of the handshakes, a login and the close.
	AcceptedDialPackets = 24
	// SlowFailureTime is the duration from which a failed dial indicates overload. The delay
	// after it starts at firstSlowFailureDelay, and doubles. After a timeout, rather than
	// an eviction from a gateway's queue, it doubles timeoutDoublingCount times.
	SlowFailureTime       = 2 * time.Second
	firstSlowFailureDelay = 4 * time.Second
	timeoutDoublingCount  = 7
	// MaxImmediateRetries limits the other addresses that are tried without a delay.
	MaxImmediateRetries = 3
)

const (
	// SingleSYNTimeout ends a TCP handshake before its first retransmission. A congested
	// network fails it, at the cost of one packet.
	SingleSYNTimeout = 900 * time.Millisecond
	// TCPHandshakeTimeout is short, since a SYN that is not answered has cost almost nothing.
	TCPHandshakeTimeout = 2900 * time.Millisecond
	// DialTimeout is long, since a handshake that is abandoned has spent its packets in vain.
	DialTimeout = 30 * time.Second
)

// reconnectBackoff follows prompt failures, and spreads an audience that lost its gateways.
var reconnectBackoff = Backoff{Initial: 500 * time.Millisecond, Limit: 8 * time.Second}

// FindRetryLimit returns the ceiling whose mean delay, which is 5/8 of it, covers packetCount.
func FindRetryLimit(packetCount int) time.Duration {
	return time.Duration(packetCount) * RetryPacketInterval * 8 / 5
}

// DialFailure describes a dial that has failed, or a link that has ended.
type DialFailure struct {
	// RetryAfter is the retry time of the gateway's refusal, and IsUnavailable is set if that gateway cannot serve.
	RetryAfter    time.Duration
	IsUnavailable bool
	// IsAccepted is false only if no TCP handshake can have completed.
	IsAccepted bool
	// IsTimeout implies IsSlow.
	IsSlow, IsTimeout bool
	// AdmissionWait is the time for which the dial has outlasted DialTimeout. It counts as back-off.
	AdmissionWait time.Duration
	// HasFetchFailed is set if a fetch of the directory has failed before the dial, at a like cost.
	HasFetchFailed bool
	// WasLoggedIn is set for the end of a link, which a whole audience may see at once.
	WasLoggedIn bool
}

// findRetryAfter returns f.RetryAfter. With mayChangeHost, it ignores that of a
// gateway that cannot serve, since one address may stand for many hosts.
func (f *DialFailure) findRetryAfter(mayChangeHost bool) time.Duration {
	if mayChangeHost && f.IsUnavailable {
		return 0
	}
	return f.RetryAfter
}

// dialHistory holds the failures since the last stable link.
type dialHistory struct {
	// notBefore is the end of the back-off.
	notBefore                                      time.Time
	failingSince                                   time.Time
	failureCount                                   int
	unacceptedDoublingCount, acceptedDoublingCount int
	// hasAdmissionTimedOut is set if the last dial has failed after minutes.
	hasAdmissionTimedOut bool
	// hasProbed is set from a false alarm until the next timely reply.
	hasProbed bool
	// hasLostLink is set if the failures began with the end of a link.
	hasLostLink bool
}

func (h *dialHistory) hasSlowFailure() bool {
	return h.unacceptedDoublingCount+h.acceptedDoublingCount > 0
}

// allowsFallback reports whether a dial may send a SYN to a second host.
func (h *dialHistory) allowsFallback() bool {
	return !h.hasSlowFailure() && h.failureCount <= MaxImmediateRetries
}

// findTCPTimeout allows a single SYN after a TCP handshake has timed out. Every fourth dial
// has three, and so also succeeds over a round trip of seconds.
func (h *dialHistory) findTCPTimeout() time.Duration {
	if h.unacceptedDoublingCount > 0 && h.failureCount%4 != 0 {
		return SingleSYNTimeout
	}
	return TCPHandshakeTimeout
}

// findDialTimeout lets a dial wait for its admission, which costs no packet, once the dials so far
// and a speculative one cover the addressCount addresses.
func (h *dialHistory) findDialTimeout(addressCount int) time.Duration {
	if h.failureCount < min(addressCount-2, MaxImmediateRetries) {
		return DialTimeout
	}
	return protocol.AdmissionTimeout
}

// recordFailure returns the delay before the next dial to one of addressCount addresses.
func (h *dialHistory) recordFailure(random *rand.PCG, failure DialFailure, addressCount int, now time.Time) time.Duration {
	h.failureCount++
	if h.failureCount == 1 {
		h.failingSince, h.hasLostLink = now, failure.WasLoggedIn
	}
	packetCount, doublingCount := UnacceptedDialPackets, &h.unacceptedDoublingCount
	if failure.IsAccepted {
		packetCount, doublingCount = AcceptedDialPackets, &h.acceptedDoublingCount
	} else if failure.IsTimeout && (h.hasLostLink || now.Sub(h.failingSince) >= DelayedDialAge) {
		packetCount = DelayedDialPackets
	}
	if failure.HasFetchFailed {
		packetCount *= 2
	}
	limit := FindRetryLimit(packetCount)
	h.hasAdmissionTimedOut = failure.AdmissionWait > DialTimeout
	if failure.IsSlow {
		ceiling := Backoff{Initial: firstSlowFailureDelay, Limit: limit}.FindCeiling(*doublingCount + 1)
		*doublingCount++
		if failure.IsTimeout {
			*doublingCount += timeoutDoublingCount - 1
		}
		if h.hasAdmissionTimedOut {
			// A whole audience may have begun to wait at once.
			return max(DrawJitteredDelay(random, limit, 0)-failure.AdmissionWait, DrawJitteredDelay(random, DialTimeout, 0))
		}
		return DrawJitteredDelay(random, ceiling, 0)
	}
	if !failure.WasLoggedIn && h.failureCount <= MaxImmediateRetries && h.failureCount < addressCount {
		return DrawJitteredDelay(random, 0, failure.findRetryAfter(true))
	}
	ceiling := reconnectBackoff.FindOutageCeiling(h.failureCount, now.Sub(h.failingSince), limit)
	return DrawJitteredDelay(random, ceiling, failure.findRetryAfter(h.failureCount <= MaxImmediateRetries))
}
