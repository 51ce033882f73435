package admin

import (
	"regexp"
)

var paddedNumber = regexp.MustCompile(`^0*(\d+)(\.0+)?$`)

// NormalizeReference returns what a spreadsheet saves for a reference that is a
// whole number, such as "123" for "000123" and "123.0". It returns any other
// reference unchanged.
func NormalizeReference(reference string) string {
	if reference == "" || reference[0] != '0' && reference[len(reference)-1] != '0' {
		return reference
	}
	if match := paddedNumber.FindStringSubmatch(reference); match != nil {
		return match[1]
	}
	return reference
}
