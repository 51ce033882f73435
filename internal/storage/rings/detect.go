package rings

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

// A group is suspected if it is closed and its payments do not look like
// playback. Being closed is not enough: so is the audience of a rare title.
const (
	// maxGroupSize lets a set of members fit one word.
	maxGroupSize = 64
	// minAffinity drops the edges that matter to neither end.
	minAffinity = 0.02
	minClosure  = 0.5
	// sizePenalty is the closure that a further member must add to its group.
	sizePenalty = 0.005
	// minMemberShare is the least that a member pays or receives, against a typical payer. Below
	// it, an account is likely an honest peer of a member that also watches.
	minMemberShare = 0.15
	// minPlayback is the least internal value of a group, as playback time.
	minPlayback = 2 * time.Minute

	// The viewers of a small swarm also pay each other in circles. But some of them
	// fetch each chunk from the origin, so they pay for less than they play, and they
	// part after one title.
	minCircularShare  = 0.9
	minCircleRate     = 1.0
	minCirclePlayback = time.Hour
	maxPlaybackRate   = 2.0
	// maxPayerPlayback is longer than any one title.
	maxPayerPlayback = 4 * time.Hour

	chunksPerSecond = 4
)

// Ring is a suspected group.
type Ring struct {
	Accounts []payword.AccountID `json:"accounts"`
	// Internal is what the members paid each other, in micro-credits.
	Internal ledger.ClassAmounts `json:"internal"`
	// Closure is Internal as a share of all payments that involve a member.
	Closure float64 `json:"closure"`
	// Evidence says how the payments differ from playback.
	Evidence []string `json:"evidence"`
}

// FindRings returns disjoint suspected groups, largest value first. The price of
// a token converts value to playback time.
func (g *Graph) FindRings(price int64) []Ring {
	valuePerSecond := float64(price * chunksPerSecond)
	var candidates []Ring
	g.mergeGroups(func(members []int32) {
		ring := g.measureGroup(members)
		if ring.Closure < minClosure || float64(ring.Internal.Sum()) < minPlayback.Seconds()*valuePerSecond {
			return
		}
		if core := g.removeMinorMembers(members, ring.Internal.Sum()); len(core) < len(members) {
			members, ring = core, g.measureGroup(core)
		}
		if ring.Evidence = g.collectEvidence(members, valuePerSecond); len(ring.Evidence) > 0 && ring.Closure >= minClosure {
			candidates = append(candidates, ring)
		}
	})
	scoreRing := func(ring Ring) float64 { return ring.Closure - sizePenalty*float64(len(ring.Accounts)) }
	slices.SortStableFunc(candidates, func(a, b Ring) int { return cmp.Compare(scoreRing(b), scoreRing(a)) })
	found, reported := []Ring{}, map[payword.AccountID]bool{}
	for _, ring := range candidates {
		if !slices.ContainsFunc(ring.Accounts, func(id payword.AccountID) bool { return reported[id] }) {
			found = append(found, ring)
			for _, id := range ring.Accounts {
				reported[id] = true
			}
		}
	}
	slices.SortStableFunc(found, func(a, b Ring) int { return cmp.Compare(b.Internal.Sum(), a.Internal.Sum()) })
	return found
}

// mergeGroups joins accounts along their edges, in order of value times affinity,
// which is how much both ends depend on the edge. It calls visit for each group
// that this forms.
func (g *Graph) mergeGroups(visit func(members []int32)) {
	type edge struct {
		payer, payee int32
		weight       float64
	}
	var edges []edge
	for payer := range g.accounts {
		for _, payment := range g.accounts[payer].payees {
			affinity := float64(payment.value.Sum()) / math.Sqrt(float64(g.accounts[payer].paid)*float64(g.accounts[payment.payee].received))
			if affinity >= minAffinity {
				edges = append(edges, edge{int32(payer), payment.payee, affinity * float64(payment.value.Sum())})
			}
		}
	}
	slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(b.weight, a.weight) })
	// The members of a group share one slice.
	groups := make([][]int32, len(g.accounts))
	for index := range groups {
		groups[index] = []int32{int32(index)}
	}
	for _, edge := range edges {
		first, second := groups[edge.payer], groups[edge.payee]
		if edge.payer == edge.payee && len(first) == 1 {
			visit(first)
		} else if first[0] != second[0] && len(first)+len(second) <= maxGroupSize {
			merged := slices.Concat(first, second)
			for _, member := range merged {
				groups[member] = merged
			}
			visit(merged)
		}
	}
}

// visitInternalPayments passes payers and payees as indexes into members.
func (g *Graph) visitInternalPayments(members []int32, visit func(payer, payee int, value ledger.ClassAmounts)) {
	for payer, member := range members {
		for _, payment := range g.accounts[member].payees {
			if payee := slices.Index(members, payment.payee); payee >= 0 {
				visit(payer, payee, payment.value)
			}
		}
	}
}

func (g *Graph) measureGroup(members []int32) (ring Ring) {
	g.visitInternalPayments(members, func(_, _ int, value ledger.ClassAmounts) { ring.Internal.Add(value) })
	involved := -ring.Internal.Sum()
	for _, member := range members {
		ring.Accounts = append(ring.Accounts, g.accounts[member].id)
		involved += g.accounts[member].paid + g.accounts[member].received
	}
	ring.Closure = float64(ring.Internal.Sum()) / float64(involved)
	return ring
}

func (g *Graph) removeMinorMembers(members []int32, internal int64) (core []int32) {
	var paid, received [maxGroupSize]float64
	g.visitInternalPayments(members, func(payer, payee int, value ledger.ClassAmounts) {
		paid[payer] += float64(value.Sum())
		received[payee] += float64(value.Sum())
	})
	// The mean is weighted by value, so that many minor members do not lower it.
	var typicalPaid float64
	for index := range members {
		typicalPaid += paid[index] * paid[index] / float64(internal)
	}
	for index, member := range members {
		if max(paid[index], received[index]) >= minMemberShare*typicalPaid {
			core = append(core, member)
		}
	}
	return core
}

func (g *Graph) collectEvidence(members []int32, valuePerSecond float64) (evidence []string) {
	// Bit j of reachable[i] is set if payments lead from member i to member j.
	var reachable [maxGroupSize]uint64
	var paidInside [maxGroupSize]int64
	g.visitInternalPayments(members, func(payer, payee int, value ledger.ClassAmounts) {
		reachable[payer] |= 1 << payee
		paidInside[payer] += value.Sum()
	})
	for via := range members {
		for from := range members {
			if reachable[from]>>via&1 == 1 {
				reachable[from] |= reachable[via]
			}
		}
	}
	var internal, circular, peakWindowPaid int64
	var paidInCircles, receivedInCircles [maxGroupSize]int64
	g.visitInternalPayments(members, func(payer, payee int, value ledger.ClassAmounts) {
		internal += value.Sum()
		if reachable[payee]>>payer&1 == 1 {
			paidInCircles[payer] += value.Sum()
			receivedInCircles[payee] += value.Sum()
		}
		peakWindowPaid = max(peakWindowPaid, g.accounts[members[payer]].peakWindowPaid)
	})
	var payingTime time.Duration
	for index, member := range members {
		circular += min(paidInCircles[index], receivedInCircles[index])
		payingTime += time.Duration(g.accounts[member].minuteCount) * time.Minute
	}
	leastSeconds := min(minCircleRate*payingTime.Seconds(), float64(len(members))*minCirclePlayback.Seconds())
	if share := float64(circular) / float64(internal); share >= minCircularShare && float64(circular)/valuePerSecond >= leastSeconds {
		evidence = append(evidence, fmt.Sprintf("%.0f%% of the value moves in a circle", 100*share))
	}
	if rate := float64(peakWindowPaid) / valuePerSecond / rateWindow.Seconds(); rate > maxPlaybackRate {
		evidence = append(evidence, fmt.Sprintf("a member paid for %.1f times the playback rate over %v", rate, rateWindow))
	}
	if hours := float64(slices.Max(paidInside[:])) / valuePerSecond / time.Hour.Seconds(); hours > maxPayerPlayback.Hours() {
		evidence = append(evidence, fmt.Sprintf("a member paid the group for %.1f hours of playback", hours))
	}
	return evidence
}
