package ledger

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// From op.Version4, the tokens of a chain count as used when the chain was opened. Their number is known
// only at its settlement, so a billing operation that finds open chains starts a timeline of the account.
// It is replayed with and without those tokens, the ledger takes what is owed in both cases, and the
// timeline ends when the chains have settled. See journal/decisions/tokens-count-at-the-open.md.

// maxTimelineLength bounds the steps of a timeline other than stepBoundary, and so the time of a replay.
const maxTimelineLength = 256

// maxReplayedRecordCount bounds the billingRecords that the chargebacks of a timeline replay in all.
const maxReplayedRecordCount = 2048

// timeline is the part of an account's history whose outcome depends on open chains. While the account has
// flagHasTimeline, the deposits in its funds and the remainders of its expiring lots are out of date.
type timeline struct {
	// version is that of versions.current at the allocation. It is not part of the state.
	version uint64
	base    replayedAccount
	// Invariant: the last step, and no other, is a stepNone.
	steps []timelineStep
	// arrears has the final amounts of chargebacks that are still in escrow, oldest first.
	arrears []arrear
	// reserved is available credit that a correction takes unless open chains make an earlier chargeback take it first.
	reserved ClassAmounts
	// margin is the most that the chargebacks can take beyond their amounts if all open chains are redeemed in full.
	margin int64
	// hasCharge is set while a chargeback or a debt can take new credit, and followsCharge if that may be one before the first step.
	hasCharge, followsCharge bool
}

type arrear struct {
	lotNumber uint32
	amount    int64
}

type stepKind uint8

// The numbers are part of the snapshot format.
const (
	// stepNone ends the timeline, and stepBoundary only keeps the order of two segments.
	stepNone stepKind = iota
	stepBoundary
	// stepDeposit, stepTopUp and stepGift add amount. A gift expires at the Unix time level.
	stepDeposit
	stepTopUp
	stepGift
	// stepAdjustment, stepLowering and stepExpiry take up to amount of the deposits.
	stepAdjustment
	stepLowering
	stepExpiry
	// stepChargeback removes a deposit from the billingHistory. stepCharge takes amount, as debt if necessary.
	stepChargeback
	stepCharge
	// stepOverdue makes later use spare the gifts that expire up to the Unix time level.
	stepOverdue
	// stepWithhold takes up to amount of the deposits for a later stepReleasedCharge with the same lot. That is a
	// stepCharge whose amount includes what was withheld. Both exist from op.Version5.
	stepWithhold
	stepReleasedCharge
)

// timelineStep is an operation, with the payments since the previous one.
type timelineStep struct {
	segment
	kind  stepKind
	class payword.Class
	// day counts from the Unix epoch.
	day uint16
	// isRecorded is set if the billingHistory of class lists the operation or, for a chargeback, has listed its deposit.
	isRecorded bool
	// precedesVersion4 marks what was pending at the upgrade.
	precedesVersion4 bool
	// lotNumber is the index plus 1 of the operation's lot, or 0.
	lotNumber   uint32
	fingerprint uint64
	amount      int64
	// level is that of a top-up or a lowering, and found the allowance with escrow that it was compared with.
	// The refund of a restore of release 0.5 is a stepDeposit that first repays the debt, and raises the earnings to level.
	level, found int64
	// isDetached is set if detachFirstSteps has moved chains that preceded the step, or a restore has refunded one. limit
	// is then the most that a chargeback has announced, or the escrow that an adjustment has left to those chains.
	isDetached bool
	limit      int64
	// countedTokens has the tokens of the settled chains that a top-up or a lowering found open, or those
	// that a stepDeposit refunds for a restore. It is replaced, never modified.
	countedTokens tokenPositions
	// taken is what the ledger has collected for this step.
	taken   int64
	deposit unrecordedDeposit
	// withheld is the part of a stepReleasedCharge that steps have taken which are no longer in the timeline.
	withheld int64
}

// tokenPositions sums tokens of allowance by the number of billingRecords that have followed their use.
type tokenPositions []int64

func (p tokenPositions) addTokens(other tokenPositions) tokenPositions {
	sum := make(tokenPositions, max(len(p), len(other)))
	copy(sum, p)
	for index, amount := range other {
		sum[index] += amount
	}
	return sum
}

// passStep returns the positions after step. A top-up or a lowering moves the tokens behind its record.
func (p tokenPositions) passStep(step *timelineStep) tokenPositions {
	switch {
	case len(p) == 0 || !step.isRecorded || step.class != payword.Allowance || step.isCharge():
		return p
	case !step.isLevel():
		return slices.Concat(tokenPositions{0}, p)
	}
	var sum int64
	for _, amount := range p {
		sum += amount
	}
	return tokenPositions{sum}
}

// segment sums payments whose order changes nothing.
type segment struct {
	// earned is net of invoice payments. used has the spends, and the tokens of the settled chains that were opened in the segment.
	earned, used ClassAmounts
	// escrow is the value of the segment's open chains. The first segment does not list them in chains.
	escrow ClassAmounts
	chains []payword.ChainID
}

func (t *timeline) getLastSegment() *segment { return &t.steps[len(t.steps)-1].segment }

// editTimeline returns the timeline of an account that has flagHasTimeline, for writing.
func (s *Shard) editTimeline(row *accountRow) *timeline {
	t := s.timelines[row.key]
	if s.versions.isShared(t.version) {
		t = new(*t)
		t.version, t.base, t.steps, t.arrears = s.versions.current, t.base.clone(), slices.Clone(t.steps), slices.Clone(t.arrears)
		for index := range t.steps {
			t.steps[index].chains = slices.Clone(t.steps[index].chains)
		}
		s.timelines[row.key] = t
	}
	return t
}

// ensureTimeline must be called before the operation changes the account's balance or lots. A call of advanceTimeline must follow.
func (s *Shard) ensureTimeline(accountIndex uint32) (*accountRow, *timeline) {
	funds, row := s.ensureFunds(accountIndex), s.accounts.editRow(&s.versions, accountIndex)
	account := &row.value
	if account.flags&flagHasTimeline != 0 {
		return row, s.editTimeline(row)
	}
	t := &timeline{version: s.versions.current, base: replayedAccount{debt: s.readDebt(account)}, steps: make([]timelineStep, 1, 2)}
	t.hasCharge = t.base.debt > 0
	for _, class := range Classes {
		deposits := funds.getDeposits(account, class)
		*t.base.deposits.Of(class), *t.base.earnings.Of(class) = deposits, funds.getHoldings(account, class)-deposits
		*t.steps[0].escrow.Of(class) = funds.getEscrow(account, class)
	}
	for number, lotRow := range s.listLots(funds, payword.Promo) {
		if lot := &lotRow.value; lot.cause == causeExpiry {
			t.base.gifts = append(t.base.gifts, gift{lotNumber: number, expiresAt: lot.expiresAt, remaining: lot.remaining})
		}
	}
	if s.timelines == nil {
		s.timelines = map[[16]byte]*timeline{}
	}
	s.timelines[row.key], account.flags = t, account.flags|flagHasTimeline
	return row, t
}

// appendStep ends the last segment with step.
func (s *Shard) appendStep(t *timeline, step timelineStep) {
	step.segment, step.day = *t.getLastSegment(), s.computeDay()
	t.steps = append(t.steps[:len(t.steps)-1], step, timelineStep{})
	t.hasCharge = t.hasCharge || step.isCharge()
}

// recordOpenedChain adds a chain of an account that has flagHasTimeline.
func (s *Shard) recordOpenedChain(row *accountRow, chain payword.ChainID, record *escrowRecord) {
	t := s.editTimeline(row)
	last := t.getLastSegment()
	if *last.escrow.Of(record.class) += record.value(); len(t.steps) > 1 {
		last.chains = append(last.chains, chain)
	}
}

// recordSettledChain books consumed in the segment that opened chain. The refund must be available.
func (s *Shard) recordSettledChain(row *accountRow, chain payword.ChainID, record *escrowRecord, consumed int64) {
	t := s.editTimeline(row)
	index := len(t.steps) - 1
	for ; index > 0; index-- {
		if chains := &t.steps[index].chains; slices.Contains(*chains, chain) {
			*chains = slices.DeleteFunc(*chains, func(other payword.ChainID) bool { return other == chain })
			break
		}
	}
	*t.steps[index].escrow.Of(record.class) -= record.value()
	*t.steps[index].used.Of(record.class) += consumed
	if record.class == payword.Allowance && consumed > 0 {
		tokens := tokenPositions{consumed}
		for later := index; later < len(t.steps); later++ {
			step := &t.steps[later]
			if step.isLevel() && step.isRecorded {
				step.countedTokens = step.countedTokens.addTokens(tokens)
			}
			tokens = tokens.passStep(step)
		}
	}
	// No step depends on the last segment.
	if index < len(t.steps)-1 || t.hasCharge {
		s.advanceTimeline(row, t, 0)
	}
}

// addEarnings credits amount, which is not a deposit. A call of collectEarnings must follow.
func (s *Shard) addEarnings(row *accountRow, class payword.Class, amount int64) {
	if s.addCredit(row, class, amount); row.value.flags&flagHasTimeline == 0 {
		return
	}
	t := s.editTimeline(row)
	if t.hasCharge && class == payword.Cash {
		s.separateLaterEarnings(t)
	}
	*t.getLastSegment().earned.Of(class) += amount
}

// collectEarnings takes what the account's timeline is owed of its new earnings.
func (s *Shard) collectEarnings(row *accountRow) {
	if row.value.flags&flagHasTimeline != 0 && s.timelines[row.key].hasCharge {
		s.advanceTimeline(row, s.editTimeline(row), 0)
	}
}

// readReserved returns the available credit that the account cannot use.
func (s *Shard) readReserved(row *accountRow) ClassAmounts {
	if row.value.flags&flagHasTimeline == 0 {
		return ClassAmounts{}
	}
	return s.timelines[row.key].reserved
}

// advanceTimeline takes what the account owes, and removes the steps that depend on no open chain.
// The lot with newLotNumber, unless that is 0, belongs to the current operation.
func (s *Shard) advanceTimeline(row *accountRow, t *timeline, newLotNumber uint32) {
	hadCharge := t.hasCharge
	needsCollection := t.hasCharge || slices.ContainsFunc(t.steps, func(step timelineStep) bool { return step.isCorrection() })
	if needsCollection {
		s.collectSteps(row, t, newLotNumber)
	}
	if excess := s.countExcessSteps(row, t); excess > 0 {
		s.detachFirstSteps(t, t.includeReleasedCharges(excess))
		if needsCollection {
			s.collectSteps(row, t, 0)
		}
	}
	stepCount := len(t.steps)
	s.removeFinalSteps(row, t)
	if s.version >= op.Version5 && t.hasCharge && len(t.steps) > 1 && len(t.steps) < stepCount {
		// Fewer steps can narrow the range of a chargeback, whose pending amount counts towards a stated total.
		s.collectSteps(row, t, 0)
	}
	if len(t.steps) == 1 && (!t.hasCharge || row.value.escrow == 0) && t.base.sumOverdueGifts() == 0 {
		s.endTimeline(row, t)
	} else if s.version >= op.Version5 && hadCharge && !t.hasCharge {
		// Without hasCharge, earnings get no boundary, but the last segment may already have exceeded the cash.
		s.separateLaterEarnings(t)
	}
}

// endTimeline brings the funds and the expiring lots up to date.
func (s *Shard) endTimeline(row *accountRow, t *timeline) {
	funds, final := s.editFunds(row), s.replayTimeline(row, t, nil).account
	funds.promoDeposits = min(final.deposits.Promo, funds.getHoldings(&row.value, payword.Promo))
	funds.cashDeposits = min(final.deposits.Cash, funds.getHoldings(&row.value, payword.Cash))
	for _, gift := range final.gifts {
		s.lots.editRow(&s.versions, gift.lotNumber-1).value.remaining = gift.remaining
	}
	s.unlinkEmptyLots(&row.value, funds)
	row.value.flags &^= flagHasTimeline
	delete(s.timelines, row.key)
	// An account that has spent what a step was yet to take differs from its replay. What it still has repays its debt, and it owes no more.
	for _, class := range chargeableClasses {
		available := row.value.available.Of(class)
		amount := *available
		*available = 0
		s.addCredit(row, class, amount)
	}
	for _, arrear := range t.arrears {
		s.lots.editRow(&s.versions, arrear.lotNumber-1).value.remaining = 0
		s.recordShortfall(row, arrear.lotNumber, arrear.amount, nil)
	}
}

// removeFinalSteps applies the steps before the first open chain to the base and to the billing histories.
func (s *Shard) removeFinalSteps(row *accountRow, t *timeline) {
	replay := timelineReplay{shard: s, row: row, account: t.base, keepsHistories: true}
	count := 0
	for ; count < len(t.steps)-1 && t.steps[count].escrow == (ClassAmounts{}); count++ {
		step := &t.steps[count]
		replay.account.applySegment(&step.segment, nil)
		t.followsCharge = t.followsCharge || t.hasCharge && step.isCharge()
		if outcome := replay.applyStep(step); step.isCharge() && step.lotNumber != 0 && outcome.taken > step.taken {
			t.arrears = append(t.arrears, arrear{step.lotNumber, outcome.taken - step.taken})
		}
	}
	replay.storeHistories()
	replay.storeWithheld(t.steps[count:])
	if t.base, t.steps = replay.account, slices.Delete(t.steps, 0, count); count > maxTimelineLength {
		t.steps = slices.Clone(t.steps)
	}
	t.steps[0].chains = nil
}

// countExcessSteps returns the number of first steps without which t is within maxTimelineLength and maxReplayedRecordCount.
func (s *Shard) countExcessSteps(row *accountRow, t *timeline) int {
	if len(t.steps)-1 <= maxTimelineLength && !t.hasCharge {
		return 0
	}
	var recordCounts ClassAmounts
	for _, class := range chargeableClasses {
		if index, found := s.billingHistories.findRow(buildHistoryKey(row, class)); found {
			*recordCounts.Of(class) = int64(s.billingHistories.readRow(index).value.recordCount)
		}
	}
	for index := range t.steps {
		if step := &t.steps[index]; step.isRecorded && !step.isCharge() {
			*recordCounts.Of(step.class)++
		}
	}
	var operationCount, replayedCount int64
	for index := len(t.steps) - 2; index >= 0; index-- {
		step := &t.steps[index]
		if step.kind != stepBoundary {
			operationCount++
		}
		if step.kind == stepChargeback {
			replayedCount += min(*recordCounts.Of(step.class), maxBillingRecordCount)
		}
		if operationCount > maxTimelineLength || replayedCount > maxReplayedRecordCount {
			return index + 1
		}
	}
	return 0
}

// detachFirstSteps makes the first count steps final, by moving the open chains before them into the next
// segment. A correction or an expiry then keeps what it has taken, which leaves those chains funded.
func (s *Shard) detachFirstSteps(t *timeline, count int) {
	var escrow ClassAmounts
	for index := range count {
		step := &t.steps[index]
		escrow.Add(step.escrow)
		if step.escrow = (ClassAmounts{}); step.isCorrection() {
			step.amount = step.taken
		}
		if step.kind == stepAdjustment {
			step.isDetached, step.limit = true, *escrow.Of(step.class)
		}
	}
	t.steps[count].escrow.Add(escrow)
	s.limitChargebacks(t)
}

// limitChargebacks holds each chargeback of t to the range of its last result.
func (s *Shard) limitChargebacks(t *timeline) {
	for index := range t.steps {
		if step := &t.steps[index]; step.kind == stepChargeback {
			limit := step.taken + s.lots.readRow(step.lotNumber-1).value.remaining - s.sumPendingRaises(t, step.lotNumber)
			if step.isDetached {
				// The remainder is an upper bound, which can exceed an earlier limit.
				limit = min(limit, max(step.limit, step.taken))
			}
			step.isDetached, step.limit = true, limit
		}
	}
}
