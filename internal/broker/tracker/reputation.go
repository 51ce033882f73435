package tracker

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// The evidence on an account is the outcomes of the tracker's own introductions of it.
// Each reporter has one vote on it. A vote's weight is computed whenever the account is
// evaluated, so the votes of a reporter lose weight after it has cast many more, left, or
// become suspect itself. journal/decisions/matching-on-evidence.md compares this with other rules.

const (
	// voteLifetime is the time in which the weight of a vote falls linearly to 0.
	voteLifetime = 10 * time.Minute
	// maxVotes limits the votes on one account. A further one displaces the lightest.
	maxVotes = 16
	// A reporter's positive and negative votes together weigh at most this many whole ones.
	maxPositiveVotes, maxNegativeVotes = 2, 4
	// unusedWeight and failedWeight are relative to a vote of protocol.PairServed. A fifth
	// of honest pairs cannot connect, whereas honest uploaders answer their requests.
	unusedWeight, failedWeight = 0.4, 2
	// unknownReporterWeight and suspectReporterWeight are relative to a proven reporter.
	unknownReporterWeight, suspectReporterWeight = 0.5, 0.05
	// The vote factor falls with the square of a reporter's active time below fullWeightActiveTime, and with
	// the square of its backlog of searches above maxSearchBacklog.
	fullWeightActiveTime = 2 * time.Minute
	searchDecay          = 15 * time.Second
	maxSearchBacklog     = 8 * searchDecay
	// An account is proven or suspect by the larger sum of weights, if that reaches its minimum.
	minProvenWeight, minSuspectWeight = 0.15, 0.75
	// An account is evaluated after each vote on it, and otherwise at these intervals,
	// with and without negative votes.
	disputedInterval, undisputedInterval = RefreshInterval / 2, time.Minute
)

// reputation holds the votes on an account, and the number of those that it has cast.
type reputation struct {
	// positiveWeight, negativeWeight and standing are the result of the last evaluation.
	positiveWeight, negativeWeight float32
	standing                       protocol.Standing
	// reachability is that of its last announcement, which decides what a vote is evidence of.
	reachability protocol.Reachability
	// openWeight is the net weight of the votes that tested the filter of its NAT.
	openWeight float32
	// positiveCastCount and negativeCastCount count its votes that other accounts hold.
	positiveCastCount, negativeCastCount int32
	// presentSince is the origin of its active time. searchedUntil is a leaky bucket, which each of
	// its searches moves by searchDecay.
	presentSince, searchedUntil time.Duration
	nextEvaluationAt            time.Duration
	// Invariant: no two votes have the same reporter.
	votes []vote
}

type vote struct {
	reporter *account
	// castAtSeconds is in the tracker's time.
	castAtSeconds uint32
	result        protocol.PairResult
	route         voteRoute
}

// getCastCount returns the counter of the reporter that includes v.
func (v vote) getCastCount() *int32 {
	if v.result == protocol.PairServed {
		return &v.reporter.positiveCastCount
	}
	return &v.reporter.negativeCastCount
}

func (v vote) computeAge(now time.Duration) time.Duration {
	return now - time.Duration(v.castAtSeconds)*time.Second
}

func (v vote) computeWeight(now time.Duration) float32 {
	weight := min(1-float32(v.computeAge(now))/float32(voteLifetime), 1) * v.reporter.computeVoteFactor(now)
	switch castCount := float32(*v.getCastCount()); v.result {
	case protocol.PairServed:
		return weight * min(maxPositiveVotes/castCount, 1)
	case protocol.PairUnused:
		return weight * min(maxNegativeVotes/castCount, 1) * unusedWeight
	default:
		return weight * min(maxNegativeVotes/castCount, 1) * failedWeight
	}
}

// computeVoteFactor returns the factor, at most 1, on the weights of the votes of a. New
// accounts cost nothing, and an account that searches often can pick whom it votes on.
func (a *account) computeVoteFactor(now time.Duration) float32 {
	// No account is older than the tracker.
	activeTimeFactor := min(float32(a.computeActiveTime(now))/float32(min(max(now, fullWeightActiveTime/4), fullWeightActiveTime)), 1)
	searchRateFactor := float32(maxSearchBacklog) / float32(max(a.searchedUntil-now, maxSearchBacklog))
	return activeTimeFactor * activeTimeFactor * searchRateFactor * searchRateFactor * [...]float32{
		protocol.StandingProven: 1, protocol.StandingUnknown: unknownReporterWeight, protocol.StandingSuspect: suspectReporterWeight,
	}[a.standing]
}

// recordSearch reports whether the search counts towards the introductions of its candidates.
// Otherwise an account could lower the rank of others by searching.
func (a *account) recordSearch(now time.Duration) (isCounted bool) {
	a.searchedUntil = min(max(a.searchedUntil, now)+searchDecay, now+voteLifetime)
	return a.standing != protocol.StandingSuspect && a.searchedUntil-now <= maxSearchBacklog/2
}

// findVote returns the index of the vote of reporter, or -1.
func (r *reputation) findVote(reporter *account) int {
	return slices.IndexFunc(r.votes, func(v vote) bool { return v.reporter == reporter })
}

func (r *reputation) removeVotes(shouldRemove func(vote) bool) {
	r.votes = slices.DeleteFunc(r.votes, func(v vote) bool {
		isRemoved := shouldRemove(v)
		if isRemoved {
			*v.getCastCount()--
		}
		return isRemoved
	})
}

// addVote replaces any earlier vote of the same reporter.
func (r *reputation) addVote(added vote, now time.Duration) {
	r.removeVotes(func(v vote) bool { return v.reporter == added.reporter })
	*added.getCastCount()++
	if len(r.votes) == maxVotes {
		lightest := slices.MinFunc(r.votes, func(a, b vote) int { return cmp.Compare(a.computeWeight(now), b.computeWeight(now)) })
		if added.computeWeight(now) < lightest.computeWeight(now) {
			*added.getCastCount()--
			return
		}
		r.removeVotes(func(v vote) bool { return v == lightest })
	}
	r.votes = append(r.votes, added)
}

// sumVotes sets the weights of r, and the time of its next evaluation.
func (r *reputation) sumVotes(now time.Duration) {
	r.positiveWeight, r.negativeWeight, r.openWeight, r.nextEvaluationAt = 0, 0, 0, now+undisputedInterval
	for _, v := range r.votes {
		weight := v.computeWeight(now)
		switch {
		case v.result == protocol.PairServed:
			r.positiveWeight += weight
		case v.result == protocol.PairUnused && v.route != ordinaryRoute:
			// Most honest pairs on such a route do not connect.
			weight = -weight
		default:
			r.negativeWeight, r.nextEvaluationAt = r.negativeWeight+weight, now+disputedInterval
			weight = -weight
		}
		if v.route == fromSymmetricRoute {
			r.openWeight += weight
		}
	}
}

// evaluateAccount sets the standing of a from the present weights of its votes.
func (t *Tracker) evaluateAccount(a *account, now time.Duration) {
	a.removeVotes(func(v vote) bool { return v.computeAge(now) >= voteLifetime })
	a.sumVotes(now)
	if a.standing == protocol.StandingSuspect {
		delete(t.suspects, a)
	}
	switch {
	case a.positiveWeight > a.negativeWeight && a.positiveWeight >= minProvenWeight:
		a.standing = protocol.StandingProven
	case a.negativeWeight >= minSuspectWeight:
		a.standing, t.suspects[a] = protocol.StandingSuspect, struct{}{}
	default:
		a.standing = protocol.StandingUnknown
	}
}

// RecordOutcome records what the account of reporter says of an uploader. It has no effect
// unless the tracker has recently introduced that uploader to the account, or holds an
// earlier outcome.
func (t *Tracker) RecordOutcome(reporter *Member, outcome protocol.Outcome, now time.Duration) {
	uploader := t.accountTable.accounts[outcome.Uploader]
	if uploader == nil || reporter.account == nil || uploader == reporter.account ||
		outcome.Result < protocol.PairServed || outcome.Result > protocol.PairFailed {
		return
	}
	if uploader.findVote(reporter.account) < 0 {
		if !reporter.account.candidates.takeAccount(outcome.Uploader) {
			return
		}
		if outcome.Result == protocol.PairServed {
			uploader.unresolvedUntil -= unresolvedDecay
		}
	}
	uploader.addVote(vote{reporter.account, uint32(now / time.Second), outcome.Result, classifyVoteRoute(uploader, reporter)}, now)
	t.evaluateAccount(uploader, now)
}

// candidateLog holds fingerprints of the accounts that were last introduced to one account.
// It covers the searches that a viewer makes while an offer times out.
// An unused element is 0.
type candidateLog [48]uint16

// computeFingerprint relies on account IDs being keyed hashes, which viewers cannot choose.
func computeFingerprint(id payword.AccountID) uint16 {
	return binary.LittleEndian.Uint16(id[:]) | 1<<15
}

func (a *account) recordCandidate(id payword.AccountID) {
	a.candidates[a.nextCandidateIndex] = computeFingerprint(id)
	a.nextCandidateIndex = (a.nextCandidateIndex + 1) % uint8(len(a.candidates))
}

// takeAccount removes one entry of id, and reports whether there was one.
func (l *candidateLog) takeAccount(id payword.AccountID) bool {
	index := slices.Index(l[:], computeFingerprint(id))
	if index >= 0 {
		l[index] = 0
	}
	return index >= 0
}
