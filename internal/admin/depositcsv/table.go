package depositcsv

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/spreadsheet"
)

const (
	maxHeaderLine = 20
	// maxRowSize limits a row, and the text through the header, in bytes.
	maxRowSize = 1 << 20
)

// table reads the rows below a header.
type table struct {
	layout
	reader *csv.Reader
	limit  *rowLimiter
	// skippedLineCount counts the lines above the header.
	skippedLineCount int
	lastLine         int
}

var errRowTooLong = fmt.Errorf("the row exceeds %d bytes; a closing quote may be missing", maxRowSize)

// rowLimiter fails once the current row has read maxRowSize bytes.
type rowLimiter struct {
	input   io.Reader
	rowSize int
}

func (l *rowLimiter) Read(buffer []byte) (int, error) {
	if l.rowSize > maxRowSize {
		return 0, errRowTooLong
	}
	size, err := l.input.Read(buffer)
	l.rowSize += size
	return size, err
}

func openTable(text io.Reader, options Options) (*table, error) {
	input := bufio.NewReaderSize(text, maxRowSize)
	start, err := input.Peek(maxRowSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	lines := strings.SplitAfterN(string(start), "\n", maxHeaderLine+1)
	for index, line := range lines[:min(len(lines), maxHeaderLine)] {
		for _, delimiter := range spreadsheet.Delimiters {
			header := spreadsheet.SplitLine(line, delimiter)
			if options.MayHaveInvoices {
				options.HasInvoices = !slices.Contains(normalizeNames(header), columnNames[classColumn])
			}
			if options.hasRequiredColumns(header) {
				return startTable(input, lines[:index], delimiter, options)
			}
		}
	}
	return nil, fmt.Errorf("none of the first %d lines is a header with the columns %s", maxHeaderLine, strings.Join(options.listRequiredNames(), ", "))
}

// startTable reads input through the header, which follows titleLines.
func startTable(input *bufio.Reader, titleLines []string, delimiter rune, options Options) (*table, error) {
	if _, err := input.Discard(len(strings.Join(titleLines, ""))); err != nil {
		return nil, err
	}
	t := &table{limit: &rowLimiter{input: input}, skippedLineCount: len(titleLines)}
	t.reader = spreadsheet.NewReader(t.limit, delimiter)
	header, headerLine, err := t.readFields()
	if err != nil {
		return nil, err
	}
	if t.layout, err = parseHeader(header, delimiter, options); err != nil {
		return nil, fmt.Errorf("line %d: %w", headerLine, err)
	}
	if index := slices.IndexFunc(titleLines, func(line string) bool { return t.hasDepositFields(spreadsheet.SplitLine(line, delimiter)) }); index >= 0 {
		return nil, fmt.Errorf("line %d holds a deposit, but the header is below it, on line %d; move the header to the top", index+1, headerLine)
	}
	return t, nil
}

// readFields returns the next row that is not empty, without its trailing empty fields.
func (t *table) readFields() (fields []string, line int, err error) {
	for len(fields) == 0 {
		t.limit.rowSize = 0
		fields, err = t.reader.Read()
		if syntax, isSyntax := errors.AsType[*csv.ParseError](err); isSyntax {
			return nil, 0, fmt.Errorf("line %d: %w", t.skippedLineCount+syntax.StartLine, syntax.Err)
		} else if errors.Is(err, errRowTooLong) {
			return nil, 0, fmt.Errorf("after line %d: %w", t.lastLine, err)
		} else if err != nil {
			return nil, 0, err
		}
		line, _ = t.reader.FieldPos(0)
		t.lastLine = t.skippedLineCount + line
		for len(fields) > 0 && strings.TrimSpace(fields[len(fields)-1]) == "" {
			fields = fields[:len(fields)-1]
		}
	}
	return fields, t.lastLine, nil
}

func (t *table) readRow() (row Row, err error) {
	row.IsInvoice = t.options.HasInvoices
	var fields []string
	if fields, row.Line, err = t.readFields(); err != nil {
		return row, err
	}
	if t.joinsRows(fields) {
		return row, fmt.Errorf("line %d: a quoted cell continues over the next row; remove the stray quote, or that row from the cell", row.Line)
	}
	if row.Deposit, err = t.parseRow(fields); err != nil {
		return row, fmt.Errorf("line %d: %w", row.Line, err)
	}
	return row, nil
}

// joinsRows reports whether fields come from several lines that would each have the fields of a deposit without
// their quotes. Two ditto marks in a column are valid CSV, and make one cell of all that is between them.
func (t *table) joinsRows(fields []string) bool {
	if !slices.ContainsFunc(fields, func(field string) bool { return strings.Contains(field, "\n") }) {
		return false
	}
	lines := [][]string{nil}
	for _, field := range fields {
		if !strings.Contains(field, "\n") {
			lines[len(lines)-1] = append(lines[len(lines)-1], field)
			continue
		}
		for index, part := range strings.Split(field, "\n") {
			if index > 0 {
				lines = append(lines, nil)
			}
			lines[len(lines)-1] = append(lines[len(lines)-1], strings.Split(part, string(t.delimiter))...)
		}
	}
	deposits := slices.DeleteFunc(lines, func(line []string) bool {
		// The amount or the class is empty if a quote is in its place.
		amount, class := t.getField(line, amountColumn), t.getField(line, classColumn)
		_, classErr := parseClass(class)
		return len(line) <= slices.Max(t.positions[:requiredColumnCount]) || amount != "" && !formattedNumber.MatchString(amount) || class != "" && classErr != nil
	})
	return len(deposits) > 1
}
