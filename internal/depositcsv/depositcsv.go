// Package depositcsv reads deposits from CSV files as spreadsheets save them.
package depositcsv

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/novellastream/chunkpay/internal/admin"
)

// MaxFileSize is the limit on a file, in bytes.
const MaxFileSize = 1 << 30

// The indexes of columnNames.
const (
	accountColumn = iota
	amountColumn
	classColumn
	referenceColumn
)

var columnNames = []string{"account", "amount", "class", "reference"}

// roundedNumber matches what a spreadsheet saves for a number of 12 digits or more.
var roundedNumber = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)

// File holds the deposits of a file, and the line on which each starts.
type File struct {
	Deposits []admin.Deposit
	Lines    []int
}

// Read parses and validates a whole file. The header is the first row that has
// every required column, in any order and case; its delimiter is a comma, a
// semicolon or a tab. Other columns, rows above the header and empty rows are
// ignored. Every deposit gets the value of disputable. An error names the line of
// the first invalid row.
func Read(input io.Reader, disputable bool) (*File, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxFileSize {
		return nil, fmt.Errorf("file exceeds %d bytes; split it", MaxFileSize)
	}
	if !bytes.Contains(data, []byte("\n")) {
		// Excel's format "CSV (Macintosh)" ends lines with a carriage return alone.
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	for _, delimiter := range ",;\t" {
		reader := csv.NewReader(bytes.NewReader(data))
		reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
		reader.TrimLeadingSpace = delimiter != '\t'
		if header := findHeader(reader); header != nil {
			return readRows(reader, header, disputable)
		}
	}
	return nil, fmt.Errorf("none of the first %d rows is a header with the columns %s", maxHeaderRow, strings.Join(columnNames, ", "))
}

const maxHeaderRow = 20

// findHeader reads through the header and returns its normalized names, or nil.
func findHeader(reader *csv.Reader) []string {
	for range maxHeaderRow {
		// A row that does not parse is not the header under this delimiter.
		row, _ := reader.Read()
		var names []string
		for _, name := range row {
			names = append(names, strings.ToLower(strings.TrimSpace(name)))
		}
		if !slices.ContainsFunc(columnNames, func(name string) bool { return !slices.Contains(names, name) }) {
			return names
		}
	}
	return nil
}

func readRows(reader *csv.Reader, header []string, disputable bool) (*File, error) {
	var positions []int
	for _, name := range columnNames {
		position := slices.Index(header, name)
		if slices.Contains(header[position+1:], name) {
			return nil, fmt.Errorf("the header has the column %s twice", name)
		}
		positions = append(positions, position)
	}
	file := new(File)
	linesByReference := map[string]int{}
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return file, nil
		} else if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		for len(row) > 0 && strings.TrimSpace(row[len(row)-1]) == "" {
			row = row[:len(row)-1]
		}
		if len(row) == 0 {
			continue
		}
		if len(row) > len(header) {
			return nil, fmt.Errorf("line %d has %d fields, but the header has %d; write amounts without separators", line, len(row), len(header))
		}
		deposit, err := parseRow(row, positions, disputable)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		if previous, exists := linesByReference[deposit.Reference]; exists {
			return nil, fmt.Errorf("line %d: reference %q repeats line %d", line, deposit.Reference, previous)
		}
		linesByReference[deposit.Reference] = line
		file.Deposits, file.Lines = append(file.Deposits, deposit), append(file.Lines, line)
	}
}

func parseRow(row []string, positions []int, disputable bool) (deposit admin.Deposit, err error) {
	var fields [referenceColumn + 1]string
	for column, position := range positions {
		if position < len(row) {
			fields[column] = strings.TrimSpace(row[position])
		}
		if fields[column] == "" {
			return deposit, fmt.Errorf("%s is empty", columnNames[column])
		}
		if !utf8.ValidString(fields[column]) {
			return deposit, fmt.Errorf(`%s %q is not UTF-8; save the file as "CSV UTF-8"`, columnNames[column], fields[column])
		}
		if strings.Contains(fields[column], "E+") && roundedNumber.MatchString(fields[column]) {
			return deposit, fmt.Errorf("%s %q was rounded by a spreadsheet; format the column as text", columnNames[column], fields[column])
		}
	}
	deposit.Account, deposit.Reference, deposit.Disputable = fields[accountColumn], fields[referenceColumn], disputable
	if deposit.Amount, err = ParseAmount(fields[amountColumn]); err != nil {
		return deposit, err
	}
	if err := deposit.Class.UnmarshalText([]byte(strings.ToLower(fields[classColumn]))); err != nil {
		return deposit, err
	}
	return deposit, deposit.Validate()
}

// ParseAmount parses a number of micro-credits. It accepts no separators,
// because "1.000" is one or one thousand, depending on the locale.
func ParseAmount(text string) (int64, error) {
	amount, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("amount %q is not a whole number of micro-credits from 0 to 2^63-1, written without separators", text)
	}
	return int64(amount), nil
}
