package ledger

import (
	"slices"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// historyStep is a billingStep, or an earn, invoice, gift, date or expire. The amount of the last two is the index of the gift's step.
type historyStep struct {
	billingStep
	// settledAt is the number of steps before the settlement of a use by tokens. It is 0 for a spend.
	settledAt int
}

// fullOracle is the rule of docs/finance.md for a whole history: the tokens of each chain are one use at its open.
// It adds promo, earnings and the levels that count escrow to oracle, and knows nothing of escrow or of what is pending.
type fullOracle struct {
	oracle
	promoDeposits, promoEarnings int64
	// gifts has the remainder of each gift by the index of its step. Gifts expire in that order.
	gifts     map[int]int64
	isOverdue map[int]bool
	// tokens has the uses by chains of allowance, by their position in the history.
	tokens map[int][]historyStep
	// taken is indexed like the steps.
	taken []int64
}

// evaluateHistory applies steps, without the tokens that were settled after knownCount steps.
// found has, for each top-up and lowering, the allowance that evaluateHistory returned at that time.
func evaluateHistory(steps []historyStep, found map[int]int64, knownCount int) *fullOracle {
	o := &fullOracle{oracle: oracle{isOmitted: map[int]bool{}}, gifts: map[int]int64{}, isOverdue: map[int]bool{}, tokens: map[int][]historyStep{}}
	for index, step := range steps {
		if step.settledAt > knownCount {
			step.amount = 0
		}
		if step.settledAt > 0 && step.class == payword.Allowance {
			o.tokens[len(o.history)] = append(o.tokens[len(o.history)], step)
		}
		var taken int64
		if level, isLevel := found[index]; isLevel {
			taken = o.applyLevel(index, step.billingStep, level)
		} else if step.class == payword.Promo {
			o.positions, taken = append(o.positions, 0), o.applyPromo(index, step.billingStep)
		} else {
			taken = o.applyPaid(step.billingStep)
		}
		o.taken = append(o.taken, taken)
	}
	return o
}

func (o *fullOracle) applyPaid(step billingStep) (taken int64) {
	deposits, _ := o.replayHistory(step.class)
	switch {
	case step.name == "earn":
		debt := o.debt
		o.positions, o.earnings, o.debt = append(o.positions, 0), o.earnings+step.amount, 0
		o.takeCredit(step.class, debt)
	case step.name == "invoice":
		o.positions, o.earnings = append(o.positions, 0), o.earnings-step.amount
	case step.name == "adjust" && step.amount < 0:
		step.amount = max(step.amount, -deposits)
		o.applyStep(step)
		return -step.amount
	default:
		return o.applyStep(step)
	}
	return 0
}

// applyLevel applies a top-up or a lowering whose amount was computed from found. The use that it counted as allowance follows it.
func (o *fullOracle) applyLevel(stepIndex int, step billingStep, found int64) (taken int64) {
	deposits, _ := o.replayHistory(step.class)
	counted := found - deposits
	if step.name == "lower" {
		taken = min(deposits, max(0, found-step.amount))
		counted = min(found, step.amount) - (deposits - taken)
	}
	// Only what deposits have covered can follow the level. Chargebacks have charged the rest.
	for index := range o.history {
		if earlier := &o.history[index]; counted > 0 && earlier.class == step.class && (earlier.name == "use" || earlier.name == "adjust" && earlier.amount < 0) {
			before := oracle{history: o.history[:index], isOmitted: o.isOmitted}
			if covered, _ := before.replayHistory(step.class); earlier.name == "use" {
				earlier.amount = min(earlier.amount, covered)
			} else {
				earlier.amount = max(earlier.amount, -covered)
			}
		}
	}
	moved := o.removeUse(counted, func(start, end int) (sum int64) {
		if slices.ContainsFunc(o.history[end:], func(later billingStep) bool {
			return later.class == step.class && (later.name == "deposit" || later.name == "lower")
		}) {
			return 0
		}
		for position, uses := range o.tokens {
			for _, use := range uses {
				if start <= position && position <= end && use.settledAt > stepIndex {
					sum += use.amount
				}
			}
		}
		return sum
	})
	moved += o.removeUse(counted-moved, func(int, int) int64 { return counted })
	step.amount -= counted - moved
	debt := o.debt
	o.positions, o.debt = append(o.positions, len(o.history)), 0
	o.history = append(o.history, step, billingStep{"use", step.class, moved})
	o.takeCredit(step.class, debt)
	return taken
}

// removeUse returns up to amount of use to the allowance, latest first, back to the last top-up. computeLimit
// limits that for the uses between two operations, which are at the given positions. Those after a level include all earlier ones.
func (o *fullOracle) removeUse(amount int64, computeLimit func(start, end int) int64) (removed int64) {
	for end := len(o.history); end >= 0 && removed < amount; {
		start := end
		for start > 0 && (o.history[start-1].name == "use" || o.history[start-1].class != payword.Allowance) {
			start--
		}
		followsLevel, limit := start > 0 && o.history[start-1].name != "adjust", computeLimit(start, end)
		if followsLevel {
			limit = computeLimit(0, end)
		}
		history, allowance, groupSum := slices.Clone(o.history), o.readAllowance(), int64(0)
		for index := start; index < end; index++ {
			if use := &o.history[index]; use.class == payword.Allowance {
				part := min(use.amount, min(limit, amount-removed)-groupSum)
				use.amount, groupSum = use.amount-part, groupSum+part
			}
		}
		if o.readAllowance() == allowance+groupSum {
			removed += groupSum
		} else {
			o.history = history
		}
		if followsLevel && o.history[start-1].name == "deposit" && !o.isOmitted[start-1] {
			break
		}
		end = start - 1
	}
	return removed
}

func (o *fullOracle) readAllowance() int64 {
	allowance, _ := o.replayHistory(payword.Allowance)
	return allowance
}

func (o *fullOracle) applyPromo(index int, step billingStep) (taken int64) {
	take := func(counter *int64) {
		part := min(*counter, max(step.amount, -step.amount)-taken)
		*counter, taken = *counter-part, taken+part
	}
	switch {
	case step.name == "gift":
		o.gifts[index] = step.amount
	case step.name == "date":
		o.isOverdue[int(step.amount)] = true
	case step.name == "expire":
		taken, o.gifts[int(step.amount)] = o.gifts[int(step.amount)], 0
	case step.name == "earn":
		o.promoEarnings += step.amount
	case step.name == "use" || step.amount < 0:
		for giftIndex := range index {
			if remainder := o.gifts[giftIndex]; remainder > 0 && (step.name != "use" || !o.isOverdue[giftIndex]) {
				take(&remainder)
				o.gifts[giftIndex] = remainder
			}
		}
		if take(&o.promoDeposits); step.name == "use" {
			take(&o.promoEarnings)
		}
	default:
		o.promoDeposits += step.amount
	}
	return taken
}

func (o *fullOracle) computeFullBalance() protocol.Balance {
	balance := o.computeBalance()
	balance.Promo = o.promoDeposits + o.promoEarnings
	for _, remainder := range o.gifts {
		balance.Promo += remainder
	}
	return balance
}

// listOpenGifts returns the indexes of the gifts in steps that no step with name refers to.
func listOpenGifts(steps []historyStep, name string) (indexes []int) {
	for index, step := range steps {
		if step.name == "gift" && !slices.Contains(steps, historyStep{billingStep: billingStep{name, payword.Promo, int64(index)}}) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
