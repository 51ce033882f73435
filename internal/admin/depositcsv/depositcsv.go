// Package depositcsv reads deposits from CSV files as spreadsheets save them. It
// validates a whole file before it yields the first row, in constant memory.
package depositcsv

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/spreadsheet"
)

// Row is a deposit and the line on which it starts.
type Row struct {
	admin.Deposit
	Line int
	// IsInvoice is set in a file without the column class.
	IsInvoice bool
}

// Options says how to read a file.
type Options struct {
	// Disputable and ExpiresAt apply to the rows without a value in the optional
	// columns disputable and expires.
	Disputable bool
	ExpiresAt  time.Time
	// HasInvoices selects a file without the column class. Its rows have the class cash.
	HasInvoices bool
	// MayHaveInvoices sets HasInvoices if the header lacks the column class.
	MayHaveInvoices bool
	// HasExactNumbers states that no spreadsheet has rounded an account or a reference.
	HasExactNumbers bool
}

// File is a validated, private copy of a deposit file, so that the rows that are
// sent are the rows that were checked.
type File struct {
	Totals Totals

	directory string
	text      *os.File
	size      int64
	options   Options
}

// Open validates all of input. The header is the first line that has the columns
// account, amount, class and reference, in any order and case; its delimiter is a
// comma, a semicolon or a tab. An error names a line.
// The caller must close the File.
func Open(input io.Reader, options Options) (*File, error) {
	directory, err := os.MkdirTemp("", "chunkpay-import-")
	if err != nil {
		return nil, err
	}
	file := &File{directory: directory, options: options}
	if err := file.load(input); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// createScratchFile returns a file that, on Unix, not even a killed process leaves behind.
func (f *File) createScratchFile(name string) (*os.File, error) {
	file, err := os.Create(filepath.Join(f.directory, name))
	if err == nil {
		_ = os.Remove(file.Name()) // Windows refuses, and Close removes it there.
	}
	return file, err
}

func (f *File) load(input io.Reader) (err error) {
	if f.text, err = f.createScratchFile("text"); err != nil {
		return err
	}
	if f.size, err = io.Copy(f.text, spreadsheet.DecodeText(input)); err != nil {
		return err
	}
	references, err := newReferenceIndex(f.size, f.createScratchFile)
	defer references.close()
	if err != nil {
		return err
	}
	totals := newTotalsBuilder()
	for row, err := range f.ReadRows() {
		if err == nil {
			err = totals.addRow(&row)
		}
		if err != nil {
			return err
		}
		references.add(row)
	}
	f.Totals = totals.buildTotals()
	repeat, err := references.findFirstRepeat()
	if repeat == nil {
		return err
	}
	for row, err := range f.ReadRows() {
		if err != nil {
			return err
		}
		if row.Line == repeat.line {
			return fmt.Errorf("line %d: reference %q repeats line %d", row.Line, row.Reference, repeat.previousLine)
		}
	}
	return fmt.Errorf("line %d repeats the reference of line %d", repeat.line, repeat.previousLine)
}

// ReadRows yields the rows that are not empty, and ends after the first error.
func (f *File) ReadRows() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		table, err := openTable(io.NewSectionReader(f.text, 0, f.size), f.options)
		for err == nil {
			var row Row
			if row, err = table.readRow(); err == nil && !yield(row, nil) {
				return
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(Row{}, err)
		}
	}
}

// Close removes the copy.
func (f *File) Close() error {
	if f.text != nil {
		f.text.Close()
	}
	return os.RemoveAll(f.directory)
}
