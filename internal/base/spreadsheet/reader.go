package spreadsheet

import (
	"encoding/csv"
	"io"
	"strings"
)

// Delimiters are the characters that may separate cells.
const Delimiters = ",;\t"

// NewReader returns a reader whose rows may differ in length, and which reuses its record.
func NewReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

// SplitLine returns the fields of a line that may be free text, such as a title.
func SplitLine(line string, delimiter rune) []string {
	reader := NewReader(strings.NewReader(line), delimiter)
	reader.LazyQuotes = true
	fields, _ := reader.Read() // With LazyQuotes, only an empty line fails.
	return fields
}
