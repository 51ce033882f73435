package spreadsheet

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestDecodeTextJoinsLineEndsAcrossReads(t *testing.T) {
	text, err := io.ReadAll(DecodeText(iotest.OneByteReader(strings.NewReader("\ufeffa\r\nb\rc\n\r\r\nd"))))
	if expected := "a\nb\nc\n\n\nd"; err != nil || string(text) != expected {
		t.Errorf("DecodeText = (%q, %v), expected %q", text, err, expected)
	}
}
