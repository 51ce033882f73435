package ledger

import (
	"math"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func init() { registerHandler((*Shard).redeemClaims) }

func (s *Shard) redeemClaims(redeem *op.Redeem, result *Result) protocol.Code {
	if len(redeem.Claims) > protocol.MaxRedemptionsPerRedeem {
		return protocol.CodeTooLarge
	}
	accountIndex, row := s.ensureAccount(&redeem.Account)
	result.Credits = extendArena(&s.results.credits, len(redeem.Claims))
	for index := range result.Credits {
		result.Credits[index] = s.redeemClaim(accountIndex, row, &redeem.Claims[index])
	}
	if slices.ContainsFunc(result.Credits, func(credit Credit) bool { return credit.TokenCount > 0 }) {
		s.getBillingHooks().collectEarnings(row)
	}
	s.copyBalance(&result.Balance, &row.value)
	return protocol.CodeOK
}

// redeemClaim raises the high-water mark of one chain and credits the
// difference. The mark never falls and a closed chain never reopens, so each
// token is credited at most once.
func (s *Shard) redeemClaim(payeeIndex uint32, payee *accountRow, claim *op.Claim) Credit {
	if claim.PayerShard >= s.shardCount || claim.Index > payword.MaxChainLength || !claim.Class.Valid() ||
		claim.Price > MaxPrice || claim.Fee > claim.Price {
		return Credit{Code: protocol.CodeInvalidArgument}
	}
	counterpart := &s.counterparts[claim.PayerShard]
	if s.isChainDisowned(claim.PayerShard, claim.Generation, claim.Sequence) {
		return counterpart.refuseLostChain(claim)
	}
	received := counterpart.ensureReceived(claim.Generation)
	if claim.Sequence < received.sealed {
		return Credit{Code: protocol.CodeExpired}
	}
	// A closed chain keeps its usual answer.
	if s.survivors.excludesChain(claim.PayerShard, claim.Generation, claim.Sequence) && received.marks.readChain(claim.Sequence) != closedMark {
		return counterpart.refuseLostChain(claim)
	}
	mark, block := received.marks.editChain(&s.versions, claim.Sequence)
	if mark == nil {
		return s.refuseClosedChain(received, claim)
	}
	tokenCount := max(claim.Index, *mark) - *mark
	value, fee := int64(tokenCount)*int64(claim.Price), int64(tokenCount)*int64(claim.Fee)
	if value > math.MaxInt64/int64(s.shardCount)-s.totals.Redeemed.Sum() {
		return Credit{Code: protocol.CodeOverflow}
	}
	*mark += tokenCount
	if tokenCount > 0 {
		class := claim.Class.Earned()
		*s.totals.Redeemed.Of(claim.Class) += value
		*s.totals.Earned.Of(class) += value - fee
		s.totals.Fees += fee
		counterpart.flows.Redeemed += value
		counterpart.flows.RedeemedTokens += int64(tokenCount)
		activity := s.addActivity(payeeIndex)
		activity.TokenCount = uint32(tokenCount)
		activity.Earned = value - fee
		activity.Fees = fee
		if s.chainObserver != nil {
			s.emitEvent(s.chainObserver, Event{
				Kind: EventEarned, Account: payee.key, Class: claim.Class, Amount: value - fee, Fee: fee,
				Chain: payword.ChainID{PayerShard: claim.PayerShard, Generation: claim.Generation, PayeeShard: s.id, Sequence: claim.Sequence},
			})
		}
		s.getBillingHooks().creditEarnings(payee, class, value-fee)
	}
	index := *mark
	if claim.Final {
		if s.version >= op.Version5 {
			closeAndKeepIndex(mark, computeMarkTag(claim.PayerShard, s.servingTime))
		} else {
			received.marks.closeChain(mark, block)
		}
		s.sendItem(claim.PayerShard, settlementItem{kind: itemClosed, generation: claim.Generation, sequence: claim.Sequence, value: uint32(index)})
	}
	return Credit{TokenCount: tokenCount, Index: protocol.NewKnownIndex(index)}
}

// refuseLostChain states only the index 0, because a higher mark may be that of another chain with the same ID.
func (p *counterpart) refuseLostChain(claim *op.Claim) Credit {
	if p.readMark(claim.Generation, claim.Sequence) == 0 {
		return Credit{Code: protocol.CodeChainLost, Index: protocol.NewKnownIndex(0)}
	}
	return Credit{Code: protocol.CodeChainLost}
}

// readMark returns the high-water mark of a chain from the counterpart, or closedMark if it is closed or sealed.
func (p *counterpart) readMark(generation uint16, sequence uint64) uint16 {
	index := slices.IndexFunc(p.received, func(received receivedChains) bool { return received.generation == generation })
	switch {
	case index < 0:
		return 0
	case sequence < p.received[index].sealed:
		return closedMark
	}
	return p.received[index].marks.readChain(sequence)
}

// refuseClosedChain answers a claim on a chain of received that is closed but not sealed.
func (s *Shard) refuseClosedChain(received *receivedChains, claim *op.Claim) Credit {
	index := received.marks.readClosedIndex(claim.Sequence)
	if !index.IsKnown && s.version >= op.Version4 && received.isClosedByItsWindow(claim.Sequence) {
		return Credit{Code: protocol.CodeExpired}
	}
	// A restore closes chains too, and the chain that was closed before one may be another with the same ID.
	if s.precedesLastRestore(claim.Generation) && s.survivors.findRow(claim.PayerShard, claim.Generation, claim.Sequence) == nil {
		return Credit{Code: protocol.CodeAlreadyFinal}
	}
	return Credit{Code: protocol.CodeAlreadyFinal, Index: index, WasFinalized: true}
}

func (s *state) precedesLastRestore(generation uint16) bool {
	return len(s.restores) > 0 && generation < s.restores[len(s.restores)-1].generation
}

// WouldAdvance reports whether redemption, as of now, closes a chain that is open on
// this shard, or raises its high-water mark. It changes nothing.
func (s *Shard) WouldAdvance(redemption *payword.Redemption) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chain := redemption.Terms.Chain
	if chain.PayerShard >= s.shardCount || s.counterparts[chain.PayerShard].isLost(chain.Generation, chain.Sequence) {
		return false
	}
	mark := s.counterparts[chain.PayerShard].readMark(chain.Generation, chain.Sequence)
	isOpen := mark != closedMark && !s.survivors.excludesChain(chain.PayerShard, chain.Generation, chain.Sequence)
	return isOpen && (redemption.Final || redemption.Index > mark)
}
