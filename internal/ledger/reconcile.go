package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/payword"
)

// Reconciler makes shards agree whose histories end at different times, as in a
// restore. The caller applies each entry for which [Shard.HasDependencies] is
// false through [Reconciler.ApplyUnmatched], and at the end calls
// [Reconciler.Reconcile]. Neither may be concurrent with other use of the shards.
//
// The repairs are not log entries and lower some counters, so the shards must
// then start a new generation from a snapshot.
type Reconciler struct {
	shards []*Shard
	// redemptions and settlements lacked their cause when they were applied.
	redemptions, settlements []Event
}

// Reconciliation is the value that a [Reconciler] has moved, in micro-credits.
type Reconciliation struct {
	// UnfundedCredit was redeemed from chains whose open is lost. The payees
	// keep it, and it is taken from the platform's fees.
	UnfundedCredit int64 `json:"unfunded_credit"`
	// RefundedCredit was settled for redemptions that are lost. It is returned
	// to the payers.
	RefundedCredit int64 `json:"refunded_credit"`
}

// NewReconciler returns a Reconciler of shards, which is indexed by ID.
func NewReconciler(shards []*Shard) *Reconciler { return &Reconciler{shards: shards} }

// ApplyUnmatched calls apply, which must apply one entry to shard.
func (r *Reconciler) ApplyUnmatched(shard *Shard, apply func() error) error {
	observer := shard.chainObserver
	defer func() { shard.chainObserver, shard.retainsOutbox = observer, false }()
	shard.retainsOutbox = true
	shard.chainObserver = func(event *Event) {
		if r.recordEvent(event); observer != nil {
			observer(event)
		}
	}
	return apply()
}

func (r *Reconciler) recordEvent(event *Event) {
	switch chain := event.Chain; {
	case event.Kind == EventEarned && !r.isIssued(chain):
		r.redemptions = append(r.redemptions, *event)
	case event.Kind == EventSettled && chain.PayerShard != chain.PayeeShard:
		if mark, _, _ := r.shards[chain.PayeeShard].editReceivedChain(chain); mark != nil {
			r.settlements = append(r.settlements, *event)
		}
	}
}

// isIssued is isIssuedBefore for the current state of the payer's shard.
func (r *Reconciler) isIssued(chain payword.ChainID) bool {
	payer := r.shards[chain.PayerShard]
	return isIssuedBefore(chain, payer.generation, payer.counterparts[chain.PayeeShard].currentIssued().next)
}

// Reconcile repairs each movement whose cause another shard lacks. Afterwards,
// every chain that one side has closed or never issued is closed on the other
// side too, or has a settlement item in an outbox.
func (r *Reconciler) Reconcile() (result Reconciliation) {
	for _, event := range r.redemptions {
		if !r.isIssued(event.Chain) {
			result.UnfundedCredit += r.shards[event.Chain.PayeeShard].writeOffRedemption(&event)
		}
	}
	for index := range r.settlements {
		r.shards[r.settlements[index].Chain.PayerShard].updateUsedEarnings(&r.settlements[index])
	}
	// Each refund undoes the use since its own, so the latest goes first.
	slices.SortStableFunc(r.settlements, func(a, b Event) int { return cmp.Compare(a.usedEarnings, b.usedEarnings) })
	for _, event := range slices.Backward(r.settlements) {
		if mark, wasOpen := r.shards[event.Chain.PayeeShard].closeReceivedChain(event.Chain); wasOpen {
			result.RefundedCredit += r.shards[event.Chain.PayerShard].reduceSettlement(&event, mark)
		}
	}
	for _, shard := range r.shards {
		shard.trackedIncomes, shard.trackedRecordCounts, shard.trackedUsedEarnings = nil, nil, nil
	}
	return result
}

// editReceivedChain returns the high-water mark of chain on the payee's shard, or
// nil if the chain is closed or sealed.
func (s *Shard) editReceivedChain(chain payword.ChainID) (mark *uint16, block *chainBlock[uint16], received *receivedChains) {
	if received = s.counterparts[chain.PayerShard].ensureReceived(chain.Generation); chain.Sequence >= received.sealed {
		mark, block = received.marks.editChain(&s.versions, chain.Sequence)
	}
	return mark, block, received
}

// closeReceivedChain closes chain on the payee's shard without telling the
// payer's, and returns its high-water mark.
func (s *Shard) closeReceivedChain(chain payword.ChainID) (tokenCount uint16, wasOpen bool) {
	mark, block, received := s.editReceivedChain(chain)
	if mark == nil {
		return 0, false
	}
	tokenCount = *mark
	received.marks.closeChain(mark, block)
	return tokenCount, true
}

// writeOffRedemption books an EventEarned as a payment from the platform's fees,
// instead of from a payer, and returns its value.
func (s *Shard) writeOffRedemption(event *Event) (value int64) {
	value = event.Amount + event.Fee
	flows := &s.counterparts[event.Chain.PayerShard].flows
	flows.Redeemed -= value
	flows.RedeemedTokens -= value / int64(event.price)
	*s.totals.Redeemed.Of(event.Class) -= value
	s.totals.Fees -= value
	s.closeReceivedChain(event.Chain)
	return value
}

// reduceSettlement lowers an EventSettled to tokenCount tokens, and returns the
// value that it refunds.
func (s *Shard) reduceSettlement(event *Event, tokenCount uint16) (refund int64) {
	// The mark exceeds the settlement only after an override of the payee's shard.
	refund = max(0, event.Amount-int64(tokenCount)*int64(event.price))
	flows := &s.counterparts[event.Chain.PayeeShard].flows
	flows.Settled -= refund
	flows.SettledTokens -= refund / int64(event.price)
	flows.Refunded += refund
	*s.totals.Settled.Of(event.Class) -= refund
	payerIndex, payer := s.ensureAccount(&event.Account)
	s.lockWithScratch()
	defer s.unlockWithScratch()
	s.entry.wallMillis = s.wallMillis
	activity := s.addActivity(payerIndex)
	activity.Paid, activity.Refunded = -refund, refund
	s.emitEvent(s.chainObserver, Event{Kind: EventSettled, Account: event.Account, Class: event.Class, Amount: -refund, Refund: refund, Chain: event.Chain})
	if index := s.findTrackedSegment(payer, event.Chain); index >= 0 {
		// An earlier chain is open, so the timeline still has the use itself.
		t := s.editTimeline(payer)
		*t.steps[index].used.Of(event.Class) -= refund
		s.addCredit(payer, event.Class, refund)
		s.limitChargebacks(t)
		s.advanceTimeline(payer, t, 0)
		return refund
	}
	// An account uses its earnings last, so the refund first replaces those that it has used since.
	earnings := max(0, s.measureUsedEarnings(payer, event.Class)-event.usedEarnings)
	if event.Class == payword.Cash && payer.value.flags&flagHasTimeline == 0 {
		// The debt would otherwise take those earnings, and leave the deposit.
		earnings += s.readDebt(&payer.value)
	}
	earnings = min(earnings, refund)
	s.addEarnings(payer, event.Class, earnings)
	if s.collectEarnings(payer); refund > earnings {
		position := min(*s.trackedRecordCounts[payer.key].Of(event.Class)-event.usePosition, maxBillingRecordCount+1)
		tokens := append(make(tokenPositions, position), refund-earnings)
		// The open chains can turn out to use more of those earnings.
		level := *s.trackedIncomes[payer.key].Of(event.Class) - event.usedEarnings
		s.addDeposit(payerIndex, timelineStep{kind: stepDeposit, class: event.Class, amount: refund - earnings, level: level, countedTokens: tokens})
	}
	return refund
}

// findTrackedSegment returns the index of the step after the first that has chain in its trackedChains, or -1 if there is none or its use must stay.
func (s *Shard) findTrackedSegment(row *accountRow, chain payword.ChainID) int {
	if row.value.flags&flagHasTimeline == 0 {
		return -1
	}
	t := s.timelines[row.key]
	index := slices.IndexFunc(t.steps, func(step timelineStep) bool { return slices.Contains(step.trackedChains, chain) })
	// With less use of cash, a chargeback would have left more allowance than a later top-up or lowering has found.
	if index <= 0 || t.hasCharge && slices.ContainsFunc(t.steps[index:], func(step timelineStep) bool { return step.isLevel() }) {
		return -1
	}
	return index
}

// releaseTrackedChains moves the trackedChains of the first of steps, which are the rest of a timeline, to Shard.trackedUsedEarnings. account precedes steps.
func (s *Shard) releaseTrackedChains(row *accountRow, account *replayedAccount, steps []timelineStep) {
	if income := s.trackedIncomes[row.key]; income != nil && len(steps[0].trackedChains) > 0 {
		used := ClassAmounts{Promo: income.Promo - account.earnings.Promo, Cash: income.Cash - account.earnings.Cash}
		for index := range steps {
			used.Promo, used.Cash = used.Promo-steps[index].earned.Promo, used.Cash-steps[index].earned.Cash
		}
		for _, chain := range steps[0].trackedChains {
			s.trackedUsedEarnings[chain] = used
		}
	}
	steps[0].trackedChains = nil
}

// updateUsedEarnings sets the usedEarnings of an EventSettled to their value at the chain's open, or to the maximum while an earlier chain is open.
func (s *Shard) updateUsedEarnings(event *Event) {
	if used, found := s.trackedUsedEarnings[event.Chain]; found {
		event.usedEarnings = *used.Of(event.Class)
	} else if _, payer := s.ensureAccount(&event.Account); s.findTrackedSegment(payer, event.Chain) >= 0 {
		event.usedEarnings = math.MaxInt64
	}
}

// measureUsedEarnings returns a number that rises by the earnings of class that the account uses. The first call starts to track its income.
func (s *Shard) measureUsedEarnings(row *accountRow, class payword.Class) int64 {
	if s.trackedIncomes == nil {
		s.trackedIncomes, s.trackedRecordCounts = map[[16]byte]*ClassAmounts{}, map[[16]byte]*ClassAmounts{}
		s.trackedUsedEarnings = map[payword.ChainID]ClassAmounts{}
	}
	if s.trackedIncomes[row.key] == nil {
		s.trackedIncomes[row.key], s.trackedRecordCounts[row.key] = new(ClassAmounts), new(ClassAmounts)
	}
	account, income := &row.value, *s.trackedIncomes[row.key].Of(class)
	switch {
	case class == payword.Allowance || account.earned == 0:
		return income
	case account.flags&flagHasTimeline != 0:
		return income - *s.replayTimeline(row, s.timelines[row.key], nil).account.earnings.Of(class)
	case account.flags&flagHasFunds == 0:
		return income - new(funds).getHoldings(account, class)
	}
	funds := s.editFunds(row)
	return income - funds.getHoldings(account, class) + funds.getDeposits(account, class)
}

// trackIncome adds earnings, or a negative invoice payment, to Shard.trackedIncomes.
func (s *Shard) trackIncome(row *accountRow, class payword.Class, amount int64) {
	if s.trackedIncomes != nil && s.trackedIncomes[row.key] != nil {
		*s.trackedIncomes[row.key].Of(class) += amount
	}
}

// locateUse returns the value that Shard.trackedRecordCounts had when the tokens of chain, which is open, count as used. It must follow measureUsedEarnings.
func (s *Shard) locateUse(row *accountRow, class payword.Class, chain payword.ChainID) int64 {
	position := *s.trackedRecordCounts[row.key].Of(class)
	if row.value.flags&flagHasTimeline == 0 {
		return position
	}
	steps := s.timelines[row.key].steps
	for index := len(steps) - 1; index > 0 && !slices.Contains(steps[index].chains, chain); index-- {
		if step := &steps[index-1]; step.isRecorded && step.class == class && !step.isCharge() {
			// A top-up or a lowering moves the tokens behind its record.
			if step.isLevel() {
				break
			}
			position--
		}
	}
	return position
}

// trackRecord adds step, which is an operation of the account, to Shard.trackedRecordCounts.
func (s *Shard) trackRecord(row *accountRow, step *timelineStep) {
	if counts := s.trackedRecordCounts[row.key]; counts != nil && step.isRecorded {
		*counts.Of(step.class)++
	}
}
