package ledger

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// QuotaPlan moves quota to the shards that have answered op.CodeNeedsQuota. Its user applies each of Loans, passes the
// result to RecordLoan, and then applies BuildReceipt to every shard. The limit holds if it stops at any step, and if
// several plans run at once.
type QuotaPlan struct {
	Loans []QuotaLoan

	shards []Issuance
	// hasPartialLoan is set if a lender had less quota than planned, as when it still awaited a receipt itself.
	hasPartialLoan bool
}

// QuotaLoan is an operation for the shard Lender.
type QuotaLoan struct {
	Lender uint16
	op.LendQuota
}

// PlanQuota takes a linearizable read of each shard, and the most that each is about to credit. It fails if the shards
// differ in their day or their daily limit, which lasts only until their next entries.
//
// The first shard with a demand gets all of it, or all quota that is left. So that shard can then accept or refuse each
// of its operations, and repeated plans decide all of them.
func PlanQuota(shards []Issuance, demands []int64) (plan *QuotaPlan, isConsistent bool) {
	if slices.ContainsFunc(shards, func(other Issuance) bool {
		return other.Day != shards[0].Day || other.Limits.Daily != shards[0].Limits.Daily
	}) {
		return nil, false
	}
	plan = &QuotaPlan{shards: slices.Clone(shards)}
	for shard := range shards {
		plan.shards[shard].Lent = copyTotals(shards[shard].Lent, len(shards))
	}
	quotas := make([]int64, len(shards))
	for shard, issuance := range plan.shards {
		// An interrupted plan may have left a loan without its receipt.
		issuance.Borrowed = plan.BuildReceipt(uint16(shard)).Totals
		quotas[shard] = issuance.computeQuota(shard, len(shards))
	}
	amounts := map[[2]int]int64{}
	borrow := func(borrower int, amount int64) {
		lack := max(0, amount-quotas[borrower])
		// The borrower keeps only what it has beyond amount, so that no later one takes the rest.
		quotas[borrower] = max(0, quotas[borrower]-amount)
		for lack > 0 {
			// The shard with the most quota is the least likely to need it back.
			lender := slices.Index(quotas, slices.Max(quotas))
			part := min(lack, quotas[lender])
			if part <= 0 {
				return
			}
			quotas[lender] -= part
			lack -= part
			amounts[[2]int{lender, borrower}] += part
		}
	}
	// A shard that has exceeded its quota comes first, or the others would issue that amount again.
	for shard := range shards {
		borrow(shard, 0)
	}
	for shard, demand := range demands {
		borrow(shard, demand)
	}
	plan.listLoans(amounts)
	return plan, true
}

// listLoans sets p.Loans from amounts, which is keyed by the lender and the borrower.
func (p *QuotaPlan) listLoans(amounts map[[2]int]int64) {
	for lender, issuance := range p.shards {
		for borrower, total := range issuance.Lent {
			if amount := amounts[[2]int{lender, borrower}]; amount > 0 {
				loan := op.LendQuota{Day: issuance.Day, Borrower: uint16(borrower), Total: total + amount}
				p.Loans = append(p.Loans, QuotaLoan{uint16(lender), loan})
			}
		}
	}
}

// RecordLoan takes the Amount with which the lender has acknowledged loan, or 0 after a refusal.
func (p *QuotaPlan) RecordLoan(loan QuotaLoan, total int64) {
	p.shards[loan.Lender].Lent[loan.Borrower] = total
	p.hasPartialLoan = p.hasPartialLoan || total < loan.Total
}

// BuildReceipt returns the operation that tells shard of the loans to it, and of what the others have issued.
func (p *QuotaPlan) BuildReceipt(shard uint16) *op.ReceiveQuota {
	own := &p.shards[shard]
	receipt := &op.ReceiveQuota{Day: own.Day, DailyLimit: own.Limits.Daily, IsExcessCovered: !p.hasPartialLoan, IssuedElsewhere: -own.Issued}
	for _, other := range p.shards {
		receipt.IssuedElsewhere += other.Issued
		receipt.Totals = append(receipt.Totals, other.Lent[shard])
	}
	return receipt
}
