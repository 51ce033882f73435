package ledger

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// A correction from before op.Version4 can still await escrow when its deposit is charged back. It then releases
// that escrow to the chargeback, which takes the refunded part and charges the redeemed part. The steps since the
// correction have already been collected, so neither part may change what they found in the replay. A stepWithhold
// therefore takes the refund in the correction's position, and a stepReleasedCharge takes the rest in that of the
// chargeback. See journal/bugs/K296-charge-precedes-a-collected-correction.md.

// chargeReleasedEscrow gives the lot with lotNumber what deductCorrections has released of the corrections that
// were pending at the upgrade.
func (c chargebacks) chargeReleasedEscrow(t *timeline, lotNumber uint32) {
	kind := stepWithhold
	if c.version < op.Version5 {
		// Version 4 charges both parts in the correction's position.
		kind = stepCharge
	}
	charge := timelineStep{kind: stepReleasedCharge, lotNumber: lotNumber}
	for index := range slices.Backward(t.steps) {
		step := &t.steps[index]
		if !step.precedesVersion4 || step.kind != stepAdjustment {
			continue
		}
		released := step.amount - step.taken - c.lots.readRow(step.lotNumber-1).value.remaining
		if released <= 0 {
			continue
		}
		step.amount -= released
		charge.class = step.class
		charge.amount += released
		added := timelineStep{kind: kind, class: step.class, lotNumber: lotNumber, amount: released}
		t.steps = slices.Insert(t.steps, index+1, added)
	}
	if kind == stepWithhold && charge.amount > 0 {
		c.appendStep(t, charge)
	}
}

// withholdRefund applies a stepWithhold, and returns what it takes of the deposits.
func (r *timelineReplay) withholdRefund(step *timelineStep) int64 {
	amount := min(step.amount, *r.account.deposits.Of(step.class))
	if r.withheld == nil {
		r.withheld = map[uint32]int64{}
	}
	r.withheld[step.lotNumber] += amount
	return amount
}

// storeWithheld keeps what the replay has withheld in the remaining steps, which will be replayed without its own.
func (r *timelineReplay) storeWithheld(remaining []timelineStep) {
	for index := range remaining {
		if step := &remaining[index]; step.kind == stepReleasedCharge {
			step.withheld += r.withheld[step.lotNumber]
		}
	}
}

// includeReleasedCharges raises a count of first steps until it separates no stepWithhold from its charge. A chain
// that was moved between the two would have its tokens charged before the steps that follow it there.
func (t *timeline) includeReleasedCharges(count int) int {
	isWithheld := map[uint32]bool{}
	for index := range t.steps {
		switch step := &t.steps[index]; {
		case step.kind == stepWithhold && index < count:
			isWithheld[step.lotNumber] = true
		case step.kind == stepReleasedCharge && isWithheld[step.lotNumber]:
			count = max(count, index+1)
		}
	}
	return count
}
