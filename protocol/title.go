package protocol

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// ValidateTitle refuses a title that exceeds MaxTitleLength, is not UTF-8, or has a control
// character or U+FFFD, which is what JSON makes of invalid UTF-8. A valid title has the
// same bytes after every encoding.
func ValidateTitle(title string) *Error {
	if len(title) > MaxTitleLength {
		return Errorf(CodeTooLarge, "title has %d bytes, maximum %d", len(title), MaxTitleLength)
	}
	if strings.ContainsFunc(title, func(character rune) bool { return character == utf8.RuneError || unicode.IsControl(character) }) {
		return Errorf(CodeInvalidArgument, "title %q is not UTF-8 without control characters", title)
	}
	return nil
}
