package ledger

import (
	"slices"

	"github.com/novellastream/chunkpay/payword"
)

// addBatches sets the fields of report that concern batches.
func (s *state) addBatches(report *Report) {
	// A shard that has forgotten references can credit and reverse them again.
	hasLostSpill := slices.ContainsFunc(s.spills, func(spill Spill) bool { return spill.IsLost })
	for index := range s.batches.rowCount {
		batch := &s.batches.readRow(index).value
		report.Batches.Add(batch.totals)
		if !hasLostSpill && !batch.isConsistent() {
			report.InconsistentBatchCount++
		}
	}
}

// isConsistent compares the totals of the import with those of the reversal, which come from the stored references.
func (b *depositBatch) isConsistent() bool {
	totals := &b.totals
	if totals.ReversedRowCount >= totals.RowCount {
		return totals.ReversedRowCount == totals.RowCount && totals.Reversed == totals.Credited
	}
	return (b.closedAtMillis != 0 || totals.ReversedRowCount == 0) && !slices.ContainsFunc(Classes[:], func(class payword.Class) bool {
		return *totals.Reversed.Of(class) > *totals.Credited.Of(class)
	})
}

// checkIssuance checks that the batches and the day's issuance of one shard are a part of its totals.
func (r *AuditResult) checkIssuance(report *Report) {
	if report.InconsistentBatchCount != 0 {
		r.addViolation("shard %d: the reversals of %d batches differ from what they credited", report.Shard, report.InconsistentBatchCount)
	}
	totals := &report.Totals
	for _, class := range Classes {
		if credited, deposited := *report.Batches.Credited.Of(class), *totals.Deposited.Of(class); credited > deposited {
			r.addViolation("shard %d: batches credited %d of %v, which exceeds the deposits of %d", report.Shard, credited, class, deposited)
		}
	}
	if issued := totals.Deposited.Sum() + totals.AdjustedUp.Sum(); report.Issuance.Issued > issued {
		r.addViolation("shard %d: the day's issuance %d exceeds the total of %d", report.Shard, report.Issuance.Issued, issued)
	}
}

// checkLoan checks that the shard borrower has received no more quota than the shard lender has given up.
func (r *AuditResult) checkLoan(first, second []Report, lender, borrower int) {
	early, late := &first[borrower].Issuance, &second[lender].Issuance
	borrowed, lent := readTotal(early.Borrowed, lender), readTotal(late.Lent, borrower)
	if early.Day == late.Day && early.Generation == late.Generation && borrowed > lent {
		r.addViolation("quota from shard %d to shard %d: borrowed %d exceeds lent %d", lender, borrower, borrowed, lent)
	}
}
