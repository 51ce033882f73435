package locality

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/novellastream/chunkpay/internal/base/spreadsheet"
)

// The columns of the list.
const (
	prefixColumn = iota
	networkColumn
	regionColumn
	policyColumn
	columnCount
)

var columnNames = [columnCount]string{"prefix", "network", "region", "policy"}

// maxHeaderLine is the last line on which the header may be.
const maxHeaderLine = 20

// row holds the trimmed cells of one line, by column.
type row [columnCount]string

// layout holds the index of each column in a line, or -1.
type layout struct {
	indexes    [columnCount]int
	fieldCount int
}

// readRows passes each row below the header to addRow, and adds the line to its error.
func readRows(content []byte, addRow func(row) error) error {
	text, err := io.ReadAll(spreadsheet.DecodeText(bytes.NewReader(content)))
	if err != nil {
		return err
	}
	rest := string(text)
	for lineNumber := 1; lineNumber <= maxHeaderLine; lineNumber++ {
		var line string
		line, rest, _ = strings.Cut(rest, "\n")
		for _, delimiter := range spreadsheet.Delimiters {
			columns, isHeader, err := parseHeader(spreadsheet.SplitLine(line, delimiter))
			if err != nil {
				return fmt.Errorf("line %d: %w", lineNumber, err)
			}
			if isHeader && !strings.HasPrefix(line, "#") {
				return columns.readRows(spreadsheet.NewReader(strings.NewReader(rest), delimiter), lineNumber, addRow)
			}
		}
	}
	return fmt.Errorf("none of the first %d lines is a header such as %s", maxHeaderLine, strings.Join(columnNames[:], ","))
}

// parseHeader returns an error for a line that is neither a header nor a title above it.
func parseHeader(fields []string) (columns layout, isHeader bool, err error) {
	columns = layout{indexes: [columnCount]int{-1, -1, -1, -1}, fieldCount: len(fields)}
	knownCount, unknownName := 0, ""
	for index, field := range fields {
		name := strings.ToLower(strings.TrimSpace(field))
		if isDataCell(name) {
			return columns, false, fmt.Errorf("%q precedes the header; begin the file with a line such as %s", field, strings.Join(columnNames[:], ","))
		}
		switch column := slices.Index(columnNames[:], name); {
		case column >= 0 && columns.indexes[column] >= 0:
			return columns, false, fmt.Errorf("the header has the column %s twice", name)
		case column >= 0:
			columns.indexes[column] = index
			knownCount++
		case name != "":
			unknownName = field
		}
	}
	// A misspelt column would otherwise drop its policies without a message.
	if isHeader = knownCount >= 2; isHeader && knownCount < columnCount && unknownName != "" {
		return columns, false, fmt.Errorf("the column %q is unknown; a header with further columns needs all of %s", unknownName, strings.Join(columnNames[:], ", "))
	}
	return columns, isHeader, nil
}

func isDataCell(text string) bool {
	_, prefixErr := parsePrefix(text)
	_, policyErr := parsePolicy(text)
	return prefixErr == nil || policyErr == nil
}

func (l layout) readRows(reader *csv.Reader, headerLine int, addRow func(row) error) error {
	reader.Comment = '#'
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if syntax, isSyntax := errors.AsType[*csv.ParseError](err); isSyntax {
			return fmt.Errorf("line %d: %w", headerLine+syntax.StartLine, syntax.Err)
		}
		cells, err := l.selectCells(fields)
		if err == nil && cells != (row{}) {
			err = addRow(cells)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", headerLine+line, err)
		}
	}
}

func (l layout) selectCells(fields []string) (cells row, err error) {
	for index, field := range fields {
		hasLineBreak := strings.Contains(field, "\n")
		field = strings.TrimSpace(field)
		switch column := slices.Index(l.indexes[:], index); {
		case index >= l.fieldCount && field != "":
			return cells, fmt.Errorf("the cell %q is beyond the header's %d columns", field, l.fieldCount)
		case column < 0:
		case !utf8.ValidString(field):
			return cells, fmt.Errorf("the %s %q is not UTF-8; save the file as CSV UTF-8", columnNames[column], field)
		case hasLineBreak:
			return cells, fmt.Errorf("the %s continues on the next line; remove the stray quote", columnNames[column])
		case strings.ContainsFunc(field, func(character rune) bool { return character != '\t' && unicode.IsControl(character) }):
			return cells, fmt.Errorf("the %s %q has a control character", columnNames[column], field)
		default:
			cells[column] = field
		}
	}
	return cells, nil
}
