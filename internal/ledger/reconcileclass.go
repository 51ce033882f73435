package ledger

import (
	"slices"

	"github.com/novellastream/chunkpay/payword"
)

// A chargeback takes the other of the chargeableClasses only if its own is empty, and either class repays debt. Without the tokens that
// a Reconciler refunds, their class would have paid. The refund therefore pays in place of the other class, which gets its credit back.

// substitutedCredit is what each class of an account has paid for chargebacks of the other class, and for debt.
type substitutedCredit struct {
	chargedBack, debtRepaid ClassAmounts
	// coveredDebt is the part of the refunds that transferRefund has left in their class because of debt.
	coveredDebt int64
}

func (c *substitutedCredit) sumClass(class payword.Class) int64 {
	return *c.chargedBack.Of(class) + *c.debtRepaid.Of(class)
}

// refundPosition locates a settlement in the use of one class of its payer.
type refundPosition struct {
	// usedEarnings is Shard.measureUsedEarnings before the settlement, and usePosition is Shard.locateUse.
	usedEarnings, usePosition int64
}

// pendingRefund is a settlement that a Reconciler may reduce, or the part of its refund that returns to the other class.
type pendingRefund struct {
	Event
	// transferred is the part of the refund that returns to the other class.
	transferred substitutedCredit
}

// getOtherClass returns the other of the chargeableClasses.
func getOtherClass(class payword.Class) payword.Class {
	if class == payword.Cash {
		return payword.Allowance
	}
	return payword.Cash
}

// trackChargedBack records that a chargeback of a deposit of depositClass has taken amount from class.
func (s *Shard) trackChargedBack(account payword.AccountID, depositClass, class payword.Class, amount int64) {
	if credit := s.trackedSubstitutions[account]; credit != nil && class != depositClass {
		*credit.chargedBack.Of(class) += amount
		s.cancelSubstitution(account, depositClass, amount)
	}
}

// cancelSubstitution records that a chargeback of class has found amount missing in that class. That much of what the class has paid was not the account's own.
func (s *Shard) cancelSubstitution(account payword.AccountID, class payword.Class, amount int64) {
	if credit := s.trackedSubstitutions[account]; credit != nil {
		debitCounter(credit.debtRepaid.Of(class), debitCounter(credit.chargedBack.Of(class), amount))
	}
}

// transferRefund sets refund.transferred to what the other class has paid since the settlement, up to amount, and returns its sum.
// It must be called for the latest settlement first.
func (s *Shard) transferRefund(refund *pendingRefund, amount int64) int64 {
	credit, class := s.trackedSubstitutions[refund.Account], getOtherClass(refund.Class)
	_, payer := s.ensureAccount(&refund.Account)
	// A chargeback incurs debt last, so the refund first stands for the debt that is left, or that its own class has repaid.
	covered := min(amount, max(0, s.readDebt(&payer.value)+*credit.debtRepaid.Of(refund.Class)-credit.coveredDebt))
	credit.coveredDebt += covered
	amount = max(0, min(amount-covered, credit.sumClass(class)-refund.substitutedSum))
	rest := debitCounter(credit.chargedBack.Of(class), amount)
	*credit.debtRepaid.Of(class) -= rest
	*refund.transferred.chargedBack.Of(class), *refund.transferred.debtRepaid.Of(class) = amount-rest, rest
	return amount
}

// listTransfers returns the parts of r.settlements that return to the other class, with that class and its refundPosition.
func (r *Reconciler) listTransfers() (transfers []pendingRefund) {
	settledAmounts := map[payword.AccountID]ClassAmounts{}
	for index := range r.settlements {
		refund := &r.settlements[index]
		amounts := settledAmounts[refund.Account]
		*amounts.Of(refund.Class) += refund.Amount
		settledAmounts[refund.Account] = amounts
	}
	for index := range slices.Backward(r.settlements) {
		refund := &r.settlements[index]
		amounts, payerShard := settledAmounts[refund.Account], r.shards[refund.Chain.PayerShard]
		// With a timeline, or with refunds in both classes, what a class has paid so far does not determine the transfer.
		if refund.Class == payword.Promo || *amounts.Of(getOtherClass(refund.Class)) > 0 || payerShard.timelines[refund.Account] != nil {
			continue
		}
		mark, _, _ := r.shards[refund.Chain.PayeeShard].editReceivedChain(refund.Chain)
		if mark != nil && payerShard.transferRefund(refund, computeRefund(&refund.Event, *mark)) > 0 {
			transfer := *refund
			transfer.Class, transfer.refundPosition = getOtherClass(refund.Class), refund.otherClass
			transfers = append(transfers, transfer)
		}
	}
	slices.Reverse(transfers)
	return transfers
}

// applyTransfer books what transfer.Class has paid as paid by the class of the chain, and credits it.
func (s *Shard) applyTransfer(transfer *pendingRefund) {
	payerIndex, payer := s.ensureAccount(&transfer.Account)
	s.lockWithScratch()
	defer s.unlockWithScratch()
	s.entry.wallMillis = s.wallMillis
	class, chainClass := transfer.Class, getOtherClass(transfer.Class)
	moveTotal := func(kind EventKind, total *ClassAmounts, amount int64) {
		*total.Of(chainClass) += amount
		*total.Of(class) -= amount
		s.emitMovement(kind, payer, chainClass, amount)
		s.emitMovement(kind, payer, class, -amount)
	}
	moveTotal(EventChargedBack, &s.totals.ChargedBack, *transfer.transferred.chargedBack.Of(class))
	moveTotal(EventDebtRepaid, &s.totals.DebtRepaid, *transfer.transferred.debtRepaid.Of(class))
	s.creditRefund(payerIndex, &transfer.Event, transfer.transferred.sumClass(class))
}
