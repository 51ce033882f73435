package ledger

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

func (s *state) listTimelineKeys() [][16]byte {
	return slices.SortedFunc(maps.Keys(s.timelines), func(a, b [16]byte) int { return bytes.Compare(a[:], b[:]) })
}

// transcodeTimelines encodes the timelines in the order of their accounts' IDs.
func (s *state) transcodeTimelines(c *codec.Codec) {
	keys := s.listTimelineKeys()
	if c.Decoding() {
		s.timelines = map[[16]byte]*timeline{}
	}
	for index := range codec.List(c, "timelines", &keys, math.MaxInt32) {
		c.Array(keys[index][:])
		if c.Decoding() {
			s.timelines[keys[index]] = new(timeline)
		}
		s.timelines[keys[index]].transcode(c)
	}
}

func transcodeNumbers(c *codec.Codec, numbers ...*int64) {
	for _, number := range numbers {
		c.Varint(number)
	}
}

func transcodeAmounts(c *codec.Codec, amounts ...*ClassAmounts) {
	for _, next := range amounts {
		transcodeNumbers(c, &next.Allowance, &next.Promo, &next.Cash)
	}
}

func (t *timeline) transcode(c *codec.Codec) {
	transcodeAmounts(c, &t.base.deposits, &t.base.earnings, &t.reserved)
	transcodeNumbers(c, &t.base.debt, &t.base.overdueUntil, &t.margin)
	c.Bool(&t.hasCharge)
	c.Bool(&t.followsCharge)
	for index := range codec.List(c, "expiring promo", &t.base.expiringPromos, math.MaxInt32) {
		promo := &t.base.expiringPromos[index]
		c.Uint32(&promo.lotNumber)
		transcodeNumbers(c, &promo.expiresAt, &promo.remaining)
	}
	for index := range codec.List(c, "pending charges", &t.pendingCharges, math.MaxInt32) {
		c.Uint32(&t.pendingCharges[index].lotNumber)
		c.Varint(&t.pendingCharges[index].amount)
	}
	for index := range codec.List(c, "steps", &t.steps, math.MaxInt32) {
		t.steps[index].transcode(c)
	}
}

func (s *timelineStep) transcode(c *codec.Codec) {
	transcodeAmounts(c, &s.earned, &s.used, &s.escrow)
	for index := range codec.List(c, "chains", &s.chains, math.MaxInt32) {
		chain := &s.chains[index]
		c.Fields(14).Uint16(&chain.PayerShard).Uint16(&chain.Generation).Uint16(&chain.PayeeShard).Uint64(&chain.Sequence).End()
	}
	c.Fields(16).Uint8((*uint8)(&s.kind)).Uint8((*uint8)(&s.class)).Uint16(&s.day).Uint32(&s.lotNumber).Uint64(&s.fingerprint).End()
	for index := range codec.List(c, "counted tokens", (*[]int64)(&s.countedTokens), math.MaxInt32) {
		c.Varint(&s.countedTokens[index])
	}
	c.Bool(&s.isRecorded)
	c.Bool(&s.precedesVersion4)
	c.Bool(&s.isDetached)
	if s.isDetached {
		c.Varint(&s.limit)
	}
	transcodeNumbers(c, &s.amount, &s.level, &s.found, &s.taken, &s.deposit.amount, &s.deposit.unusedLimit, &s.deposit.unusedMargin, &s.deposit.mayBeCorrected, &s.deposit.shortfall)
	if s.kind == stepReleasedCharge {
		c.Varint(&s.withheld)
	}
}

// checkTimelineStructure verifies that exactly the accounts with flagHasTimeline have one, and its references to lots.
func (s *state) checkTimelineStructure() error {
	count := 0
	for index := range s.accounts.rowCount {
		if row := s.accounts.readRow(index); row.value.flags&flagHasTimeline != 0 {
			count++
			if s.timelines[row.key] == nil || !s.timelines[row.key].isValid(s.lots.rowCount) {
				return fmt.Errorf("account %d has no valid timeline", index)
			}
		}
	}
	if count != len(s.timelines) {
		return fmt.Errorf("%d accounts have %d timelines", count, len(s.timelines))
	}
	return nil
}

func (t *timeline) isValid(lotCount uint32) bool {
	return len(t.steps) > 0 &&
		!slices.ContainsFunc(t.base.expiringPromos, func(promo expiringPromo) bool { return promo.lotNumber-1 >= lotCount }) &&
		!slices.ContainsFunc(t.pendingCharges, func(charge pendingCharge) bool { return charge.lotNumber-1 >= lotCount }) &&
		!slices.ContainsFunc(t.steps, func(step timelineStep) bool {
			needsLot := step.isCorrection() || step.kind == stepExpiringPromo || step.kind == stepChargeback
			return step.class > payword.Cash || step.lotNumber > lotCount || needsLot && step.lotNumber == 0
		})
}

// matchesEscrow reports whether the open chains of t add up to the escrow of account in each class.
func (t *timeline) matchesEscrow(account *account, funds *funds) bool {
	var escrow ClassAmounts
	for index := range t.steps {
		escrow.Add(t.steps[index].escrow)
	}
	return !slices.ContainsFunc(Classes[:], func(class payword.Class) bool { return *escrow.Of(class) != funds.getEscrow(account, class) })
}

// createTimelines runs at the upgrade, for each account whose debt or lots wait for escrow. The debt has the first claim on the refunds, as before.
func (b billing) createTimelines() {
	stepKinds := map[lotCause]stepKind{causeAdjustment: stepAdjustment, causeLowering: stepAdjustment, causeExpiry: stepExpiry, causeChargeback: stepCharge}
	for accountIndex := range b.accounts.rowCount {
		if account := &b.accounts.readRow(accountIndex).value; account.escrow == 0 || account.flags&(flagInDebt|flagHasLots) == 0 {
			continue
		}
		row, t := b.ensureTimeline(accountIndex)
		if debt := t.base.debt; debt > 0 {
			t.base.debt = 0
			b.appendStep(t, timelineStep{kind: stepCharge, class: payword.Cash, amount: debt, taken: debt})
		}
		for _, class := range Classes {
			for number, lotRow := range b.listLots(b.editFunds(row), class) {
				if lot := &lotRow.value; lot.isDue == 1 {
					b.appendStep(t, timelineStep{kind: stepKinds[lot.cause], class: class, lotNumber: number, amount: lot.remaining, precedesVersion4: true})
				}
			}
		}
		b.unlinkLots(&row.value, b.editFunds(row), func(lot *lot) bool { return lot.isDue == 1 })
		b.advanceTimeline(row, t, 0)
	}
}
