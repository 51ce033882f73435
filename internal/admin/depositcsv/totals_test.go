package depositcsv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
)

func readTotals(text string, options Options) (Totals, error) {
	file, err := Open(strings.NewReader(text), options)
	if err != nil {
		return Totals{}, err
	}
	defer file.Close()
	return file.Totals, nil
}

func TestBatchIDDependsOnlyOnTheDeposits(t *testing.T) {
	const text = "account,amount,class,reference\nalice,5,cash,a\nbob,70,allowance,b\n"
	expected := Totals{
		Batch: 0x385d8d8e354cdafe, RowCount: 2, Total: 75, Amounts: ledger.ClassAmounts{Cash: 5, Allowance: 70}, LargestAmount: 70, LargestLine: 3,
	}
	saved := "\ufeffReference;Class;Account;Amount;Note\r\na;cash;alice;5;x\r\nb;allowance;bob;70;\r\n\r\n"
	for _, equal := range []string{text, saved} {
		testutil.RequireEqual(t, "totals", testutil.Must(readTotals(equal, Options{})), expected)
	}
	for _, change := range [][2]string{{"alice", "alicf"}, {",5,", ",6,"}, {"cash", "promo"}, {",a\n", ",c\n"}} {
		changed := testutil.Must(readTotals(strings.Replace(text, change[0], change[1], 1), Options{}))
		testutil.RequireEqual(t, fmt.Sprint("ID is equal after ", change), changed.Batch == expected.Batch, false)
	}
	disputable := testutil.Must(readTotals(text, Options{Disputable: true}))
	testutil.RequireEqual(t, "ID is equal with Disputable", disputable.Batch == expected.Batch, false)
}

func TestSumThatOverflowsIsRefused(t *testing.T) {
	var text strings.Builder
	text.WriteString("account,amount,class,reference\n")
	for index := range 10_000 {
		fmt.Fprintf(&text, "alice,%d,cash,card-%d\n", int64(ledger.MaxAmount), index)
	}
	_, err := readTotals(text.String(), Options{})
	testutil.RequireEqual(t, "error", fmt.Sprint(err), "line 9225: the sum of the amounts exceeds 9223372036854775807; they must be in micro-credits")
}
