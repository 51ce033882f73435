package pairing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
)

// When an episode ends, its viewers start the next one, and their uploaders are ahead of them in that one too.
// A chain names a payee and not a title, so the pairs can move there without a search, an offer or a new chain.
// An uploader may move on later than its downloader, so a kept pair holds its slot for a while.

const (
	// KeptTimeout is how long both ends keep a pair that has left its title and not resumed in another.
	KeptTimeout = 30 * time.Second
	// KeptPollInterval is the period at which either end tests whether its viewer has a ticket, or has started the title.
	KeptPollInterval = 100 * time.Millisecond
	// expectedDelay replaces overdueDelay for a kept pair whose uploader expects to start the same title.
	expectedDelay = 15 * time.Second
	// The origin serves the first 15 s of a title, and a whole audience may start it together. So a viewer that needs
	// the tracker after all asks it at a uniform time within maxSearchDelay.
	maxSearchDelay = 15 * time.Second
)

// ServesEarlierTitle reports whether a viewer still uploads to its existing downloaders in the title that it has left.
// ticket is its last one for that title, or nil. That is not renewed, so its expiry bounds the use of its network policy.
// The viewer's next change of title ends those uploads in any case.
func ServesEarlierTitle(ticket *client.Ticket, hasDownloaders bool, now time.Time) bool {
	return hasDownloaders && ticket != nil && ticket.ServiceTime(now).Unix() < ticket.Ticket.ExpiresAt
}

// Handover is what the Planner of one title leaves to that of the next.
type Handover struct {
	// Pairs have their Payer and their Link, and are not connected. The host may remove any.
	Pairs []*Pair
	churn churnEstimate
}

// HandOver removes the pairs that are connected and funded, and disconnects the others.
func (p *Planner) HandOver() *Handover {
	handover := &Handover{churn: p.churn}
	for _, pair := range slices.Clone(p.pairs) {
		if !pair.isConnected || !pair.isFunded {
			p.Disconnect(pair)
			continue
		}
		kept := &Pair{
			Candidate: Candidate{Candidate: pair.Candidate.Candidate}, Link: pair.Link, Payer: pair.Payer,
			relayBudget: pair.relayBudget, hasSlot: pair.hasSlot, isFunded: true, hasDelivered: pair.hasDelivered, isKept: true,
		}
		handover.Pairs = append(handover.Pairs, kept)
		p.deletePair(pair)
	}
	return handover
}

// Adopt precedes the first Update of the next title. It gives slotCount slots to the pairs of handover, first to
// those that had one, and calls Host.Connect for each pair. The host asks the uploader to resume the pair, and
// reports the outcome as that of an offer.
func (p *Planner) Adopt(handover *Handover, slotCount int, now time.Time) {
	p.churn = handover.churn
	p.delaySearch(rand.N(maxSearchDelay), now)
	pairs := slices.Clone(handover.Pairs)
	for _, hadSlot := range []bool{true, false} {
		pairs = slices.DeleteFunc(pairs, func(pair *Pair) bool {
			if pair.hasSlot != hadSlot {
				return false
			}
			pair.hasSlot = p.CountSlots(now) < slotCount
			p.startPair(pair, now)
			return true
		})
	}
}

// MarkExpected reports that the uploader of a kept pair has a ticket for the title, but has yet to start it.
func (p *Planner) MarkExpected(pair *Pair) { pair.overdueAt = pair.offeredAt.Add(expectedDelay) }

// MarkUnexpected reports that the uploader of a kept pair knows of no next title, so no slot waits for it.
func (p *Planner) MarkUnexpected(pair *Pair) { pair.overdueAt = time.Time{} }

// IsKept reports whether the pair was formed in an earlier title.
func (p *Pair) IsKept() bool { return p.isKept }
