package depositcsv_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestNumberThatMayBeRoundedNeedsExactNumbers(t *testing.T) {
	for number, mayBeRounded := range map[string]bool{
		"1234567890123450000": true, "2234567890123460000": true, "2027010900000010": true, "1000000000000000": true,
		"-2027010900000010": true, `"1,234,567,890,123,450,000"`: true, "1234567890123450000.00": true,

		"1234567890123456789": false, "1234567890123456780": false, "202701090000010": false, "00000000000000001230": false,
		"r2027010900000010": false, "1234567890123e20": false,
	} {
		for _, format := range []string{
			"account,amount,class,reference\nbob,1,cash,%s", "account,amount,class,reference\n%s,1,cash,r1", "account,amount,reference\nbob,1,%s",
		} {
			for _, hasExactNumbers := range []bool{false, true} {
				text := fmt.Sprintf(format, number)
				file, err := depositcsv.Open(strings.NewReader(text), depositcsv.Options{MayHaveInvoices: true, HasExactNumbers: hasExactNumbers})
				if err == nil {
					testutil.RequireNoError(t, file.Close())
				} else if !strings.Contains(err.Error(), "line 2") || !strings.Contains(err.Error(), "may have rounded it") {
					t.Errorf("%q: the error is %q, expected the line and the cause", text, err)
				}
				testutil.RequireEqual(t, "refusal of "+text, err != nil, mayBeRounded && !hasExactNumbers)
			}
		}
	}
}
