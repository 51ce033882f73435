// Package pairing decides which uploaders a viewer pairs with, how each offer is
// signalled, and when each pair is funded. Package peer and the bench driver both
// run it, so the service sees the same traffic from either.
//
// Its aim is about one exchange with the service a minute, however often pairs change:
//
//   - A viewer's uploaders introduce their other neighbours and relay offers to them.
//     The gateway carries the first few offers, and those that neighbours cannot.
//   - An offer through the gateway is funded in its own frame, and a relayed pair once it
//     has connected. Only a viewer that lacks uploaders does not wait for the periodic frame.
//   - Standby pairs are connected and funded ahead of need, all in one frame, and
//     replace a lost uploader at once.
//
// The package has no goroutine, timer or lock. journal/decisions/neighbour-pairing.md has the
// measurements behind its constants.
package pairing

import (
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/protocol"
)

// Limits that both ends of a pair know.
const (
	// OffersPerCommitment is the number of offers that an uploader relays for each
	// commitment that a downloader shows it. An offer reveals one IP address, so the
	// ledger's limit on chains also bounds the addresses that an account can learn.
	OffersPerCommitment = 4
	// MaxIntroductions is the limit on the neighbours in one introduction.
	MaxIntroductions = 8
	// UsefulSpareKbps is the spare capacity below which an uploader counts as saturated.
	UsefulSpareKbps = 500
	// ConnectTimeout bounds the time from an offer to a connection.
	ConnectTimeout = 10 * time.Second
)

// Host carries out a Planner's decisions. Its methods may read the Planner, and
// Disconnect may call Remove.
type Host interface {
	// ScoreCandidate returns 0 if candidate is unusable. The Planner applies the weight
	// of its route, and offers to the highest score, and of equal ones to the first.
	ScoreCandidate(candidate *Candidate, isStandby bool) float64
	// Connect starts an offer, through pair.Relay or else through Planner.SendOffer, or resumes a kept pair.
	// The host reports the outcome with Planner.MarkConnected or Planner.Remove.
	Connect(pair *Pair)
	// Activate asks the uploader of a connected pair for an upload slot.
	Activate(pair *Pair)
	// Disconnect ends in order a pair that the Planner has given up.
	Disconnect(pair *Pair)
	// RequestIntroductions asks the uploader for its neighbours. The host passes the
	// reply to Planner.AddIntroductions.
	RequestIntroductions(pair *Pair)
	// Notify returns the callback of a pair's Payer. It runs on a goroutine of the
	// client, and must lead to a call of Planner.HandleFunding.
	Notify(pair *Pair) func()
}

// Service is the part of a client.Client that a Planner uses.
type Service interface {
	FindAndFundPeers(count, chainCount int)
	FindPeersLater(count int)
	IsFunded(candidate client.Candidate) bool
	Offer(candidate client.Candidate, payload []byte, nextCandidateCount int, notify func()) (*client.Payer, error)
	NewStandbyPayer(candidate client.Candidate, notify func()) *client.Payer
	LastFunds() client.Funds
	RefreshBalance()
}

// Demand is what the host needs at one time.
type Demand struct {
	// SlotCount is the number of uploaders to download from. With 0 the Planner starts
	// nothing, and keeps the pairs that exist.
	SlotCount int
	// RequiredSlotCount is the part of SlotCount that is worth a frame. The other slots wait for
	// standby pairs, which the periodic frame funds.
	RequiredSlotCount int
	// IsStarved means that the current uploaders are not enough, so their neighbours
	// may not be either.
	IsStarved bool
	// Reachability is the viewer's own.
	Reachability protocol.Reachability
	// HasNetwork is true if the viewer's ticket has the label of a network, so that others can be local to it.
	HasNetwork bool
}

// Candidate is an uploader that the tracker or a neighbour has named.
type Candidate struct {
	// The Peer and the nonce of an introduced uploader are zero until it has connected.
	client.Candidate
	// Ticket and Relay are nil for the tracker's candidates.
	Ticket *protocol.Ticket
	Relay  *Pair
	// isPrefunded marks a candidate for which the search has opened a chain.
	isPrefunded bool
}

// Pair is a downloader's view of one uploader, from the offer on.
type Pair struct {
	// The host keeps SpareKbps current. Relay is cleared once the pair has connected.
	Candidate
	// Link belongs to the host.
	Link any
	// Payer is nil until funding is requested. The host closes it.
	Payer *client.Payer

	// From overdueAt on, an unconnected pair is no longer likely to connect.
	offeredAt, overdueAt time.Time
	// requestedAt is the time of the last request for introductions.
	requestedAt time.Time
	// relayBudget is the number of offers that the uploader will still relay.
	relayBudget int
	// failedRelayCount counts consecutive offers through this pair that did not connect.
	failedRelayCount int

	hasSlot, isConnected, isFunded bool
	// hasPendingRequest is set while a request for introductions is unanswered.
	hasPendingRequest bool
	hasDelivered      bool
	isKept            bool
	isMismatched      bool
}

// HasSlot reports whether the viewer downloads from the pair, or will once it connects.
func (p *Pair) HasSlot() bool { return p.hasSlot }

// IsRelayed reports whether the pair was signalled without a gateway: through a neighbour, or on a kept connection.
func (p *Pair) IsRelayed() bool { return p.Ticket != nil || p.isKept }

// isOverdue reports whether the pair is no longer likely to connect.
func (p *Pair) isOverdue(now time.Time) bool {
	return !p.isConnected && now.After(p.overdueAt)
}

// canRelay reports whether an offer through the pair is likely to be delivered.
func (p *Pair) canRelay() bool {
	return p.isConnected && p.relayBudget > 0 && p.failedRelayCount < maxFailedRelays && !p.isMismatched
}
