package client

import (
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// The ledger keeps no record of a sealed chain, and a payer may submit any token. So the refusal of
// a token does not show that it was never credited, even if this client has never sent it. Balance.Earned,
// the sum of all that the account was ever credited, does: a claim's tokens can have been credited
// only by as much as that sum has grown beyond claim.explainedEarnings.

// unknownEarnings stands for the Balance.Earned of a reply without a balance.
const unknownEarnings = -1

// recordCredit adds what the ledger has credited for redeemed to the explainedEarnings of claims. Those
// were held when the request started, so their explainedEarnings cannot include it yet.
func recordCredit(claims []*claim, redeemed *claim, result protocol.RedeemResult) {
	for _, other := range claims {
		// Another claim on the chain, or one whose anchor stays, still holds the credited tokens.
		holdsTokens := other.redemption.Terms.Chain == redeemed.redemption.Terms.Chain && (other != redeemed || result.ReceiptTag == payword.Tag{})
		if other.source != SourcePayer && !holdsTokens {
			other.explainedEarnings += redeemed.computeEarning(int(result.CreditedCount))
		}
	}
}

// countPossiblyCredited returns how many of the unredeemed tokens may be part of earned, a Balance.Earned.
func (c *claim) countPossiblyCredited(earned int64) int {
	unexplained, tokenValue := earned-c.explainedEarnings, c.computeEarning(1)
	if unexplained < 0 || tokenValue <= 0 {
		return c.countUnredeemed()
	}
	return int(min(unexplained/tokenValue, int64(c.countUnredeemed())))
}

// recordLoss accounts for the unredeemed tokens of a claim that the ledger refused with code, after
// which Balance.Earned was at most earned. It returns the refusal for Handlers.Refused, or nil.
func (r *redeemer) recordLoss(claim *claim, code Code, earned int64) *Error {
	tokenCount, unknownCount := claim.countUnredeemed(), 0
	// The process that wrote a wallet finalizes no chain below a token that it stored.
	if tokenCount == 0 || claim.source == SourcePayer || claim.source == SourceWallet && code == CodeAlreadyFinal {
		return nil
	}
	if code == CodeExpired || code == CodeAlreadyFinal {
		unknownCount = claim.countPossiblyCredited(earned)
	}
	lostCount := tokenCount - unknownCount
	lostCredit := r.dropEarnings(claim, lostCount, &r.lost, protocol.NewError(code))
	unknownCredit := r.dropEarnings(claim, unknownCount, &r.unknown, protocol.NewError(code))
	switch {
	case lostCount > 0:
		return protocol.Errorf(code, "%d earned tokens worth %d micro-credits are lost: %s", lostCount, lostCredit, code.Description())
	case claim.sentEarlier:
		// Every page that closes after its last frame leaves such a claim, so it is only counted.
		return nil
	}
	return protocol.Errorf(code, "%d earned tokens worth %d micro-credits are lost unless they were submitted earlier: %s", unknownCount, unknownCredit, code.Description())
}
