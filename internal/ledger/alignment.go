package ledger

import (
	"math"
	"sync"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// AlignShards makes shards agree whose histories end at different times, and returns the value by which that
// changes the sum of Totals.RestoreWriteOff. It compares only the final states, and changes no account:
//
//   - A chain that is open on both sides survives, and the payee's shard gets its fingerprint.
//   - A chain that is open only at the payer gets an ordinary settlement item, which the running cluster delivers.
//   - Every other chain is closed at the payee.
//   - The remaining difference between redeemed and settled value is written off.
//
// shards is indexed by ID. All must be at op.Version5 or later, and must have started one generation and issued no
// chain in it. The changes are not log entries, so the caller must not use the shards concurrently, and the
// cluster must start from their snapshots.
func AlignShards(shards []*Shard) (writeOff int64) {
	for _, payer := range shards {
		for _, payee := range shards {
			writeOff -= payee.counterparts[payer.id].writeOff.value
			applyAnnouncements(payer, payee)
		}
	}
	// Each goroutine writes only the payee's side of its shard, and reads only the payer's side of the others.
	pendingValues := make([]ClassAmounts, len(shards))
	var alignments sync.WaitGroup
	for _, payee := range shards {
		alignments.Go(func() { pendingValues[payee.id] = payee.alignReceivedChains(shards) })
	}
	alignments.Wait()

	// The flows between two shards have no classes, so only the whole cluster has a write-off for each class.
	var total ClassAmounts
	for _, shard := range shards {
		total.Add(shard.totals.Redeemed)
		total.subtract(shard.totals.Settled)
		total.subtract(pendingValues[shard.id])
	}
	shards[0].totals.RestoreWriteOff = total
	return writeOff + total.Sum()
}

// applyAnnouncements applies the items of the outbox of payer that tell payee which chains exist, and
// restarts the stream, so that payee knows its lost chains before it serves.
func applyAnnouncements(payer, payee *Shard) {
	if payer == payee {
		return
	}
	outgoing := &payer.counterparts[payee.id]
	for index := range outgoing.outbox {
		if item := &outgoing.outbox[index]; !item.changesAccounts() {
			payee.applyItem(payer.id, item)
		}
	}
	payee.counterparts[payer.id].inboxCursor = Cursor{Generation: payer.generation, Offset: outgoing.outboxOffset}
}

func (i *settlementItem) changesAccounts() bool { return i.kind == itemClosed || i.kind == itemSealed }

// alignReceivedChains aligns the chains from all shards to s. It returns the value that their payers will settle
// if no further token is redeemed.
func (s *Shard) alignReceivedChains(shards []*Shard) (pendingValue ClassAmounts) {
	s.survivors = survivorSet{generation: s.generation}
	for _, payer := range shards {
		pair := pairAlignment{payer: payer, payee: s, outgoing: &payer.counterparts[s.id], incoming: &s.counterparts[payer.id]}
		pair.alignChains()
		pendingValue.Add(pair.pendingValue)
	}
	s.mayHaveLostEntries = false
	s.publishRestores()
	return pendingValue
}

// pairAlignment aligns the chains from one shard to another, or to itself.
type pairAlignment struct {
	payer, payee *Shard
	// outgoing belongs to payer, and incoming to payee.
	outgoing, incoming *counterpart
	// finalIndexes has the chains whose itemClosed was in the outbox of payee.
	finalIndexes map[payword.ChainID]uint16
	// pendingValue and pendingTokenCount sum the credited tokens of the chains that are open at the payer.
	pendingValue      ClassAmounts
	pendingTokenCount int64
}

func (p *pairAlignment) alignChains() {
	seals := p.takeOutbox()
	for index := range p.outgoing.issued {
		issued := &p.outgoing.issued[index]
		for sequence, record := range issued.chains.listOpen(issued.sealed, issued.next) {
			tokenCount := int64(p.alignEscrow(p.identifyChain(issued.generation, sequence), &record))
			*p.pendingValue.Of(record.class) += tokenCount * int64(record.price)
			p.pendingTokenCount += tokenCount
		}
	}
	// A seal refunds the open chains in full, so it must follow their items.
	p.incoming.outbox = append(p.incoming.outbox, seals...)
	p.closeUnfundedChains()
	p.incoming.writeOff = flowWriteOff{
		value:      p.incoming.flows.Redeemed - p.outgoing.flows.Settled - p.pendingValue.Sum(),
		tokenCount: p.incoming.flows.RedeemedTokens - p.outgoing.flows.SettledTokens - p.pendingTokenCount,
	}
}

func (p *pairAlignment) identifyChain(generation uint16, sequence uint64) payword.ChainID {
	return payword.ChainID{PayerShard: p.payer.id, Generation: generation, PayeeShard: p.payee.id, Sequence: sequence}
}

// takeOutbox empties the outbox of the payee into finalIndexes, and returns its items of kind itemSealed.
func (p *pairAlignment) takeOutbox() (seals []settlementItem) {
	p.finalIndexes = map[payword.ChainID]uint16{}
	for _, item := range p.incoming.outbox {
		switch item.kind {
		case itemClosed:
			p.finalIndexes[p.identifyChain(item.generation, item.sequence)] = uint16(item.value)
		case itemSealed:
			seals = append(seals, item)
		case itemEnded, itemSuperseded, itemFirstNumber, itemChainCount:
			// applyAnnouncements has applied these.
		}
	}
	p.incoming.outbox = nil
	return seals
}

// alignEscrow makes a chain that is open at the payer survive, or else queues its settlement. It returns the number
// of tokens that the payer owes so far.
func (p *pairAlignment) alignEscrow(chain payword.ChainID, record *escrowRecord) (tokenCount uint16) {
	received := p.incoming.ensureReceived(chain.Generation)
	mark := received.marks.readChain(chain.Sequence)
	if mark == closedMark || chain.Sequence < received.sealed {
		return p.queueSettlement(chain, min(p.findFinalIndex(chain, received), record.length))
	}
	// Disks that have served after a rollback can have credited a longer chain with the same ID.
	if mark > record.length {
		stored, _ := received.marks.editChain(&p.payee.versions, chain.Sequence)
		*stored, mark = record.length, record.length
	}
	if p.payee.isChainDisowned(chain.PayerShard, chain.Generation, chain.Sequence) {
		return p.queueSettlement(chain, mark)
	}
	rows := &p.payee.survivors.rows
	*rows.editRow(&p.payee.versions, rows.appendRow(&p.payee.versions)) = survivorRow{
		sequence: chain.Sequence, payerShard: chain.PayerShard, generation: chain.Generation,
		fingerprint: hashEscrowTerms(p.payer.accounts.readRow(record.payerIndex).key, record),
	}
	return mark
}

// findFinalIndex returns the index at which the payee's shard has closed chain, or 0 if it no longer knows that.
func (p *pairAlignment) findFinalIndex(chain payword.ChainID, received *receivedChains) uint16 {
	if retained := received.marks.readClosedIndex(chain.Sequence); retained.IsKnown {
		return retained.Value
	}
	return p.finalIndexes[chain]
}

// queueSettlement returns the number of tokens that the payer will be charged for chain.
func (p *pairAlignment) queueSettlement(chain payword.ChainID, finalIndex uint16) (tokenCount uint16) {
	// A shard has no outbox to itself, so its seal refunds the chain. Only a rollback causes this case.
	if p.payer == p.payee {
		return 0
	}
	item := settlementItem{kind: itemClosed, generation: chain.Generation, sequence: chain.Sequence, value: uint32(finalIndex)}
	p.incoming.outbox = append(p.incoming.outbox, item)
	return finalIndex
}

// closeUnfundedChains closes each chain that has credited tokens and does not survive, without a settlement item.
func (p *pairAlignment) closeUnfundedChains() {
	for index := range p.incoming.received {
		received := &p.incoming.received[index]
		// Closing a chain can compact the block that listOpen reads.
		var sequences []uint64
		for sequence := range received.marks.listOpen(received.sealed, math.MaxUint64) {
			if p.payee.survivors.excludesChain(p.payer.id, received.generation, sequence) {
				sequences = append(sequences, sequence)
			}
		}
		for _, sequence := range sequences {
			received.marks.closeChain(received.marks.editChain(&p.payee.versions, sequence))
		}
	}
}

// transcodeAlignment implements the part of a snapshot's header that AlignShards has written.
func (s *state) transcodeAlignment(c *codec.Codec) {
	c.Uint16(&s.survivors.generation)
	for index := range s.counterparts {
		writeOff := &s.counterparts[index].writeOff
		c.Int64(&writeOff.value)
		c.Int64(&writeOff.tokenCount)
	}
}
