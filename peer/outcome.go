package peer

import (
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// A Peer relies on a remote viewer in proportion to the chunks that they have traded, and
// tells the tracker the outcome of each candidate.

const (
	// A neighbour's spare capacity is accepted up to initialCreditedKbps, and
	// creditedKbpsPerChunk more for each traded chunk.
	initialCreditedKbps, creditedKbpsPerChunk = 1000, 1000
	// firstPieceMargin is added to Policy.MaxQueueDelay, within which an uploader starts or
	// refuses a request.
	firstPieceMargin = time.Second
	// An uploader is stalled if it completes no chunk within stallMargin after Policy.MaxQueueDelay,
	// while it holds a request or refuses at least minStallRefusalCount.
	stallMargin, minStallRefusalCount = 2 * time.Second, 4
	// maxContendedTime limits source.contendedTime.
	maxContendedTime = 8 * time.Second
)

var errUnanswered = errors.New("request is unanswered")

func (n *neighbour) isProven() bool { return n.tradedCount >= protocol.ProofChunkCount }

// limitClaim returns the part of claimedKbps that the trade with n supports.
func (n *neighbour) limitClaim(claimedKbps uint32) uint32 {
	return uint32(min(int64(claimedKbps), initialCreditedKbps+creditedKbpsPerChunk*int64(n.tradedCount)))
}

// canFundCandidateLocked applies the limit on escrow, and the tracker's standing of candidate.
func (d *downloader) canFundCandidateLocked(candidate *pairing.Candidate, isStandby bool, now time.Time) bool {
	switch {
	case candidate.Standing == protocol.StandingProven, d.env.client.IsFunded(candidate.Candidate):
		return true
	case candidate.Standing == protocol.StandingSuspect:
		// Others may have buried an honest uploader, so one is tried if the origin would serve otherwise.
		return !isStandby && d.isBufferLowLocked(now) && d.env.client.CanFundUnproven()
	default:
		return d.env.client.CanFundUnproven()
	}
}

// findIntroducer returns source.introducer for a pair that has not connected yet.
func findIntroducer(plan *pairing.Pair) payword.AccountID {
	if plan.Relay == nil {
		return payword.AccountID{}
	}
	relay := plan.Relay.Link.(*source)
	if relay.isProven() || !relay.plan.IsRelayed() {
		return relay.account
	}
	return relay.introducer
}

// recordContentionLocked runs at each tick. The Peer's own loads from the origin fill the queue of its downlink, so
// an uploader then loses packets and yields. That time does not count against it.
func (s *source) recordContentionLocked() {
	if len(s.peer.origin.fetches) > 0 && (len(s.requests) > 0 || s.refusalRun.count > 0) {
		s.contendedTime = min(s.contendedTime+tickInterval, maxContendedTime)
	}
}

// checkRequestsLocked ends the pair if a request is unanswered. An unproven uploader's
// timeout runs from the request, which leaves time to buy the chunk from another.
func (s *source) checkRequestsLocked(now time.Time) {
	for _, outstanding := range s.requests {
		start, timeout := outstanding.deadline, responseTimeout
		if !s.isProven() && !s.isReceiving {
			start, timeout = outstanding.sentAt, s.peer.policy.MaxQueueDelay+firstPieceMargin
		}
		if min(now.Sub(start), now.Sub(s.pieceAt)) > timeout+s.contendedTime {
			s.cancel(fmt.Errorf("%w: chunk %d, after %v", errUnanswered, outstanding.chunk.ID.Index, now.Sub(outstanding.sentAt)))
		}
	}
}

// refusalRun counts the refusals since an uploader last delivered a chunk or announced saturation.
type refusalRun struct {
	count     int
	startedAt time.Time
}

func (s *source) recordRefusalLocked(now time.Time) {
	s.refusedCount++
	if s.refusalRun.count++; s.refusalRun.count == 1 {
		s.refusalRun.startedAt = now
	}
}

// isProgressing reports whether a chunk is arriving at minRate or faster. The first chunks on a lossy path can take
// several seconds, and only a pair that outlasts them adds subflows.
func (s *source) isProgressing(now time.Time) bool {
	return s.isReceiving && now.Sub(s.receivingSince) < computeLinkTime(s.receivedSize, minRate)
}

// endIfStalledLocked frees the slot of a stalled uploader if the buffer is low, and replaces any
// report that it has served. Only a stall that contradicts its announced capacity is a failure.
func (s *source) endIfStalledLocked(bufferLow bool, now time.Time) (isEnded bool) {
	result := protocol.PairFailed
	if !s.statusAt.IsZero() && s.status.SpareKbps < usefulSpareKbps {
		result, s.refusalRun = protocol.PairUnused, refusalRun{}
	}
	threshold := now.Add(-s.peer.policy.MaxQueueDelay - stallMargin - s.contendedTime)
	holdsRequest := len(s.requests) > 0 && s.requests[0].sentAt.Before(threshold) && s.deliveredAt.Before(threshold) &&
		!s.isProgressing(now)
	refusesRequests := s.refusalRun.count >= minStallRefusalCount && s.refusalRun.startedAt.Before(threshold)
	// An honest uploader stalls too while its uplink or CPU is busy. If it has served and is the only one, ending its
	// pair frees no slot that another could use, and would exclude it for minutes.
	isOnlyUploader := s.tradedCount > 0 && len(s.peer.downloader.planner.Pairs()) == 1
	if !bufferLow || isOnlyUploader || !holdsRequest && !refusesRequests {
		return false
	}
	s.isStalled = true
	s.reportOutcomeLocked(result)
	s.peer.downloader.planner.ResetSearch()
	s.stopLocked(now)
	return true
}

// recordDeliveryLocked counts a verified and paid chunk.
func (s *source) recordDeliveryLocked() {
	s.refusalRun, s.contendedTime = refusalRun{}, 0
	if s.tradedCount++; s.tradedCount == protocol.ProofChunkCount {
		s.peer.downloader.planner.MarkDelivered(s.plan)
		s.reportOutcomeLocked(protocol.PairServed)
	}
}

// handleOutcomeLocked acts on the outcome of a pair that has ended with cause, unless the end
// says nothing of the uploader.
func (s *source) handleOutcomeLocked(cause error, now time.Time) {
	switch {
	case s.isStalled, errors.Is(cause, errNetworkChanged):
	case errors.Is(cause, errUnanswered), errors.Is(cause, errSilent) && !s.isProven(), errors.Is(cause, peerwire.ErrViolation):
		s.reportOutcomeLocked(protocol.PairFailed)
		s.peer.downloader.planner.ResetSearch()
		// The unproven uploaders that it introduced may collude with it.
		for _, other := range s.peer.downloader.sources {
			if other.introducer == s.account && !other.isProven() {
				other.stopLocked(now)
			}
		}
	case !s.isProven() && s.hasReachedUploader && !s.staysEligible && s.peer.downloader.canOfferLocked(now):
		s.reportOutcomeLocked(protocol.PairUnused)
	}
}

func (s *source) reportOutcomeLocked(result protocol.PairResult) {
	if !s.plan.IsRelayed() {
		s.peer.client.ReportOutcome(s.account, result)
	}
}
