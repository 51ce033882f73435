package ledger

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// What a correction or a chargeback may take depends on how much the account had used before it. The tokens of a chain
// count as used when the chain was opened, but their number is known only at its settlement, up to a day later.
//
// From op.Version4, a billing operation that finds open chains therefore starts a timeline, which lists the account's
// operations and the payments between them. The ledger replays it twice, once as if all open chains were redeemed in
// full and once as if they were all refunded. It takes at once what the account owes in both cases, and more as chains
// settle. The timeline ends when no step depends on an open chain. See journal/decisions/tokens-count-at-the-open.md.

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
	// pendingCharges has the chargebacks whose amount is final, but which cannot be taken until escrow is refunded.
	// The oldest is first.
	pendingCharges []pendingCharge
	// A correction that follows a chargeback gets only what the chargeback leaves, and open chains decide how much
	// that is. reserved is the available credit that one of the two will take, so the account cannot spend it.
	reserved ClassAmounts
	// The amount of a chargeback is not always largest when all open chains are redeemed in full. margin is the most
	// by which the chargebacks can exceed their amounts in that replay.
	margin int64
	// hasCharge is set while a chargeback or a debt can take new credit, and followsCharge if that may be one before the first step.
	hasCharge, followsCharge bool
}

type pendingCharge struct {
	lotNumber uint32
	amount    int64
}

type stepKind uint8

// The numbers are part of the snapshot format.
const (
	// stepNone ends the timeline, and stepBoundary only keeps the order of two segments.
	stepNone stepKind = iota
	stepBoundary
	// stepDeposit, stepTopUp and stepExpiringPromo add amount. The promo of the last expires at the Unix time level.
	stepDeposit
	stepTopUp
	stepExpiringPromo
	// stepAdjustment, stepLowering and stepExpiry take up to amount of the deposits.
	stepAdjustment
	stepLowering
	stepExpiry
	// stepChargeback removes a deposit from the billingHistory. stepCharge takes amount, as debt if necessary.
	stepChargeback
	stepCharge
	// Promo that is past its date stays in the balance until an op.ExpirePromo takes it, and no new chain may use it
	// meanwhile. After a stepOverdue, use therefore skips the promo that expires up to the Unix time level.
	stepOverdue
	// stepWithhold takes up to amount of the deposits for a later stepReleasedCharge with the same lot. That is a
	// stepCharge whose amount includes what was withheld. Both exist from op.Version5, and chargeReleasedEscrow says
	// why.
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
	// The stepAdjustment that reverses a deposit of promo has that deposit's expiry as level.
	level, found int64
	// A step is no longer exact once detachFirstSteps has moved chains that preceded it, or a restore has refunded
	// one. isDetached marks such a step, and limit keeps it consistent with what it has reported. That is the most
	// that a chargeback has announced, or the escrow that an adjustment has left to those chains.
	isDetached bool
	limit      int64
	// A top-up or a lowering counts open chains towards its level, so their tokens must follow it in the
	// billingHistory. countedTokens has those of the chains that have settled since, or those that a stepDeposit
	// refunds for a restore. It is replaced, never modified.
	countedTokens tokenPositions
	// taken is what the ledger has collected for this step.
	taken   int64
	deposit unrecordedDeposit
	// withheld is the part of a stepReleasedCharge that steps have taken which are no longer in the timeline.
	withheld int64
}

// tokenPositions says where in a billingHistory some tokens of allowance were used, so that they can be moved later.
// Element n is the value of the tokens that n billingRecords have followed.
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
func (b billing) editTimeline(row *accountRow) *timeline {
	t := b.timelines[row.key]
	if b.versions.isShared(t.version) {
		t = new(*t)
		t.version, t.base, t.steps, t.pendingCharges = b.versions.current, t.base.clone(), slices.Clone(t.steps), slices.Clone(t.pendingCharges)
		for index := range t.steps {
			t.steps[index].chains = slices.Clone(t.steps[index].chains)
		}
		b.timelines[row.key] = t
	}
	return t
}

// ensureTimeline must be called before the operation changes the account's balance or lots. A call of advanceTimeline must follow.
func (b billing) ensureTimeline(accountIndex uint32) (*accountRow, *timeline) {
	funds, row := b.ensureFunds(accountIndex), b.accounts.editRow(&b.versions, accountIndex)
	account := &row.value
	if account.flags&flagHasTimeline != 0 {
		return row, b.editTimeline(row)
	}
	t := &timeline{version: b.versions.current, base: replayedAccount{debt: b.readDebt(account)}, steps: make([]timelineStep, 1, 2)}
	t.hasCharge = t.base.debt > 0
	for _, class := range Classes {
		deposits := funds.getDeposits(account, class)
		*t.base.deposits.Of(class), *t.base.earnings.Of(class) = deposits, funds.getHoldings(account, class)-deposits
		*t.steps[0].escrow.Of(class) = funds.getEscrow(account, class)
	}
	for number, lotRow := range b.listLots(funds, payword.Promo) {
		if lot := &lotRow.value; lot.cause == causeExpiry {
			t.base.expiringPromos = append(t.base.expiringPromos, expiringPromo{lotNumber: number, expiresAt: lot.expiresAt, remaining: lot.remaining})
		}
	}
	if b.timelines == nil {
		b.timelines = map[[16]byte]*timeline{}
	}
	b.timelines[row.key] = t
	account.flags = account.flags | flagHasTimeline
	return row, t
}

// appendStep ends the last segment with step.
func (b billing) appendStep(t *timeline, step timelineStep) {
	step.segment, step.day = *t.getLastSegment(), b.computeDay()
	t.steps = append(t.steps[:len(t.steps)-1], step, timelineStep{})
	t.hasCharge = t.hasCharge || step.isCharge()
}

// recordOpenedChain adds a chain of an account that has flagHasTimeline.
func (b billing) recordOpenedChain(row *accountRow, chain payword.ChainID, record *escrowRecord) {
	t := b.editTimeline(row)
	last := t.getLastSegment()
	*last.escrow.Of(record.class) += record.value()
	if len(t.steps) > 1 {
		last.chains = append(last.chains, chain)
	}
}

// recordSettledChain books consumed in the segment that opened chain. The refund must be available.
func (b billing) recordSettledChain(row *accountRow, chain payword.ChainID, record *escrowRecord, consumed int64) {
	t := b.editTimeline(row)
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
		b.advanceTimeline(row, t, 0)
	}
}

// advanceTimeline takes what the account owes, and removes the steps that depend on no open chain.
// The lot with newLotNumber, unless that is 0, belongs to the current operation.
func (b billing) advanceTimeline(row *accountRow, t *timeline, newLotNumber uint32) {
	hadCharge := t.hasCharge
	needsCollection := t.hasCharge || slices.ContainsFunc(t.steps, func(step timelineStep) bool { return step.isCorrection() })
	if needsCollection {
		b.collectSteps(row, t, newLotNumber)
	}
	if excess := b.countExcessSteps(row, t); excess > 0 {
		b.detachFirstSteps(t, t.includeReleasedCharges(excess))
		if needsCollection {
			b.collectSteps(row, t, 0)
		}
	}
	stepCount := len(t.steps)
	b.removeFinalSteps(row, t)
	if b.version >= op.Version5 && t.hasCharge && len(t.steps) > 1 && len(t.steps) < stepCount {
		// Fewer steps can narrow the range of a chargeback, whose pending amount counts towards a stated total.
		b.collectSteps(row, t, 0)
	}
	if len(t.steps) == 1 && (!t.hasCharge || row.value.escrow == 0) && t.base.sumOverduePromo() == 0 {
		b.endTimeline(row, t)
	} else if b.version >= op.Version5 && hadCharge && !t.hasCharge {
		// Without hasCharge, earnings get no boundary, but the last segment may already have exceeded the cash.
		b.separateLaterEarnings(t)
	}
}

// endTimeline brings the funds and the expiring lots up to date.
func (b billing) endTimeline(row *accountRow, t *timeline) {
	funds, final := b.editFunds(row), b.replayTimeline(row, t, nil).account
	funds.promoDeposits = min(final.deposits.Promo, funds.getHoldings(&row.value, payword.Promo))
	funds.cashDeposits = min(final.deposits.Cash, funds.getHoldings(&row.value, payword.Cash))
	for _, promo := range final.expiringPromos {
		b.lots.editRow(&b.versions, promo.lotNumber-1).value.remaining = promo.remaining
	}
	b.unlinkEmptyLots(&row.value, funds)
	row.value.flags &^= flagHasTimeline
	delete(b.timelines, row.key)
	// The account may have spent credit that a step was yet to take, and then differs from its replay. What it still
	// has repays its debt, and the rest becomes shortfall.
	for _, class := range chargeableClasses {
		available := row.value.available.Of(class)
		amount := *available
		*available = 0
		b.addCredit(row, class, amount)
	}
	for _, charge := range t.pendingCharges {
		b.lots.editRow(&b.versions, charge.lotNumber-1).value.remaining = 0
		b.recordShortfall(row, charge.lotNumber, charge.amount, nil)
	}
}

// removeFinalSteps applies the steps before the first open chain to the base and to the billing histories.
func (b billing) removeFinalSteps(row *accountRow, t *timeline) {
	replay := timelineReplay{billing: b, row: row, account: t.base, keepsHistories: true}
	count := 0
	for ; count < len(t.steps)-1 && t.steps[count].escrow == (ClassAmounts{}); count++ {
		step := &t.steps[count]
		replay.account.applySegment(&step.segment, nil)
		t.followsCharge = t.followsCharge || t.hasCharge && step.isCharge()
		if outcome := replay.applyStep(step); step.isCharge() && step.lotNumber != 0 && outcome.taken > step.taken {
			t.pendingCharges = append(t.pendingCharges, pendingCharge{step.lotNumber, outcome.taken - step.taken})
		}
	}
	replay.storeHistories()
	replay.storeWithheld(t.steps[count:])
	t.base, t.steps = replay.account, slices.Delete(t.steps, 0, count)
	if count > maxTimelineLength {
		t.steps = slices.Clone(t.steps)
	}
	t.steps[0].chains = nil
}

// countExcessSteps returns the number of first steps without which t is within maxTimelineLength and maxReplayedRecordCount.
func (b billing) countExcessSteps(row *accountRow, t *timeline) int {
	if len(t.steps)-1 <= maxTimelineLength && !t.hasCharge {
		return 0
	}
	var recordCounts ClassAmounts
	for _, class := range chargeableClasses {
		if index, found := b.billingHistories.findRow(buildHistoryKey(row, class)); found {
			*recordCounts.Of(class) = int64(b.billingHistories.readRow(index).value.recordCount)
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

// detachFirstSteps shortens a timeline that one open chain would otherwise let grow without limit. It moves the open
// chains before the first count steps into the next segment, which makes those steps final. A correction or an expiry
// among them keeps what it has taken and takes no more, so the chains stay funded.
func (b billing) detachFirstSteps(t *timeline, count int) {
	var escrow ClassAmounts
	for index := range count {
		step := &t.steps[index]
		escrow.Add(step.escrow)
		step.escrow = (ClassAmounts{})
		if step.isCorrection() {
			step.amount = step.taken
		}
		if step.kind == stepAdjustment {
			step.isDetached = true
			step.limit = *escrow.Of(step.class)
		}
	}
	t.steps[count].escrow.Add(escrow)
	b.limitChargebacks(t)
}

// limitChargebacks follows a move of chains, which can change the replay of a chargeback. Billing has already been
// told a range for it, so each chargeback of t is held to that range.
func (b billing) limitChargebacks(t *timeline) {
	for index := range t.steps {
		if step := &t.steps[index]; step.kind == stepChargeback {
			limit := step.taken + b.lots.readRow(step.lotNumber-1).value.remaining - chargebacks{b}.sumPendingRaises(t, step.lotNumber)
			if step.isDetached {
				// The remainder is an upper bound, which can exceed an earlier limit.
				limit = min(limit, max(step.limit, step.taken))
			}
			step.isDetached = true
			step.limit = limit
		}
	}
}
