package client

import (
	"time"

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

// forgetRolledBackEarnings resets each explainedEarnings above earned, the Balance.Earned of a reply. A restore
// or an override has then taken back some of that credit, which would hide as much later credit.
func (r *redeemer) forgetRolledBackEarnings(claims []*claim, earned int64, now time.Time) {
	for _, claim := range claims {
		if claim.explainedEarnings > earned {
			claim.explainedEarnings = 0
			r.wallet.markChanged(now)
		}
	}
}

// dependsOnGeneration reports whether recordLoss could call tokens lost after code only because of explainedEarnings.
func (c *claim) dependsOnGeneration(code Code) bool {
	isClosedByOther := code == CodeAlreadyFinal && c.source == SourceEarned && !c.redemption.Final
	return c.explainedEarnings > 0 && c.source != SourcePayer && (code == CodeExpired || code == protocol.CodeChainLost || isClosedByOther)
}

func needsGeneration(claims []*claim, results []protocol.RedeemResult) bool {
	for index, claim := range claims {
		if claim.dependsOnGeneration(results[index].Code) {
			return true
		}
	}
	return false
}

// checkGeneration reads the generation of the account's shard, which only a new session shows, and then calls
// complete. If it has changed, a restore or an override may have taken back explainedEarnings without a reply showing that.
func (r *redeemer) checkGeneration(claims []*claim, results []protocol.RedeemResult, timing Timing, complete func(Timing, *Error)) {
	reply := new(protocol.SessionStarted)
	pending := r.env.requests.startRequest(timing.DoneAt, &protocol.StartSession{}, reply, func(check Timing, refusal *Error) {
		for index, claim := range claims {
			switch code := results[index].Code; {
			case !claim.dependsOnGeneration(code) || refusal == nil && reply.Session.Generation == claim.generation:
			case code == protocol.CodeChainLost:
				// A lost chain keeps only credit from before the restore, and if that has survived, so has all earlier credit.
				claim.explainedEarnings = min(claim.explainedEarnings, claim.initialEarnings)
			default:
				claim.explainedEarnings = 0
			}
		}
		timing.DoneAt = check.DoneAt
		complete(timing, nil)
	})
	for _, claim := range claims {
		claim.request = pending
	}
}

// countPossiblyCredited returns how many of the unredeemed tokens may be part of earned, a Balance.Earned.
func (c *claim) countPossiblyCredited(earned int64) int {
	if c.explainedEarnings > earned {
		return c.countCoveredTokens(earned, 0)
	}
	return c.countCoveredTokens(earned, c.explainedEarnings)
}

// countCoveredTokens returns how many of the unredeemed tokens the excess of earned over explained pays for.
func (c *claim) countCoveredTokens(earned, explained int64) int {
	tokenValue := c.computeEarning(1)
	if earned == unknownEarnings || tokenValue <= 0 {
		return c.countUnredeemed()
	}
	return int(min(max(earned-explained, 0)/tokenValue, int64(c.countUnredeemed())))
}

// recordLoss accounts for the unredeemed tokens of a claim that the ledger refused with code, after
// which Balance.Earned was at most earned. It returns the refusal for Handlers.Refused, or nil.
func (r *redeemer) recordLoss(claim *claim, code Code, earned int64) *Error {
	tokenCount, unknownCount := claim.countUnredeemed(), 0
	switch {
	case claim.source == SourcePayer:
		return nil
	case code == CodeAlreadyFinal && (claim.redemption.Final || claim.source == SourceWallet):
		// The process that accepted the tokens finalizes no chain below them. But a restore closes a chain whose
		// final redemption it has lost, and it may also have taken back other credit, which hides theirs.
		coveredCount := claim.countCoveredTokens(earned, claim.explainedEarnings)
		tokenCount, unknownCount = tokenCount-coveredCount, claim.countCoveredTokens(earned, 0)-coveredCount
	case code == CodeExpired || code == CodeAlreadyFinal:
		unknownCount = claim.countPossiblyCredited(earned)
	case code == protocol.CodeChainLost && earned != unknownEarnings:
		// A payee keeps what it was credited from a chain that only the payer's shard has lost.
		unknownCount = claim.countPossiblyCredited(earned)
	}
	lostCount := tokenCount - unknownCount
	lostCredit := r.dropEarnings(claim, lostCount, &r.lost, protocol.NewError(code))
	unknownCredit := r.dropEarnings(claim, unknownCount, &r.unknown, protocol.NewError(code))
	switch {
	case lostCount > 0:
		return protocol.Errorf(code, "%d earned tokens worth %d micro-credits are lost: %s", lostCount, lostCredit, code.Description())
	case unknownCount == 0 || claim.sentEarlier && code == CodeExpired:
		// Every page that closes after its last frame leaves an expiring claim, so that is only counted.
		return nil
	}
	return protocol.Errorf(code, "%d earned tokens worth %d micro-credits are lost unless they were submitted earlier: %s", unknownCount, unknownCredit, code.Description())
}
