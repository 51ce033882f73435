package ledger

import (
	"math"
	"slices"
	"time"
)

// counterpart is what a shard keeps about each shard, itself included, as payer and as payee.
type counterpart struct {
	// issued has the chains that pay the counterpart's accounts, for each generation of
	// this shard in ascending order. It is never empty.
	issued         []issuedChains
	openChainCount int64
	// received has the chains that the counterpart issued, for each of its generations.
	received []receivedChains
	flows    Flows
	// writeOff is the part of the redeemed flows that the counterpart will never settle. Only AlignShards changes it.
	writeOff flowWriteOff

	// outbox holds the items that the counterpart has not acknowledged. The first has
	// the offset outboxOffset.
	outbox       []settlementItem
	outboxOffset uint64
	// inboxCursor is the next item to apply from the counterpart.
	inboxCursor Cursor
}

// Flows are the cumulative amounts between a shard and one counterpart. No
// counter ever decreases.
type Flows struct {
	// Escrowed is the value of the chains that the shard issued to the counterpart.
	// Settlement divides each chain into Settled and Refunded.
	Escrowed      int64 `json:"escrowed"`
	Refunded      int64 `json:"refunded"`
	Settled       int64 `json:"settled"`
	SettledTokens int64 `json:"settled_tokens"`
	// Redeemed is the value that the shard credited from the counterpart's chains.
	Redeemed       int64 `json:"redeemed"`
	RedeemedTokens int64 `json:"redeemed_tokens"`
}

// flowWriteOff is negative if the payers have settled more than the payees have redeemed.
type flowWriteOff struct{ value, tokenCount int64 }

// epoch is a range of sequences that awaits its seal.
type epoch struct {
	// end is the first sequence after the epoch.
	end uint64
	// deadline is the serving time at which the payee's shard seals the epoch,
	// or the negated seal delay until that shard's next tick. On the payer's
	// shard it is only an estimate, for statements.
	deadline time.Duration
	// chainCount, unless it is 0, says that the epoch's chains are the last chainCount sequences before end, and that
	// the earlier ones were skipped. Only the payee's shard has it, from op.Version5.
	chainCount uint32
}

// closedDeadline is that of a range whose chains have expired and are closed, while an earlier epoch awaits its seal.
const closedDeadline = 0

// sealProgress is the part that both sides of a stream of chains keep.
type sealProgress struct {
	// generation is that of the payer's shard.
	generation uint16
	// sealed is the first sequence that is not sealed.
	sealed uint64
	// epochs have ended and are not sealed, oldest first.
	epochs []epoch
}

// issuedChains is the payer's side of the chains to one shard in one generation.
type issuedChains struct {
	sealProgress
	// Invariant: sealed <= ended <= next. The current epoch is from ended up to next.
	ended, next uint64
	chains      chainTable[escrowRecord]
}

// receivedChains is the payee's side of the chains from one generation of a shard.
type receivedChains struct {
	sealProgress
	// successor is the generation that replaced this one, or 0. The chains from
	// survivorCount on, and all generations in between, are then lost.
	successor     uint16
	survivorCount uint64
	// firstNumber is that of the generation's first chain, without the incarnation. Lower ones are of a lost override.
	firstNumber uint64
	marks       markTable
}

func newIssuedChains(generation uint16) issuedChains {
	return issuedChains{
		sealProgress: sealProgress{generation: generation},
		chains:       chainTable[escrowRecord]{tombstone: escrowRecord{length: math.MaxUint16}},
	}
}

func newReceivedChains(generation uint16) receivedChains {
	return receivedChains{sealProgress: sealProgress{generation: generation}, marks: newMarkTable()}
}

func (p *counterpart) currentIssued() *issuedChains { return &p.issued[len(p.issued)-1] }

// findIssued returns the chains of generation, or nil.
func (p *counterpart) findIssued(generation uint16) *issuedChains {
	for index := range p.issued {
		if p.issued[index].generation == generation {
			return &p.issued[index]
		}
	}
	return nil
}

// ensureReceived returns the chains of generation. A redemption may arrive
// before any settlement item of its generation.
func (p *counterpart) ensureReceived(generation uint16) *receivedChains {
	for index := range p.received {
		if p.received[index].generation == generation {
			return &p.received[index]
		}
	}
	p.received = append(p.received, newReceivedChains(generation))
	return &p.received[len(p.received)-1]
}

func (p *counterpart) computeNewestGeneration() uint16 {
	newest := p.inboxCursor.Generation
	for index := range p.received {
		newest = max(newest, p.received[index].generation, p.received[index].successor)
	}
	return newest
}

// clone returns a counterpart that shares only chain blocks with p.
func (p *counterpart) clone() counterpart {
	clone := *p
	clone.outbox, clone.issued, clone.received = slices.Clone(p.outbox), slices.Clone(p.issued), slices.Clone(p.received)
	for index := range clone.issued {
		issued := &clone.issued[index]
		issued.epochs, issued.chains.blocks = slices.Clone(issued.epochs), slices.Clone(issued.chains.blocks)
	}
	for index := range clone.received {
		received := &clone.received[index]
		received.epochs, received.marks.blocks = slices.Clone(received.epochs), slices.Clone(received.marks.blocks)
	}
	return clone
}
