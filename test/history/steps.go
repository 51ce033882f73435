package history

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// step is an atomic transition of an account at some instant from start to end.
//
// An attempt with a reply is one step. The unknown attempts of an operation
// are one more, without a reply, that lasts until the definite attempt returns;
// ordered after that attempt, it changes nothing. A refused attempt is no step,
// so any effect of it makes a later reply impossible.
type step struct {
	operation  *Operation
	start, end time.Duration
	// balance is the balance in the reply, or nil.
	balance *protocol.Balance
	apply   func(*accountState) *Violation
}

// stepBuilder turns the operations of one account into steps.
type stepBuilder struct {
	*checker
	// chargebacks holds the acknowledged ones.
	chargebacks []*Operation
	findLimit   func(time.Duration) settlement
	// chainStepCounts and writeStepCounts count the steps that use each entry of
	// accountState, so that the last one can delete it.
	chainStepCounts map[payword.ChainID]int
	writeStepCounts map[int]int
	steps           []step
}

func (c *checker) buildSteps(account int) []step {
	b := &stepBuilder{
		checker: c, findLimit: c.buildSettlementLimits(account),
		chainStepCounts: map[payword.ChainID]int{}, writeStepCounts: map[int]int{},
	}
	for _, o := range c.Operations {
		if o.Account == account && o.Kind == KindChargeback && o.isAcknowledged() {
			b.chargebacks = append(b.chargebacks, o)
		}
	}
	for _, o := range c.Operations {
		if o.Account != account {
			continue
		}
		b.addUnknownSteps(o)
		for index := range o.Attempts {
			if attempt := &o.Attempts[index]; !attempt.Code.Retryable() {
				b.addReplyStep(o, attempt)
			}
		}
	}
	return b.steps
}

// isAppliedOnce reports whether o is an acknowledged write other than a redemption.
func (o *Operation) isAppliedOnce() bool {
	return o.changesBalance() && o.Kind != KindRedeem && o.isAcknowledged()
}

type transition = func(*accountState) *Violation

func (b *stepBuilder) buildWrite(o *Operation) transition {
	b.writeStepCounts[o.ID]++
	return func(s *accountState) *Violation {
		return s.applyOnce(o, b.writeStepCounts[o.ID])
	}
}

func (b *stepBuilder) buildRedemption(redemption *payword.Redemption, result *protocol.RedeemResult) transition {
	b.chainStepCounts[redemption.Terms.Chain]++
	return func(s *accountState) *Violation {
		return s.applyRedemption(redemption, result, b.chainStepCounts[redemption.Terms.Chain])
	}
}

// mayFollowHiddenCopy reports whether a gateway's first copy of attempt may have taken effect before the reply's
// count and balance. A gateway of 0.5.0 marks no repeat, but hides no credit of a redemption either.
func (o *Operation) mayFollowHiddenCopy(attempt *Attempt) bool {
	return attempt.IsRepeated || o.isAppliedOnce() && strings.HasSuffix(attempt.Endpoint, "/http")
}

func (b *stepBuilder) addUnknownSteps(o *Operation) {
	unknown, definite := o.findUnknownAttempt(), o.findDefiniteAttempt()
	if unknown == nil && definite != nil && o.mayFollowHiddenCopy(definite) {
		unknown = definite
	}
	if unknown == nil || definite == nil || o.Invalid != "" {
		return
	}
	if o.isAppliedOnce() {
		b.steps = append(b.steps, step{o, unknown.Call, definite.Return, nil, b.buildWrite(o)})
	}
	for index, result := range definite.Redeemed {
		// A step that provably changes nothing would only enlarge the search.
		redemption := &o.Redeem.Redemptions[index]
		retryHadEffect := result.Code == protocol.CodeOK && (result.CreditedCount > 0 || redemption.Final)
		if !retryHadEffect && b.chains[redemption.Terms.Chain].mayChange(redemption, unknown.Call) {
			b.steps = append(b.steps, step{o, unknown.Call, definite.Return, nil, b.buildRedemption(redemption, nil)})
		}
	}
}

func (b *stepBuilder) addReplyStep(o *Operation, attempt *Attempt) {
	var transitions []transition
	switch {
	case o.Invalid != "":
	case o.isAppliedOnce():
		transitions = append(transitions, b.buildWrite(o))
	case o.Kind == KindSpend && attempt == &o.Attempts[0] && attempt.Code == protocol.CodeInsufficientFunds:
		transitions = append(transitions, func(s *accountState) *Violation { return s.checkRefusedSpend(o.Spend) })
	case o.Kind == KindRedeem:
		for index := range attempt.Redeemed {
			transitions = append(transitions, b.buildRedemption(&o.Redeem.Redemptions[index], &attempt.Redeemed[index]))
		}
	}
	if attempt.Balance != nil {
		limit, pendingLimit := b.findLimit(attempt.Return), b.findPendingLimit(attempt)
		transitions = append(transitions, func(s *accountState) *Violation {
			s.maxPending = min(s.maxPending, pendingLimit)
			return s.observeBalance(*attempt.Balance, limit)
		})
	}
	if len(transitions) == 0 {
		return
	}
	b.steps = append(b.steps, step{o, attempt.Call, attempt.Return, attempt.Balance, func(s *accountState) *Violation {
		for _, apply := range transitions {
			if violation := apply(s); violation != nil {
				return violation
			}
		}
		return nil
	}})
}

// findPendingLimit returns the most cash that chargebacks can await during attempt. That amount only falls after a reply.
func (b *stepBuilder) findPendingLimit(attempt *Attempt) (limit int64) {
	for _, o := range b.chargebacks {
		switch reply := o.findDefiniteAttempt(); {
		case o.Attempts[0].Call > attempt.Return:
		case reply.Return < attempt.Call:
			limit += reply.Pending
		default:
			limit += o.Deposit.Amount
		}
	}
	return limit
}

// buildSettlementLimits returns a function for the most that can have left the
// escrow of payer at a time: the parts of the chains that may have closed.
func (c *checker) buildSettlementLimits(payer int) func(time.Duration) settlement {
	chains := slices.DeleteFunc(slices.Collect(maps.Values(c.chains)), func(chain *chainFacts) bool { return chain.open.Account != payer })
	slices.SortFunc(chains, func(a, b *chainFacts) int { return cmp.Compare(a.closeTime, b.closeTime) })
	limits := make([]settlement, len(chains)+1)
	for index, chain := range chains {
		limit, price := limits[index], int64(chain.terms.Price)
		limit.refunded[chain.terms.Class] += (int64(chain.terms.Length) - int64(chain.minMark)) * price
		limit.consumed += int64(chain.maxMark) * price
		limits[index+1] = limit
	}
	return func(now time.Duration) settlement {
		return limits[sort.Search(len(chains), func(index int) bool { return chains[index].closeTime > now })]
	}
}
