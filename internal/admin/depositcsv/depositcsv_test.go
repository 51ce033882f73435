package depositcsv_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
)

const cleanFile = "account,amount,class,reference\nzoé,1500,cash,r1\nb,20,promo,r2\n"

func readDeposits(text string, disputable bool) (deposits []admin.Deposit, err error) {
	file, err := depositcsv.Open(strings.NewReader(text), depositcsv.Options{Disputable: disputable})
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for row, err := range file.ReadRows() {
		if err != nil {
			panic(err)
		}
		deposits = append(deposits, row.Deposit)
	}
	return deposits, nil
}

func TestReadSavedForms(t *testing.T) {
	expected := []admin.Deposit{
		{Account: "zoé", Amount: 1500, Class: payword.Cash, Reference: "r1"},
		{Account: "b", Amount: 20, Class: payword.Promo, Reference: "r2"},
	}
	utf16File, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(cleanFile, ",", "\t"))
	for name, text := range map[string]string{
		"clean":                    cleanFile,
		"BOM and CRLF":             "\ufeff" + strings.ReplaceAll(cleanFile, "\n", "\r\n"),
		"CR":                       strings.ReplaceAll(cleanFile, "\n", "\r"),
		"CR, and LF in a cell":     "account,amount,class,reference,note,plan\rzoé,1500,cash,r1,\"late,\nsee ticket\",basic\rb,20,promo,r2,,basic\r",
		"CR, and CRLF at the end":  "account,amount,class,reference,note\rzoé,1500,cash,r1,March\rb,20,promo,r2,March\r\n",
		"LF after the header only": "account,amount,class,reference,note\nzoé,1500,cash,r1,March\rb,20,promo,r2,March\r",
		"semicolons":               "sep=;\n" + strings.ReplaceAll(cleanFile, ",", ";"),
		"UTF-16 with tabs":         utf16File,
		"title and empty row":      "March top-ups\n\n" + cleanFile + ",,,\n \n",
		"quoted title":             "Export of \"March\",2027-03-01\n" + cleanFile,
		"edited columns":           "Reference, Note, CLASS ,Amount,Account,\nr1,\"a, b\",Cash, 1500 ,zoé,\nr2,,promo,20,b",
	} {
		if deposits, err := readDeposits(text, false); err != nil || !slices.Equal(deposits, expected) {
			t.Errorf("%s: Read = (%+v, %v), expected %+v", name, deposits, err, expected)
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
		"#N/A,5,cash,r3":                `line 4: account "#N/A" is a spreadsheet's error value`,
		"c,5,cash,#REF!":                `line 4: reference "#REF!" is a spreadsheet's error value`,
		"c,5,cash,r1\x00":               `line 4: reference "r1\x00" has a control character`,
		"\x1b[1mc\x1b[0m,5,cash,r3":     `line 4: account "\x1b[1mc\x1b[0m" has a control character`,
		"bob\u00a0smith,5,cash,r3":      `line 4: account "bob\u00a0smith" has a special space`,
		"\ufeffc,5,cash,r3":             `line 4: account "\ufeffc" has a special space`,
		"c,5,cash,r1\u200b":             `line 4: reference "r1\u200b" has a special space`,
		"c,1,000,cash,r3":               "line 4: the row has 5 fields",
		"c,5,gold,r3":                   `line 4: credit class "gold"`,
		"c,5,cash,r1":                   `line 4: reference "r1" repeats line 2`,
		"Total,1520,,":                  "line 4: class is empty",
		"zo\xe9,5,cash,r3":              `line 4: account "zo\xe9" is not UTF-8`,
		`c,5,cash,"r3`:                  "line 4",
	} {
		if _, err := readDeposits(cleanFile+row, false); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("row %q: Read = %v, expected an error with %q", row, err, expectedMessage)
		}
	}
}

func TestReadRefusesAnAmbiguousFile(t *testing.T) {
	const noteHeader = "account,class,reference,amount,note\n"
	for text, expectedMessage := range map[string]string{
		"a1,100,cash,r0\n" + cleanFile:                               "line 1 holds a deposit",
		"Title\na1,1.5,cash,r\"0\n" + cleanFile:                      "line 2 holds a deposit",
		"a1,100,csah,r0\n" + cleanFile:                               "line 1 holds a deposit",
		"a1,1.5,csah,r0\n" + cleanFile:                               "line 1 holds a deposit",
		"account,amount,class,reference,Disputable?\nx,5,cash,r,yes": `line 1: the column "Disputable?" would be ignored`,
		noteHeader + "x,cash,r,5,000":                                "line 2: 5,000 may be one amount",
		noteHeader + "x,cash,r,5,000.00,":                            "line 2: 5,000.00 may be one amount",
		"account,class,amount,reference,note\nx,cash,5,000,r":        "line 2: 5,000 may be one amount",
		"account,class,reference,amount,\nx,cash,r,5,000":            "line 2: the row has 5 fields",
		cleanFile + "c,5,cash,000123\nc,5,cash,123":                  `line 5: reference "123" repeats line 4`,
		cleanFile + `c,5,cash,"=""0123"""`:                           "line 4: reference",
		"Title\n" + cleanFile + `c,5,cash,r"3`:                       "line 5: bare",
		"account,amount,class,reference,disputable\nx,5,cash,r,?":    `line 2: disputable is "?"`,
		cleanFile + `"` + strings.Repeat("c,5,cash,r\n", 200_000):    "after line 3: the row exceeds",
	} {
		if _, err := readDeposits(text, false); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("file %.100q: Open = %v, expected an error with %q", text, err, expectedMessage)
		}
	}
}

func TestReadTheDisputableColumn(t *testing.T) {
	const text = "account,class,amount,reference,Disputable\na,cash,5000,100,TRUE\na,cash,5,101,\na,promo,5,r,no\n"
	deposits := testutil.Must(readDeposits(text, false))
	testutil.RequireEqual(t, "flags", [3]bool{deposits[0].Disputable, deposits[1].Disputable, deposits[2].Disputable}, [3]bool{true, false, false})
	if _, err := readDeposits(text, true); err == nil || !strings.Contains(err.Error(), "line 4: disputable") {
		t.Errorf("Open = %v, expected it to refuse line 4", err)
	}
}

func TestReadTheExpiryColumn(t *testing.T) {
	const header = "account,amount,class,reference,Expires_At\n"
	deposits := testutil.Must(readDeposits(header+"a,5,promo,r1,2027-04-01\na,5,promo,r2,\n", false))
	testutil.RequireEqual(t, "expiries", [2]time.Time{deposits[0].ExpiresAt, deposits[1].ExpiresAt}, [2]time.Time{time.Date(2027, 4, 1, 0, 0, 0, 0, time.UTC)})
	for row, expectedMessage := range map[string]string{"a,5,promo,r,4/1/2027": `line 2: expiry "4/1/2027"`, "a,5,cash,r,2027-04-01": "line 2: a deposit of cash cannot expire"} {
		if _, err := readDeposits(header+row, false); err == nil || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("row %q: Open = %v, expected an error with %q", row, err, expectedMessage)
		}
	}
}

func TestReferenceWithAnUnpredictableRewriteIsRefused(t *testing.T) {
	readReference := func(reference string) error {
		_, err := readDeposits(cleanFile+`c,5,cash,"`+reference+`"`, false)
		return err
	}
	for _, reference := range []string{
		"2027-03", "2027-03-01", "3/1/2027", "01.03.27", "1-3", "12/27", "Mar-27", "1-Mar", "MARCH1", "01. Mrz", "janv.-27", "March 1, 2027",
		"2027-03-01T10:00:00", "3/1/2027 10:00 AM", "12:30", "=1+2", "+49-12", "20270301.123456", "1.2345678901234568e+18",
	} {
		if err := readReference(reference); err == nil || !strings.Contains(err.Error(), "line 4: reference") {
			t.Errorf("reference %q: Open = %v, expected it to refuse line 4", reference, err)
		}
	}
	for _, reference := range []string{"2027-0001", "2027-13", "20270301", "4711.10", "ref-2027-03-01", "2027-03-01-17", "march-alice", "mar-1234", "12-345", "1234e567"} {
		if err := readReference(reference); err != nil {
			t.Errorf("reference %q: Open = %v, expected nil", reference, err)
		}
	}
}

func TestSpellingsOfOneNumberAreARepeat(t *testing.T) {
	for first, second := range map[string]string{"4711.10": "4711.1", "+5": "5", "1,234": "1234", "1.234": "1234", "$7.00": "7", "5%": ".05", "'x": "x", "0": "-0.0"} {
		text := fmt.Sprintf("%sc,5,cash,%q\nc,5,cash,%q\n", cleanFile, first, second)
		if _, err := readDeposits(text, false); err == nil || !strings.Contains(err.Error(), "repeats line 4") {
			t.Errorf("references %q and %q: Open = %v, expected a repeat", first, second, err)
		}
	}
}

func TestColumnThatResemblesAnOptionalOneIsRefused(t *testing.T) {
	readColumn := func(name string) error {
		_, err := readDeposits("account,amount,class,reference,"+name+"\na,5,promo,r,2027-04-01", false)
		return err
	}
	for _, name := range []string{"expiry", "Expiration Date", "expire", "exprires", "exp_date", "valid until", "ValidTo", "end_date", "disputeable", "dispute", "chargeback"} {
		if err := readColumn(name); err == nil || !strings.Contains(err.Error(), "would be ignored") {
			t.Errorf("column %q: Open = %v, expected a refusal", name, err)
		}
	}
	for _, name := range []string{"note", "exported_at", "expense", "experiment", "date", "display name", "vendor", "settled"} {
		if err := readColumn(name); err != nil {
			t.Errorf("column %q: Open = %v, expected nil", name, err)
		}
	}
}

func TestInvoiceAboveTheHeaderIsRefused(t *testing.T) {
	for _, amount := range []string{"1000", `"1,000"`, "10.00", "$10", "1\u00a0000 €", "1E+06"} {
		text := "a," + amount + ",r0\naccount,amount,reference\nb,5,r1\n"
		if _, err := depositcsv.Open(strings.NewReader(text), depositcsv.Options{HasInvoices: true}); err == nil || !strings.Contains(err.Error(), "line 1 holds") {
			t.Errorf("amount %s: Open = %v, expected it to refuse line 1", amount, err)
		}
	}
}

func TestDepositsAreNotReadAsInvoices(t *testing.T) {
	if _, err := depositcsv.Open(strings.NewReader(cleanFile), depositcsv.Options{HasInvoices: true}); err == nil || !strings.Contains(err.Error(), "holds deposits") {
		t.Errorf("Open = %v, expected it to refuse the column class", err)
	}
}

func TestLargeFileIsCheckedWholeAndNotHeldInMemory(t *testing.T) {
	const rowCount = 200_000
	rows := testutil.Must(os.Create(filepath.Join(t.TempDir(), "rows.csv")))
	defer rows.Close()
	output := bufio.NewWriter(rows)
	fmt.Fprintln(output, "account,amount,class,reference")
	for index := range rowCount {
		fmt.Fprintf(output, "viewer-%080d,5000,cash,r%d\n", index, index)
	}
	testutil.RequireNoError(t, output.Flush())
	size := testutil.Must(rows.Stat()).Size()

	file := testutil.Must(depositcsv.Open(io.NewSectionReader(rows, 0, size), depositcsv.Options{}))
	defer file.Close()
	var memory runtime.MemStats
	runtime.GC()
	if runtime.ReadMemStats(&memory); int64(memory.HeapAlloc) > size/2 {
		t.Errorf("the heap holds %d bytes for a file of %d", memory.HeapAlloc, size)
	}
	_, err := depositcsv.Open(io.MultiReader(io.NewSectionReader(rows, 0, size), strings.NewReader("a,1,cash,r9\na,1,cash,r3\n")), depositcsv.Options{})
	testutil.RequireEqual(t, "error", fmt.Sprint(err), `line 200002: reference "r9" repeats line 11`)
}

func TestReadRefusesADisputablePromo(t *testing.T) {
	if _, err := readDeposits(cleanFile, true); err == nil || !strings.Contains(err.Error(), "line 3: a promo deposit") {
		t.Errorf("Read = %v, expected it to refuse line 3", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(cleanFile)
	f.Fuzz(func(t *testing.T, text string) {
		deposits, err := readDeposits(text, false)
		if err != nil {
			return
		}
		for _, deposit := range deposits {
			if err := deposit.Validate(); err != nil {
				t.Errorf("Read accepted %+v, which a broker refuses: %v", deposit, err)
			}
		}
	})
}

func TestNoteMayHaveALineWithANumber(t *testing.T) {
	deposits, err := readDeposits("account,amount,class,reference,note\na,5,cash,r1,\"Sent to\nFlat 2, 10, High Street, London\"\n", false)
	if err != nil || len(deposits) != 1 {
		t.Errorf("the file gave (%+v, %v), expected one deposit", deposits, err)
	}
}

func TestDittoMarkIsNoAccountOrReference(t *testing.T) {
	for _, row := range []string{`"""",5,cash,r2`, `b,5,cash,""""`, `”,5,cash,r2`} {
		if deposits, err := readDeposits("account,amount,class,reference\na,5,cash,r1\n"+row, false); err == nil || !strings.Contains(err.Error(), "ditto mark") {
			t.Errorf("the row %s gave (%+v, %v), expected an error about its ditto mark", row, deposits, err)
		}
	}
}

func TestStrayQuotesHideNoRow(t *testing.T) {
	for _, text := range []string{
		"account,amount,class,reference,note\na,5,cash,r1,\"\nb,5,cash,r2,\"\n",
		"account,amount,note,class,reference\na,5,\",cash,r1\nb,5,\",cash,r2\n",
		"name,account,amount,class,reference,note\n\"Smith, A\",a,5,cash,r1,\"\nB,b,5,cash,r2,\"\n",
		"account,amount,class,reference\n\",5,cash,r1\n\",5,cash,r2\n",
		"account,amount,class,reference\na,5,cash,\"\nb,5,cash,\"\n",
		"account,amount,class,reference,note\na,5,cash,r1,\"\nb,5.0,cash,,\"\n",
		"account,reference,class,amount,note\na,r1,cash,5,\"\nb,r2,cash,\"\n",
		"note,account,amount,class,reference\n\",a,5,cash,r1\n\",b,5,cash,r2\n",
	} {
		if deposits, err := readDeposits(text, false); err == nil || !strings.Contains(err.Error(), "line 2: a quoted cell continues") {
			t.Errorf("Read(%q) = (%+v, %v), expected an error about line 2", text, deposits, err)
		}
	}
}
