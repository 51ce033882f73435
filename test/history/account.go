package history

import (
	"fmt"
	"maps"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// amounts holds micro-credits by payword.Class. Debt counts as negative cash,
// which is exact because no account has both an allowance and chargebacks.
type amounts [payword.Cash + 1]int64

func measureFunds(balance protocol.Balance) amounts {
	return amounts{payword.Allowance: balance.Allowance, payword.Promo: balance.Promo, payword.Cash: balance.Cash - balance.Debt}
}

func (a amounts) sum() int64 { return a[payword.Allowance] + a[payword.Promo] + a[payword.Cash] }

// settlement is the sum of what has left the escrow of an account.
type settlement struct {
	refunded amounts
	// consumed is the price of the tokens that payees redeemed.
	consumed int64
}

func (s settlement) String() string {
	return fmt.Sprintf("{consumed %d; refunded allowance %d, promo %d, cash %d}",
		s.consumed, s.refunded[payword.Allowance], s.refunded[payword.Promo], s.refunded[payword.Cash])
}

// isWithin reports whether no part of s exceeds that of limit.
func (s settlement) isWithin(limit settlement) bool {
	for class := range s.refunded {
		if s.refunded[class] > limit.refunded[class] {
			return false
		}
	}
	return s.consumed <= limit.consumed
}

// accountTotals is the comparable part of accountState.
type accountTotals struct {
	// funds is the available balance without any refunds.
	funds amounts
	// opened is the value of all chains that the account has opened.
	opened int64
	earned int64
	// invoiced is the part of earned that invoices have taken.
	invoiced int64
	// maxPending bounds the cash that chargebacks still await from escrow. funds is already without it.
	maxPending int64
	// settled is the last settlement that a reply revealed, or a lower bound while cash is pending. Settlement is
	// asynchronous, so it may advance between any two steps, but never reverts.
	settled settlement
}

// accountState is the sequential specification of an account. Its maps are
// copied on write, and hold only entries that later steps still need.
type accountState struct {
	accountTotals
	// applied counts the steps so far of each open, spend, deposit and chargeback, by ID.
	applied map[int]int
	// chains holds the chains of which the account is the payee.
	chains map[payword.ChainID]chainEntry
}

type chainEntry struct {
	chainState
	stepCount int
}

func (s accountState) equals(other accountState) bool {
	return s.accountTotals == other.accountTotals && maps.Equal(s.applied, other.applied) && maps.Equal(s.chains, other.chains)
}

// copyWith returns a copy of original in which key has value, or is absent if
// no later step needs it.
func copyWith[Key comparable, Value any](original map[Key]Value, key Key, value Value, needed bool) map[Key]Value {
	modified := make(map[Key]Value, len(original)+1)
	maps.Copy(modified, original)
	if modified[key] = value; !needed {
		delete(modified, key)
	}
	return modified
}

// applyOnce gives an acknowledged operation its effect, in the first of its
// totalStepCount steps.
func (s *accountState) applyOnce(o *Operation, totalStepCount int) (violation *Violation) {
	stepCount := s.applied[o.ID] + 1
	if s.applied = copyWith(s.applied, o.ID, stepCount, stepCount < totalStepCount); stepCount > 1 {
		return nil
	}
	switch o.Kind {
	case KindSpend:
		s.funds[payword.Cash] -= o.Spend.Amount
	case KindOpen:
		for _, commitment := range o.listCommitments() {
			value := int64(commitment.Terms.Length) * int64(commitment.Terms.Price)
			s.funds[commitment.Terms.Class] -= value
			s.opened += value
		}
	default:
		violation = s.checkBilling(o)
		if s.funds[o.Deposit.Class] += o.computeChange(); o.Kind == KindChargeback {
			s.maxPending += o.Deposit.Amount // The reply may be that of the broker's own retry, and so have less.
		}
	}
	return violation
}

// applyRedemption credits the payee, in one of the totalStepCount steps of the
// chain. result is nil if it is unknown.
func (s *accountState) applyRedemption(redemption *payword.Redemption, result *protocol.RedeemResult, totalStepCount int) *Violation {
	terms := &redemption.Terms
	entry := s.chains[terms.Chain]
	chain, creditedCount, violation := entry.observe(redemption, result)
	if violation != nil {
		return violation
	}
	s.chains = copyWith(s.chains, terms.Chain, chainEntry{chain, entry.stepCount + 1}, entry.stepCount+1 < totalStepCount)
	class, credit := payword.Cash, int64(creditedCount)*int64(terms.Price-terms.Fee)
	if terms.Class == payword.Promo {
		class = payword.Promo
	}
	s.funds[class] += credit
	s.earned += credit
	return nil
}

// checkRefusedSpend reports a refusal for lack of funds while cash sufficed.
func (s *accountState) checkRefusedSpend(spend *protocol.Spend) *Violation {
	if cash := s.funds[payword.Cash] + s.settled.refunded[payword.Cash]; cash >= spend.Amount {
		return newViolation(RuleRefusal, "a spend of %d was refused with at least %d in cash", spend.Amount, cash)
	}
	return nil
}

// observeBalance derives the settlement that balance implies, and checks that it
// lies between the last one observed and limit.
func (s *accountState) observeBalance(balance protocol.Balance, limit settlement) *Violation {
	if balance.Earned != s.earned {
		return newViolation(RuleBalance, "earned is %d, expected %d", balance.Earned, s.earned)
	}
	var settled settlement
	for class, funds := range measureFunds(balance) {
		settled.refunded[class] = funds - s.funds[class]
	}
	settled.consumed = s.opened - balance.Escrow - settled.refunded.sum()
	// Pending cash looks like a refund, and lies in escrow. The last settlement and limit narrow its range.
	maxPending := max(0, min(s.maxPending, balance.Escrow, settled.refunded[payword.Cash]-s.settled.refunded[payword.Cash], limit.consumed-settled.consumed))
	minPending := min(maxPending, max(0, s.settled.consumed-settled.consumed, settled.refunded[payword.Cash]-limit.refunded[payword.Cash]))
	settled.refunded[payword.Cash] -= minPending
	settled.consumed += minPending
	if !s.settled.isWithin(settled) {
		return newViolation(RuleBalance, "%+v implies the settlement %v, expected at least %v", balance, settled, s.settled)
	}
	if !settled.isWithin(limit) {
		return newViolation(RuleSettlement, "%+v implies the settlement %v, expected at most %v", balance, settled, limit)
	}
	settled.refunded[payword.Cash] -= maxPending - minPending
	s.settled, s.maxPending = settled, maxPending
	return nil
}
