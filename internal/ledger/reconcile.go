package ledger

import (
	"github.com/novellastream/chunkpay/payword"
)

// Reconciler makes shards agree whose histories end at different times, as in a
// restore. The caller brings all shards to a consistent cut, calls
// [NewReconciler], applies the remaining entries of one shard at a time, and
// calls [Reconciler.Reconcile].
//
// The repairs are not log entries and lower some counters, so the shards must
// then start a new generation from a snapshot.
type Reconciler struct {
	shards []*Shard
	// redemptions and settlements are the movements between shards after the cut.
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

// NewReconciler replaces the observer of each of shards, which is indexed by ID.
func NewReconciler(shards []*Shard) *Reconciler {
	r := &Reconciler{shards: shards}
	for _, shard := range shards {
		shard.observer, shard.retainsOutbox = r.recordEvent, true
	}
	return r
}

func (r *Reconciler) recordEvent(event *Event) {
	switch {
	case event.Chain.PayerShard == event.Chain.PayeeShard:
	case event.Kind == EventEarned:
		r.redemptions = append(r.redemptions, *event)
	case event.Kind == EventSettled:
		r.settlements = append(r.settlements, *event)
	}
}

// Reconcile repairs each movement whose cause another shard lacks. Afterwards,
// every chain that one side has closed or never issued is closed on the other
// side too, or has a settlement item in an outbox.
func (r *Reconciler) Reconcile() (result Reconciliation) {
	frontiers := make([]Frontier, len(r.shards))
	for id, shard := range r.shards {
		shard.observer, shard.retainsOutbox = nil, false
		frontiers[id] = shard.Frontier()
	}
	for _, event := range r.redemptions {
		if !frontiers[event.Chain.PayerShard].HasIssued(event.Chain) {
			result.UnfundedCredit += r.shards[event.Chain.PayeeShard].writeOffRedemption(&event)
		}
	}
	for _, event := range r.settlements {
		if mark, wasOpen := r.shards[event.Chain.PayeeShard].closeReceivedChain(event.Chain); wasOpen {
			result.RefundedCredit += r.shards[event.Chain.PayerShard].reduceSettlement(&event, mark)
		}
	}
	return result
}

// closeReceivedChain closes chain on the payee's shard without telling the
// payer's, and returns its high-water mark.
func (s *Shard) closeReceivedChain(chain payword.ChainID) (tokenCount uint16, wasOpen bool) {
	received := s.peers[chain.PayerShard].ensureReceived(chain.Generation)
	if chain.Sequence < received.sealed {
		return 0, false
	}
	mark, block := received.marks.editChain(&s.versions, chain.Sequence)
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
	flows := &s.peers[event.Chain.PayerShard].flows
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
	flows := &s.peers[event.Chain.PayeeShard].flows
	flows.Settled -= refund
	flows.SettledTokens -= refund / int64(event.price)
	flows.Refunded += refund
	*s.totals.Settled.Of(event.Class) -= refund
	_, payer := s.ensureAccount(&event.Account)
	s.addCredit(payer, event.Class, refund)
	return refund
}

// ReclaimReferences claims the reference of every deposit again. A reference is
// claimed on its own shard, whose history may end before the deposit.
func ReclaimReferences(shards []*Shard) {
	for _, shard := range shards {
		for index := range shard.deposits.rowCount {
			deposit := shard.deposits.readRow(index)
			claim := operation{digest: deposit.key, account: shard.accounts.readRow(deposit.value.accountIndex).key}
			shards[Reference(deposit.key).Shard(shard.shardCount)].claimReference(&claim, new(Result))
		}
	}
}
