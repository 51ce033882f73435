package depositcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/novellastream/chunkpay/internal/admin"
)

const (
	dayPattern  = `(0?[1-9]|[12]\d|3[01])`
	yearPattern = `((19|[2-9]\d)?\d\d)`
	// monthNamePattern has the abbreviations of English, German, Dutch, French, Spanish, Portuguese and Italian.
	monthNamePattern = `(jan(uary?|v)?|ene|gen|feb(ruary?)?|f[eé]vr?|m[aä]r(ch|s|z)?|mrz|mrt|a[pbv]r(il)?|ma[yig]|mei|ju[nl][eiy]?|juin|juil|giu|lug|` +
		`aug(ust)?|ago|août|sep(t|tember)?|set|o[ck]t(ober)?|o[ut]t|nov(ember)?|d[eé][cz](ember)?|dic)\.?`
	timePattern = `\d{1,4}:[0-5]?\d(:[0-5]?\d)?([.,]\d+)?( ?[ap]m)?`
)

var (
	// dateOrTime matches what a spreadsheet reads as a date or a time, and what it saves for one.
	dateOrTime = regexp.MustCompile(`(?i)^((` + strings.NewReplacer("D", dayPattern, "M", `(0?[1-9]|1[0-2])`, "Y", yearPattern, "N", monthNamePattern).Replace(
		`(D[-/.]M|M[-/.]D)[-/.](Y|\d)|Y[-/.]M[-/.]D|D[-/]M|M[-/](D|Y)|Y[-/]M|D\.?[-/ ]?N([-/ ]?Y)?|N[-/ ]?(D(,? Y)?|Y)|Y[-/ ]N([-/ ]D)?`) +
		`)([ T]` + timePattern + `)?|` + timePattern + `)$`)
	// monthPrefix matches the start of every dateOrTime that starts with a letter.
	monthPrefix = regexp.MustCompile(`(?i)^` + monthNamePattern)
	// formula matches what a spreadsheet evaluates.
	formula = regexp.MustCompile(`^(=|[-+][\d.,() ]+[-+*/^][-+*/^\d.,() ]+$)`)
	// decimalNumber captures the significant digits before and after a decimal separator.
	decimalNumber = regexp.MustCompile(`^[-+]?0*(\d*)[.,](\d*[1-9])0*$`)
)

// maxDecimalDigitCount is what Excel saves of a number with a fraction.
const maxDecimalDigitCount = 10

// checkReferenceIsStable refuses a reference whose rewritten form admin.ListCanonicalForms
// cannot predict, since the ledger would take that form for a new reference.
func (l *layout) checkReferenceIsStable(reference string) error {
	// Most references start with the same word as the previous one, which spares all matching.
	word := strings.TrimSuffix(reference, strings.TrimLeftFunc(reference, unicode.IsLetter))
	if word != "" && (word == l.stableWord || !monthPrefix.MatchString(word)) {
		l.stableWord = word
		return nil
	}
	var kind string
	switch number := decimalNumber.FindStringSubmatch(reference); {
	case dateOrTime.MatchString(reference):
		kind = "a date or a time"
	case formula.MatchString(reference):
		kind = "a formula"
	case number != nil && max(len(number[1]), 1)+len(number[2]) > maxDecimalDigitCount:
		kind = fmt.Sprintf("a decimal number of more than %d digits", maxDecimalDigitCount)
	default:
		return nil
	}
	return fmt.Errorf("reference %q is %s, which a spreadsheet rewrites, so the row could be applied twice; "+
		`remove the row if it was imported before, and otherwise start its reference with a prefix such as "ref-"`, reference, kind)
}

// spreadsheetPrecision is the number of significant digits that a spreadsheet keeps.
const spreadsheetPrecision = 15

// longRoundInteger matches an integer that has further digits after spreadsheetPrecision, all of them zeros.
var longRoundInteger = regexp.MustCompile(fmt.Sprintf(`^-?\d{%d}0+$`, spreadsheetPrecision))

// mayBeRounded reports whether text is what a spreadsheet saves for a longer integer. The ledger would take
// it for another account or reference, and it cannot tell such a copy from a number that really ends in zeros.
func mayBeRounded(text string) bool {
	// A number with an exponent can be a hexadecimal ID. checkText refuses the form that spreadsheets save.
	if len(text) <= spreadsheetPrecision || strings.ContainsAny(text, "eE") {
		return false
	}
	return slices.ContainsFunc(admin.ListCanonicalForms(text), func(form string) bool {
		return strings.HasSuffix(form, "0") && longRoundInteger.MatchString(form)
	})
}
