package client

import (
	"github.com/novellastream/chunkpay/protocol"
)

// A payer may submit any token, and a reply may be lost. So a refusal alone does not show that a token was never
// credited, even if this client has never sent it. The counts follow only from what the ledger states of its chain.

// findCreditedIndex returns the index up to which result, the reply to a redemption of sentIndex, shows the chain as credited.
func (c *claim) findCreditedIndex(sentIndex uint16, result *protocol.RedeemResult) protocol.OptionalIndex {
	switch {
	case result.CreditedIndex.IsKnown:
		return result.CreditedIndex
	case result.Code == CodeOK:
		return protocol.NewKnownIndex(sentIndex)
	case result.WasFinalized && (c.source == SourceWallet || c.source == SourceEarned && c.redemption.Final):
		// The process that accepts a chain's tokens finalizes it only with the highest of them.
		return protocol.NewKnownIndex(c.redemption.Index)
	}
	return protocol.OptionalIndex{}
}

// recordCreditedIndex counts the tokens of claim up to index as credited. That index is above the claim's
// own if the payer has submitted tokens that this process has not received.
func (r *redeemer) recordCreditedIndex(claim *claim, index uint16) {
	unredeemedCount, countedIndex := claim.countUnredeemed(), max(claim.redemption.Index, claim.acknowledgedIndex)
	claim.acknowledgedIndex = max(claim.acknowledgedIndex, index)
	if claim.source != SourcePayer {
		r.unredeemedTokens -= unredeemedCount - claim.countUnredeemed()
	}
	if claim.source == SourceEarned && index > countedIndex {
		r.addEarnings(claim, int(index-countedIndex))
	}
}

// dropRefusedTokens gives up the unredeemed tokens of a claim that the ledger has refused permanently with
// code. hasIndex is set if it has stated the chain's final index. The result is for Handlers.Refused, or is nil.
func (r *redeemer) dropRefusedTokens(claim *claim, code Code, hasIndex bool) *Error {
	tokenCount := claim.countUnredeemed()
	claim.acknowledgedIndex += uint16(tokenCount)
	if claim.source == SourcePayer {
		// After a restore, the payer's shard may have charged tokens that the payee's has lost.
		if hasIndex && code == CodeAlreadyFinal && !claim.isStored {
			r.env.stats.TokensPaid -= int64(tokenCount)
			r.env.stats.CreditPaid -= int64(tokenCount) * int64(claim.redemption.Terms.Price)
		}
		return nil
	}
	r.unredeemedTokens -= tokenCount
	if tokenCount == 0 {
		return nil
	}
	if hasIndex || code == protocol.CodeBadTag || code == protocol.CodeBadToken {
		credit := r.dropEarnings(claim, tokenCount, &r.lost, protocol.NewError(code))
		return protocol.Errorf(code, "%d earned tokens worth %d micro-credits are lost: %s", tokenCount, credit, code.Description())
	}
	credit := r.dropEarnings(claim, tokenCount, &r.unknown, protocol.NewError(code))
	if claim.sentEarlier && code == CodeExpired {
		// Every page that closes after its last frame leaves an expiring claim, so that is only counted.
		return nil
	}
	return protocol.Errorf(code, "%d earned tokens worth %d micro-credits are lost unless they were submitted earlier: %s",
		tokenCount, credit, code.Description())
}
