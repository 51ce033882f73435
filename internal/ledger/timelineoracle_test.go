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
	// taken is indexed like the steps.
	taken []int64
}

// evaluateHistory applies steps, without the tokens that were settled after knownCount steps.
// found has, for each top-up and lowering, the allowance that evaluateHistory returned at that time.
func evaluateHistory(steps []historyStep, found map[int]int64, knownCount int) *fullOracle {
	o := &fullOracle{oracle: oracle{isOmitted: map[int]bool{}}, gifts: map[int]int64{}, isOverdue: map[int]bool{}}
	for index, step := range steps {
		if step.settledAt > knownCount {
			step.amount = 0
		}
		var taken int64
		if level, isLevel := found[index]; isLevel {
			taken = o.applyLevel(step.billingStep, level)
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
func (o *fullOracle) applyLevel(step billingStep, found int64) (taken int64) {
	deposits, _ := o.replayHistory(step.class)
	counted := found - deposits
	if step.name == "lower" {
		taken = min(deposits, max(0, found-step.amount))
		counted = min(found, step.amount) - (deposits - taken)
	}
	var moved int64
	for index := len(o.history) - 1; index >= 0 && moved < counted; {
		if use := &o.history[index]; use.name != "use" || use.class != step.class || use.amount == 0 {
			index--
		} else if use.amount--; o.readAllowance() == deposits+moved+1 {
			moved++
		} else {
			use.amount++
			break
		}
	}
	step.amount -= counted - moved
	debt := o.debt
	o.positions, o.debt = append(o.positions, len(o.history)), 0
	o.history = append(o.history, step, billingStep{"use", step.class, moved})
	o.takeCredit(step.class, debt)
	return taken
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
