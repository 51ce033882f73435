package tracker

import (
	"math"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// Evidence decides the class of an uploader. What it claims can lower that class, and
// otherwise only orders the uploaders within it.

const (
	// introductionDecay is how long one introduction lowers an account's score.
	introductionDecay = 2 * time.Second
	// maxIntroductionBacklog bounds how long a past burst lowers the score.
	maxIntroductionBacklog = 15 * introductionDecay

	// A viewer makes offers to the first offeredCandidateCount candidates. Such an introduction
	// is unresolved until it is reported as served, or for unresolvedDecay after the previous one.
	offeredCandidateCount = 3
	unresolvedDecay       = 20 * time.Second
	// An account's window of unresolved introductions is initialWindow, and grows by
	// windowGrowth for each unit of net positive weight.
	initialWindow, windowGrowth = 3, 8

	// The spare capacity that the tracker believes is initialCreditedKbps, about one stream.
	// It grows by creditedKbpsGrowth for each unit of net positive weight, up to maxSpareKbps.
	initialCreditedKbps, creditedKbpsGrowth, maxSpareKbps = 8000, 24_000, 50_000
	// minAmpleKbps is the spare capacity that a new downloader needs.
	minAmpleKbps = 2000
	// minNegativeClassWeight is the net negative weight from which an account ranks below
	// saturated ones. It exceeds the weight of any one vote.
	minNegativeClassWeight = failedWeight + 0.5
)

// tier selects the list of a swarm that holds an uploader. A search scans the lists in
// order, so any number of connections in one cannot hide the uploaders of an earlier one.
type tier uint8

const (
	provenTier tier = iota
	// trialTier and unresolvedTier hold accounts of unknown standing, with and without room
	// in their window.
	trialTier
	unresolvedTier
	// lastTier holds suspect accounts, and the members of others beyond maxPreferredMembers.
	lastTier
	tierCount

	maxPreferredMembers = 3
)

func (m *Member) selectTier(now time.Duration) tier {
	a := m.account
	switch {
	case a.standing == protocol.StandingSuspect, a.preferredCount == maxPreferredMembers && (!m.listed || m.tier == lastTier):
		return lastTier
	case a.standing == protocol.StandingProven:
		return provenTier
	case a.hasWindowRoom(now):
		return trialTier
	}
	return unresolvedTier
}

// computeNetWeight is negative if the negative votes outweigh the positive ones.
func (a *account) computeNetWeight() float64 { return float64(a.positiveWeight - a.negativeWeight) }

// computeWindow returns the window in the units of unresolvedUntil.
func (a *account) computeWindow() time.Duration {
	return time.Duration((initialWindow + windowGrowth*max(a.computeNetWeight(), 0)) * float64(unresolvedDecay))
}

// hasWindowRoom is false for an account with many uploaders, which could fail the joiners of
// many swarms at once.
func (a *account) hasWindowRoom(now time.Duration) bool {
	return a.listedCount <= maxPreferredMembers && a.unresolvedUntil+unresolvedDecay-now <= a.computeWindow()
}

// computeCreditLimit returns the most spare capacity that the tracker believes of a, in kbit/s.
func (a *account) computeCreditLimit() float64 {
	netWeight := a.computeNetWeight()
	if netWeight < 0 {
		return initialCreditedKbps / (1 - netWeight/unusedWeight)
	}
	return min(initialCreditedKbps+creditedKbpsGrowth*netWeight, maxSpareKbps)
}

// computeCreditedKbps returns spareKbps of a listed member, up to its share of accountKbps.
func (m *Member) computeCreditedKbps(spareKbps uint32, accountKbps float64) float64 {
	if m.account.listedCount > 1 {
		accountKbps /= float64(m.account.listedCount)
	}
	return min(float64(spareKbps), accountKbps)
}

// recordIntroduction counts an introduction of a. isOfferExpected also makes it unresolved.
func (a *account) recordIntroduction(isOfferExpected bool, now time.Duration) {
	a.introducedUntil = min(max(a.introducedUntil, now)+introductionDecay, now+maxIntroductionBacklog)
	if isOfferExpected {
		a.unresolvedUntil = min(max(a.unresolvedUntil, now)+unresolvedDecay, now+a.computeWindow())
	}
}

// class is the major part of a rank, in ascending order.
type class uint8

const (
	// fillerClass lacks the requester's next chunk. All other classes hold it.
	fillerClass class = iota
	negativeWeightClass
	saturatedClass
	suspectClass
	// These two are unlikely to connect to the requester. The first is unproven.
	unlikelyClass
	unlikelyProvenClass
	// limitedClass has little spare capacity, or is unproven and has no room in its window.
	limitedClass
	trialClass
	// unresolvedProvenClass has no room in its window.
	unresolvedProvenClass
	provenClass
)

type rank struct {
	class class
	score float64
}

// encodeSortKey returns a number that is lower for a better rank, and whose low 16 bits are index.
// Sorting such numbers takes a third of the time that sorting the matches would.
func (r rank) encodeSortKey(index int) uint64 {
	// The scores of one class have the same sign, and the bits of a float order by its magnitude.
	magnitude := math.Float32bits(float32(math.Abs(r.score)))
	if r.class != fillerClass {
		magnitude = ^magnitude
	}
	return uint64(provenClass-r.class)<<48 | uint64(magnitude)<<16 | uint64(index)
}

// rankHolder returns the rank of an uploader that holds the next chunk of requester.
func rankHolder(uploader, requester *Member, path route, now time.Duration) rank {
	introductionCount := float64(max(uploader.account.introducedUntil-now, 0)) * (1 / float64(introductionDecay))
	creditedKbps := uploader.computeCreditedKbps(path.spareKbps, uploader.account.computeCreditLimit())
	score := creditedKbps * path.computeScoreFactor(uploader, requester) / (1 + introductionCount)
	return rank{classifyHolder(uploader.account, path, creditedKbps, requester.account, now), score}
}

func classifyHolder(a *account, path route, creditedKbps float64, requester *account, now time.Duration) class {
	switch isProven := a.standing == protocol.StandingProven; {
	case -a.computeNetWeight() >= minNegativeClassWeight, a.hasFailedFor(requester):
		return negativeWeightClass
	case path.spareKbps < minIndexedKbps:
		return saturatedClass
	case a.standing == protocol.StandingSuspect:
		return suspectClass
	case path.connectivity == protocol.ConnectivityUnlikely && isProven:
		return unlikelyProvenClass
	case path.connectivity == protocol.ConnectivityUnlikely:
		return unlikelyClass
	case creditedKbps < minAmpleKbps, !isProven && !a.hasWindowRoom(now):
		return limitedClass
	case !isProven:
		return trialClass
	case !a.hasWindowRoom(now):
		return unresolvedProvenClass
	}
	return provenClass
}

// hasFailedFor reports whether requester's own vote on a is protocol.PairFailed. That vote
// counts in full for requester, whatever its weight for others.
func (a *account) hasFailedFor(requester *account) bool {
	if requester.negativeCastCount == 0 {
		return false
	}
	index := a.findVote(requester)
	return index >= 0 && a.votes[index].result == protocol.PairFailed
}
