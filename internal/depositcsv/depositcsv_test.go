package depositcsv_test

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/depositcsv"
	"github.com/novellastream/chunkpay/payword"
)

const cleanFile = "account,amount,class,reference\nzoé,1500,cash,r1\nb,20,promo,r2\n"

func TestReadSavedForms(t *testing.T) {
	expected := []admin.Deposit{
		{Account: "zoé", Amount: 1500, Class: payword.Cash, Reference: "r1"},
		{Account: "b", Amount: 20, Class: payword.Promo, Reference: "r2"},
	}
	utf16File, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(cleanFile, ",", "\t"))
	for name, text := range map[string]string{
		"clean":               cleanFile,
		"BOM and CRLF":        "\ufeff" + strings.ReplaceAll(cleanFile, "\n", "\r\n"),
		"CR":                  strings.ReplaceAll(cleanFile, "\n", "\r"),
		"semicolons":          "sep=;\n" + strings.ReplaceAll(cleanFile, ",", ";"),
		"UTF-16 with tabs":    utf16File,
		"title and empty row": "March top-ups\n\n" + cleanFile + ",,,\n \n",
		"edited columns":      "Reference, Note, CLASS ,Amount,Account,\nr1,\"a, b\",Cash, 1500 ,zoé,\nr2,,promo,20,b",
	} {
		if file, err := depositcsv.Read(strings.NewReader(text), false); err != nil || !slices.Equal(file.Deposits, expected) {
			t.Errorf("%s: Read = (%+v, %v), expected %+v", name, file, err, expected)
		}
	}
}

func TestReadNamesTheInvalidRow(t *testing.T) {
	for row, expectedMessage := range map[string]string{
		"c,1.000,cash,r3":               `line 4: amount "1.000"`,
		"c,-5,cash,r3":                  `line 4: amount "-5"`,
		"c,9223372036854775808,cash,r3": "line 4: amount",
		"c,0,cash,r3":                   "line 4: amount 0 is not between",
		"c,1000000000000001,cash,r3":    "line 4: amount 1000000000000001 is not between",
		"1.23457E+11,5,cash,r3":         `line 4: account "1.23457E+11" was rounded`,
		"c,1,000,cash,r3":               "line 4 has 5 fields",
		"c,5,gold,r3":                   `line 4: credit class "gold"`,
		"c,5,cash,r1":                   `line 4: reference "r1" repeats line 2`,
		"Total,1520,,":                  "line 4: class is empty",
		"zo\xe9,5,cash,r3":              `line 4: account "zo\xe9" is not UTF-8`,
		`c,5,cash,"r3`:                  "line 4",
	} {
		if _, err := depositcsv.Read(strings.NewReader(cleanFile+row), false); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("row %q: Read = %v, expected an error with %q", row, err, expectedMessage)
		}
	}
}

func TestReadRefusesADisputablePromo(t *testing.T) {
	if _, err := depositcsv.Read(strings.NewReader(cleanFile), true); err == nil || !strings.Contains(err.Error(), "line 3: a promo deposit") {
		t.Errorf("Read = %v, expected it to refuse line 3", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(cleanFile)
	f.Fuzz(func(t *testing.T, text string) {
		file, err := depositcsv.Read(strings.NewReader(text), false)
		if err != nil {
			return
		}
		for _, deposit := range file.Deposits {
			if err := deposit.Validate(); err != nil {
				t.Errorf("Read accepted %+v, which a broker refuses: %v", deposit, err)
			}
		}
	})
}
