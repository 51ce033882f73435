package client

import (
	"errors"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// The load of failing dials is bounded. Once its back-off has reached the limit, a dial of
// at most P packets is followed by a mean delay of P times retryPacketInterval. N clients
// that cannot connect therefore cause at most N / retryPacketInterval packets, which is less
// than they would if they were connected. A congested network causes timeouts, which reach
// the limit at the second. docs/overload.md states the bound.
const (
	retryPacketInterval = 8 * time.Second
	// unacceptedDialPackets is the mean number of SYNs under findTCPTimeout, and an answer to each.
	unacceptedDialPackets = 3
	// delayedDialPackets replaces it behind a queue that outlasts the dial, where a host answers
	// three times, and each answer causes a reset. A host with an audience drops the SYN instead,
	// so a client assumes this only if it has lost a link, or has failed for delayedDialAge.
	delayedDialPackets = 8
	delayedDialAge     = 3 * time.Minute
	// acceptedDialPackets counts both directions of the handshakes, a login and the close.
	acceptedDialPackets = 24
	// slowFailureTime is the duration from which a failed dial indicates overload. The delay
	// after it starts at firstSlowFailureDelay, and doubles. After a timeout, rather than
	// an eviction from a gateway's queue, it doubles timeoutDoublingCount times.
	slowFailureTime       = 2 * time.Second
	firstSlowFailureDelay = 4 * time.Second
	timeoutDoublingCount  = 7
	// maxImmediateRetries limits the other addresses that are tried without a delay.
	maxImmediateRetries = 3
)

// reconnectBackoff follows prompt failures, and spreads an audience that lost its gateways.
var reconnectBackoff = backoff{initial: 500 * time.Millisecond, limit: 8 * time.Second}

// findRetryLimit returns the ceiling whose mean delay, which is 5/8 of it, covers packetCount.
func findRetryLimit(packetCount int) time.Duration {
	return time.Duration(packetCount) * retryPacketInterval * 8 / 5
}

// dialFailure describes a dial that has failed, or a link that has ended.
type dialFailure struct {
	err error
	// isAccepted is false only if no TCP handshake can have completed.
	isAccepted bool
	// isTimeout implies isSlow.
	isSlow, isTimeout bool
	// admissionWait is the time for which the dial has outlasted dialTimeout. It counts as back-off.
	admissionWait time.Duration
	// hasFetchFailed is set if a fetch of the directory has failed before the dial, at a like cost.
	hasFetchFailed bool
	// wasLoggedIn is set for the end of a link, which a whole audience may see at once.
	wasLoggedIn bool
}

// dialPacer holds the failures since the last stable link.
type dialPacer struct {
	failingSince                                   time.Time
	failureCount                                   int
	unacceptedDoublingCount, acceptedDoublingCount int
	// hasAdmissionTimedOut is set if the last dial has failed after minutes.
	hasAdmissionTimedOut bool
	// hasLostLink is set if the failures began with the end of a link.
	hasLostLink bool
}

func (p *dialPacer) hasSlowFailure() bool {
	return p.unacceptedDoublingCount+p.acceptedDoublingCount > 0
}

// allowsFallback reports whether a dial may send a SYN to a second host.
func (p *dialPacer) allowsFallback() bool {
	return !p.hasSlowFailure() && p.failureCount <= maxImmediateRetries
}

// findTCPTimeout allows a single SYN after a TCP handshake has timed out. Every fourth dial
// has three, and so also succeeds over a round trip of seconds.
func (p *dialPacer) findTCPTimeout() time.Duration {
	if p.unacceptedDoublingCount > 0 && p.failureCount%4 != 0 {
		return singleSYNTimeout
	}
	return tcpHandshakeTimeout
}

// findDialTimeout lets a dial wait for its admission, which costs no packet, once the dials so far
// and a speculative one cover the addressCount addresses.
func (p *dialPacer) findDialTimeout(addressCount int) time.Duration {
	if p.failureCount < min(addressCount-2, maxImmediateRetries) {
		return dialTimeout
	}
	return protocol.AdmissionTimeout
}

// recordFailure returns the delay before the next dial to one of addressCount addresses.
func (p *dialPacer) recordFailure(failure dialFailure, addressCount int, now time.Time) time.Duration {
	if p.failureCount++; p.failureCount == 1 {
		p.failingSince, p.hasLostLink = now, failure.wasLoggedIn
	}
	packetCount, doublingCount := unacceptedDialPackets, &p.unacceptedDoublingCount
	if failure.isAccepted {
		packetCount, doublingCount = acceptedDialPackets, &p.acceptedDoublingCount
	} else if failure.isTimeout && (p.hasLostLink || now.Sub(p.failingSince) >= delayedDialAge) {
		packetCount = delayedDialPackets
	}
	if failure.hasFetchFailed {
		packetCount *= 2
	}
	limit := findRetryLimit(packetCount)
	p.hasAdmissionTimedOut = failure.admissionWait > dialTimeout
	if failure.isSlow {
		ceiling := backoff{initial: firstSlowFailureDelay, limit: limit}.findCeiling(*doublingCount + 1)
		if *doublingCount++; failure.isTimeout {
			*doublingCount += timeoutDoublingCount - 1
		}
		if p.hasAdmissionTimedOut {
			// A whole audience may have begun to wait at once.
			return max(drawJitteredDelay(limit, 0)-failure.admissionWait, drawJitteredDelay(dialTimeout, 0))
		}
		return drawJitteredDelay(ceiling, 0)
	}
	if !failure.wasLoggedIn && p.failureCount <= maxImmediateRetries && p.failureCount < addressCount {
		return drawJitteredDelay(0, findRetryAfter(failure.err, true))
	}
	ceiling := reconnectBackoff.findOutageCeiling(p.failureCount, now.Sub(p.failingSince), limit)
	return drawJitteredDelay(ceiling, findRetryAfter(failure.err, p.failureCount <= maxImmediateRetries))
}

// findRetryAfter returns the retry time in err. With mayChangeHost, it ignores that of a
// gateway that cannot serve, since one address may stand for many hosts.
func findRetryAfter(err error, mayChangeHost bool) time.Duration {
	if refusal, ok := errors.AsType[*Error](err); ok && (!mayChangeHost || !isUnavailable(refusal)) {
		return refusal.RetryAfter()
	}
	return 0
}
