package ledger

import (
	"fmt"
	"math"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// Report holds a shard's counters together with sums that are computed from its
// tables, so that [Audit] compares two independent records.
type Report struct {
	Shard uint16 `json:"shard"`
	// MayHaveLostEntries is true from an override, or an inexact restore, of release 0.5 or earlier until the next restore.
	MayHaveLostEntries bool   `json:"may_have_lost_entries"`
	Totals             Totals `json:"totals"`
	Generation         uint16 `json:"generation"`
	// Losses is set by package history, which knows their times.
	Losses []Loss `json:"losses,omitempty"`

	AccountCount int64 `json:"account_count"`
	// InconsistentFundsCount is the number of accounts whose deposits do not fit their balance.
	InconsistentFundsCount int64 `json:"inconsistent_funds_count"`
	// OverdrawnCount is the number of accounts with a negative amount.
	OverdrawnCount int64        `json:"overdrawn_count"`
	Available      ClassAmounts `json:"available"`
	Debt           int64        `json:"debt"`
	// AccountEscrow is summed over accounts, and ChainEscrow over open chains.
	AccountEscrow  int64        `json:"account_escrow"`
	ChainEscrow    ClassAmounts `json:"chain_escrow"`
	OpenChainCount int64        `json:"open_chain_count"`
	// Batches is summed over the batches, and InconsistentBatchCount counts those whose reversal does not fit their rows.
	Batches                BatchTotals `json:"batches"`
	InconsistentBatchCount int64       `json:"inconsistent_batch_count"`
	Issuance               Issuance    `json:"issuance"`
	// Counterparts is indexed by shard.
	Counterparts []CounterpartReport `json:"peers"`
}

// CounterpartReport describes the chains between the reporting shard and one counterpart.
type CounterpartReport struct {
	Flows
	// OpenTokens is the sum of the high-water marks of the counterpart's open chains.
	OpenTokens int64 `json:"open_tokens"`
	// OutboxTokens is the sum of the marks that the counterpart has not acknowledged.
	OutboxTokens int64 `json:"outbox_tokens"`
	// WrittenOff and WrittenOffTokens are the parts of Redeemed and RedeemedTokens that restores have written off.
	WrittenOff       int64 `json:"written_off,omitempty"`
	WrittenOffTokens int64 `json:"written_off_tokens,omitempty"`
}

// ReportCounterparts returns a report with only Shard, Issuance and Counterparts, which is all that the
// first round of [Audit] needs. It scans no account.
func (s *Snapshot) ReportCounterparts() Report {
	report := Report{Shard: s.id, Issuance: s.readIssuance()}
	for index := range s.counterparts {
		report.Counterparts = append(report.Counterparts, s.counterparts[index].buildReport())
	}
	return report
}

// Report scans all accounts and chains.
func (s *Snapshot) Report() Report {
	report := s.ReportCounterparts()
	report.Generation = s.generation
	report.MayHaveLostEntries = s.mayHaveLostEntries
	report.Totals = s.totals
	report.AccountCount = int64(s.accounts.rowCount)
	for index := range s.accounts.rowCount {
		account := &s.accounts.readRow(index).value
		report.Available.Add(account.available)
		report.AccountEscrow += account.escrow
		if min(account.available.Allowance, account.available.Promo, account.available.Cash, account.escrow) < 0 {
			report.OverdrawnCount++
		}
	}
	for index := range s.extensions.rowCount {
		report.Debt += s.extensions.readRow(index).debt
	}
	for index := range s.counterparts {
		report.addEscrow(&s.counterparts[index])
	}
	s.addBatches(&report)
	report.InconsistentFundsCount = s.countInconsistentFunds(report.ChainEscrow.Promo)
	return report
}

func (r *Report) addEscrow(counterpart *counterpart) {
	for _, issued := range counterpart.issued {
		for _, record := range issued.chains.listOpen(issued.sealed, issued.next) {
			*r.ChainEscrow.Of(record.class) += record.value()
			r.OpenChainCount++
		}
	}
}

func (p *counterpart) buildReport() CounterpartReport {
	report := CounterpartReport{Flows: p.flows, WrittenOff: p.writeOff.value, WrittenOffTokens: p.writeOff.tokenCount}
	for _, received := range p.received {
		for _, mark := range received.marks.listOpen(received.sealed, math.MaxUint64) {
			report.OpenTokens += int64(mark)
		}
	}
	for _, item := range p.outbox {
		if item.kind == itemClosed {
			report.OutboxTokens += int64(item.value)
		}
	}
	return report
}

// AuditResult is the verdict of [Audit], with the sums of its second round.
type AuditResult struct {
	Balanced   bool     `json:"balanced"`
	Violations []string `json:"violations"`

	AccountCount   int64        `json:"account_count"`
	OpenChainCount int64        `json:"open_chain_count"`
	Totals         Totals       `json:"totals"`
	Available      ClassAmounts `json:"available"`
	Escrow         ClassAmounts `json:"escrow"`
	Debt           int64        `json:"debt"`
	// RestoreWriteOff is the sum of Totals.RestoreWriteOff.
	RestoreWriteOff int64  `json:"restore_write_off"`
	Losses          []Loss `json:"losses"`
	// UnalignedShards lists the shards with Report.MayHaveLostEntries. Their differences from other shards are no
	// violations, and are not written off before the next restore. UnbookedDifference is the part of those differences
	// that open chains cannot explain, with the sign of RestoreWriteOff.
	UnalignedShards    []uint16 `json:"unaligned_shards,omitempty"`
	UnbookedDifference int64    `json:"unbooked_difference,omitempty"`
}

// Audit checks that no credit was created or lost. Each argument has one report
// for each shard, in shard order, from linearizable reads, and every read of
// second must begin after all reads of first have ended. The cluster may be
// under load: across shards, Audit compares only counters that never decrease,
// the smaller side from the first round with the larger side from the second.
// On an idle cluster, or with first equal to second, those bounds are exact.
func Audit(first, second []Report) AuditResult {
	if !coversAllShards(first, len(second)) || !coversAllShards(second, len(second)) {
		result := AuditResult{Losses: []Loss{}}
		result.addViolation("%d and %d reports do not cover every shard in order", len(first), len(second))
		return result
	}
	result := AuditEachShard(second)
	var writtenOff int64
	for payer := range second {
		for payee := range second {
			result.checkPair(first, second, payer, payee)
			result.checkLoan(first, second, payer, payee)
			writtenOff += second[payee].Counterparts[payer].WrittenOff
		}
	}
	if writtenOff != result.RestoreWriteOff {
		result.addViolation("the write-off of all pairs of shards is %d, expected %d", writtenOff, result.RestoreWriteOff)
	}
	result.Balanced = len(result.Violations) == 0
	return result
}

// AuditEachShard is [Audit] without the checks between shards, for states of unrelated times.
func AuditEachShard(reports []Report) AuditResult {
	result := AuditResult{Violations: []string{}, Losses: []Loss{}}
	for index := range reports {
		report := &reports[index]
		result.checkShard(report)
		result.checkIssuance(report)
		result.AccountCount += report.AccountCount
		result.OpenChainCount += report.OpenChainCount
		result.Totals.Add(report.Totals)
		result.Available.Add(report.Available)
		result.Escrow.Add(report.ChainEscrow)
		result.Debt += report.Debt
		if report.MayHaveLostEntries {
			result.UnalignedShards = append(result.UnalignedShards, report.Shard)
		}
	}
	result.RestoreWriteOff = result.Totals.RestoreWriteOff.Sum()
	result.addLosses(reports)
	result.Balanced = len(result.Violations) == 0
	return result
}

func coversAllShards(reports []Report, shardCount int) bool {
	for index := range reports {
		if int(reports[index].Shard) != index || len(reports[index].Counterparts) != shardCount {
			return false
		}
	}
	return len(reports) == shardCount && shardCount > 0
}

func (r *AuditResult) addViolation(format string, arguments ...any) {
	r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
}

// checkShard checks the equalities that hold within one shard after every entry.
func (r *AuditResult) checkShard(report *Report) {
	checkEqual := func(name string, actual, expected int64) {
		if actual != expected {
			r.addViolation("shard %d: %s is %d, expected %d", report.Shard, name, actual, expected)
		}
	}
	totals := &report.Totals
	expected := totals.subtractOutflows(totals.Settled)
	for _, class := range Classes {
		checkEqual(class.String()+" in balances and escrow", *report.Available.Of(class)+*report.ChainEscrow.Of(class), *expected.Of(class))
	}
	var escrow, redeemed int64
	for _, counterpart := range report.Counterparts {
		escrow += counterpart.Escrowed - counterpart.Refunded - counterpart.Settled
		redeemed += counterpart.Redeemed
	}
	checkEqual("the number of overdrawn accounts", report.OverdrawnCount, 0)
	checkEqual("the number of accounts with inconsistent deposits", report.InconsistentFundsCount, 0)
	checkEqual("the escrow of accounts", report.AccountEscrow, report.ChainEscrow.Sum())
	checkEqual("the escrow towards all shards", escrow, report.ChainEscrow.Sum())
	checkEqual("the value redeemed from all shards", redeemed, totals.Redeemed.Sum())
	checkEqual("earnings plus fees", totals.Earned.Sum()+totals.Fees, totals.Redeemed.Sum())
	checkEqual("debt", report.Debt, totals.DebtIncurred-totals.DebtRepaid.Sum())
}

// excludeWriteOff returns a copy of r with only the redemptions that the counterpart funds.
func (r CounterpartReport) excludeWriteOff() CounterpartReport {
	r.Redeemed -= r.WrittenOff
	r.RedeemedTokens -= r.WrittenOffTokens
	return r
}

// checkPair checks the chains from the shard payer to the shard payee.
func (r *AuditResult) checkPair(first, second []Report, payer, payee int) {
	earlyPayer, latePayer := &first[payer].Counterparts[payee], &second[payer].Counterparts[payee]
	earlyPayee, latePayee := first[payee].Counterparts[payer].excludeWriteOff(), second[payee].Counterparts[payer].excludeWriteOff()
	funded := latePayer.Escrowed - latePayer.Refunded
	if payer != payee && (second[payer].MayHaveLostEntries || second[payee].MayHaveLostEntries) {
		r.UnbookedDifference += max(0, earlyPayee.Redeemed-funded) - max(0, earlyPayer.Settled-latePayee.Redeemed)
		return
	}
	checkAtMost := func(name string, actual int64, limitName string, limit int64) {
		if actual > limit {
			r.addViolation("chains from shard %d to shard %d: %s %d exceeds %s %d", payer, payee, name, actual, limitName, limit)
		}
	}
	checkAtMost("redeemed value", earlyPayee.Redeemed, "unrefunded escrow", funded)
	checkAtMost("settled value", earlyPayer.Settled, "redeemed value", latePayee.Redeemed)
	checkAtMost("settled token count", earlyPayer.SettledTokens, "closed token count", latePayee.RedeemedTokens-latePayee.OpenTokens)
	checkAtMost("acknowledged token count", earlyPayee.RedeemedTokens-earlyPayee.OpenTokens-earlyPayee.OutboxTokens,
		"settled token count", latePayer.SettledTokens)
	if earlyPayer.SettledTokens == latePayee.RedeemedTokens {
		checkAtMost("fully settled redeemed value", latePayee.Redeemed, "settled value", earlyPayer.Settled)
	}
}

// countInconsistentFunds returns the number of accounts that break an invariant of
// funds or lot, plus 1 if the funds do not add up to promoEscrow.
func (s *state) countInconsistentFunds(promoEscrow int64) (count int64) {
	for index := range s.funds.rowCount {
		funds := &s.funds.readRow(index).value
		account := &s.accounts.readRow(funds.accountIndex).value
		promoEscrow -= funds.promoEscrow
		if t := s.timelines[s.funds.readRow(index).key]; t != nil {
			if !t.matchesEscrow(account, funds) {
				count++
			}
			continue
		}
		var lotSums ClassAmounts
		for number := funds.firstLot; number != 0; number = s.lots.readRow(number - 1).value.next {
			lot := &s.lots.readRow(number - 1).value
			*lotSums.Of(lot.class) += lot.remaining
		}
		if slices.ContainsFunc(Classes[:], func(class payword.Class) bool {
			deposits := funds.getDeposits(account, class)
			return deposits > funds.getHoldings(account, class) || *lotSums.Of(class) > deposits
		}) {
			count++
		}
	}
	if s.version >= op.Version2 && promoEscrow != 0 {
		count++
	}
	return count
}
