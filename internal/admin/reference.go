package admin

import (
	"math/big"
	"regexp"
	"slices"
	"strings"
)

var (
	// numberPatterns match a number with a decimal point, and one with a decimal comma.
	numberPatterns = []*regexp.Regexp{compileNumberPattern(`\.`, `,`), compileNumberPattern(`,`, `.`)}
	nonDigit       = regexp.MustCompile(`\D`)
)

// compileNumberPattern captures the prefix, integer part, fraction, exponent and suffix of a number.
func compileNumberPattern(decimalSeparator, groupSeparator string) *regexp.Regexp {
	return regexp.MustCompile(`^([-+(\p{Sc}\p{Zs}]*)(\d*|[1-9]\d{0,2}(?:[` + groupSeparator + `'\p{Zs}]\d{3})+)(?:` + decimalSeparator +
		`(\d*))?([eE][-+]?\d{1,3})?([)%\p{Sc}\p{Zs}]*)$`)
}

func isDigits(text string) bool { return strings.Trim(text, "0123456789") == "" }

// ListCanonicalForms returns the values that a spreadsheet may read in reference,
// such as "123" for "000123", "+123" and "'123.0". A number such as "1,000" has one
// value for each decimal separator. Other text only loses its leading apostrophes.
func ListCanonicalForms(reference string) (forms []string) {
	text := strings.TrimLeft(reference, "'")
	if text == "" {
		return []string{reference}
	}
	if text[0] >= 'A' && text[0] <= 'z' || text[0] != '0' && isDigits(text) {
		return []string{text}
	}
	for _, pattern := range numberPatterns {
		if match := pattern.FindStringSubmatch(text); match != nil && match[2]+match[3] != "" {
			forms = append(forms, formatNumber(match[1], nonDigit.ReplaceAllString(match[2], "")+"."+match[3]+match[4], match[5]))
		}
	}
	if forms == nil {
		return []string{text}
	}
	return slices.Compact(forms)
}

func formatNumber(prefix, magnitude, suffix string) string {
	value, _ := new(big.Rat).SetString(magnitude) // numberPatterns admit only valid input.
	if strings.ContainsAny(prefix, "-(") {
		value.Neg(value)
	}
	if strings.Contains(suffix, "%") {
		value.Quo(value, big.NewRat(100, 1))
	}
	fractionLength, _ := value.FloatPrec()
	return value.FloatString(fractionLength)
}

// maxPaddedLength is the length of the longest 64-bit number.
const maxPaddedLength = 20

// ListPaddedForms returns the other spellings of reference, if it is an integer, with
// leading zeros, a plus sign, an apostrophe, or a fraction of one or two zeros.
func ListPaddedForms(reference string) (padded []string) {
	for _, form := range ListCanonicalForms(reference) {
		if form == "" || !isDigits(form) {
			continue
		}
		padded = append(padded, "+"+form, "'"+form, form+".0", form+".00")
		for len(form) < maxPaddedLength {
			form = "0" + form
			padded = append(padded, form)
		}
	}
	return slices.DeleteFunc(padded, func(form string) bool { return form == reference })
}
