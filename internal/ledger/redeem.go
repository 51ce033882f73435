package ledger

import (
	"math"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (s *Shard) redeemClaims(op *operation, result *Result, results *Results) protocol.Code {
	if op.itemCount > protocol.MaxRedemptionsPerRedeem {
		return protocol.CodeTooLarge
	}
	_, row := s.ensureAccount(&op.account)
	result.Credits = extendArena(&results.credits, op.itemCount)
	for index := range result.Credits {
		result.Credits[index] = s.redeemClaim(row, &s.entry.items.claims[op.itemOffset+index])
	}
	result.Balance = s.readBalance(&row.value)
	return protocol.CodeOK
}

// redeemClaim raises the high-water mark of one chain and credits the
// difference. The mark never falls and a closed chain never reopens, so each
// token is credited at most once.
func (s *Shard) redeemClaim(payee *accountRow, claim *tokenClaim) Credit {
	if claim.payerShard >= s.shardCount || claim.index > payword.MaxChainLength || !claim.class.Valid() ||
		claim.price > MaxPrice || claim.fee > claim.price {
		return Credit{Code: protocol.CodeInvalidArgument}
	}
	peer := &s.peers[claim.payerShard]
	if peer.isLost(claim.generation, claim.sequence) || !s.matchesIncarnation(claim.generation, claim.sequence) {
		return Credit{Code: protocol.CodeChainLost}
	}
	received := peer.ensureReceived(claim.generation)
	if claim.sequence < received.sealed {
		return Credit{Code: protocol.CodeExpired}
	}
	mark, block := received.marks.editChain(&s.versions, claim.sequence)
	if mark == nil {
		return Credit{Code: protocol.CodeAlreadyFinal}
	}
	tokenCount := max(claim.index, *mark) - *mark
	value, fee := int64(tokenCount)*int64(claim.price), int64(tokenCount)*int64(claim.fee)
	if value > math.MaxInt64/int64(s.shardCount)-s.totals.Redeemed.Sum() {
		return Credit{Code: protocol.CodeOverflow}
	}
	*mark += tokenCount
	if tokenCount > 0 {
		class := claim.class.Earned()
		payee.value.earned += value - fee
		*s.totals.Redeemed.Of(claim.class) += value
		*s.totals.Earned.Of(class) += value - fee
		s.totals.Fees += fee
		peer.flows.Redeemed += value
		peer.flows.RedeemedTokens += int64(tokenCount)
		if s.observer != nil {
			s.emitEvent(Event{
				Kind: EventEarned, Account: payee.key, Class: claim.class, Amount: value - fee, Fee: fee, price: claim.price,
				Chain: payword.ChainID{PayerShard: claim.payerShard, Generation: claim.generation, PayeeShard: s.id, Sequence: claim.sequence},
			})
		}
		s.addCredit(payee, class, value-fee)
	}
	if claim.final {
		item := settlementItem{kind: itemClosed, generation: claim.generation, sequence: claim.sequence, value: uint32(*mark)}
		received.marks.closeChain(mark, block)
		s.sendItem(claim.payerShard, item)
	}
	return Credit{TokenCount: tokenCount}
}
