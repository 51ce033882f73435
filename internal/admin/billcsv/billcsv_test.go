package billcsv

import (
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger"
)

func TestWriteEscapesFormulas(t *testing.T) {
	for account, expectedField := range map[string]string{
		"alice-b@example.com": "alice-b@example.com",
		"=1+1":                "'=1+1",
		"+4915":               "'+4915",
		" @SUM(A1)":           `" '@SUM(A1)"`,
		"a;-2":                "a;'-2",
		"'quoted":             "''quoted",
		`b,"c"`:               `"b,""c"""`,
	} {
		var output strings.Builder
		err := Write(&output, 3, []ledger.BillCredit{{Account: account, Amount: 70}})
		if expected := "account,period,amount\n" + expectedField + ",3,70\n"; err != nil || output.String() != expected {
			t.Errorf("Write for account %q gave %q and error %v, expected %q", account, output.String(), err, expected)
		}
	}
}
