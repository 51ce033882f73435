package main

import (
	"strconv"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// A payee has redeemed 700 of an allowance whose open a restore has lost.
func TestRowsOfAPeriodReportSumToItsLiabilityAfterARestore(t *testing.T) {
	totals := ledger.Totals{
		Deposited: ledger.ClassAmounts{Allowance: 1000}, Redeemed: ledger.ClassAmounts{Allowance: 700},
		Earned: ledger.ClassAmounts{Cash: 630}, Fees: 70, RestoreWriteOff: ledger.ClassAmounts{Allowance: 700},
	}
	testutil.RequireEqual(t, "liability", totals.Liability(), ledger.ClassAmounts{Allowance: 1000, Cash: 630})
	var output strings.Builder
	printPeriodReport(&output, &admin.PeriodReport{Movements: totals, ClosingLiability: totals.Liability()})
	_, table, _ := strings.Cut(output.String(), "TOTAL\n")
	rows, _, _ := strings.Cut(table, "closing liability")
	var sum int
	for row := range strings.Lines(strings.TrimSpace(rows)) {
		fields := strings.Fields(row)
		sum += testutil.Must(strconv.Atoi(fields[len(fields)-1]))
	}
	testutil.RequireEqual(t, "sum of the rows", sum, 1630)
}
