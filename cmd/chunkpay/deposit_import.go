package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
	"github.com/novellastream/chunkpay/protocol"
)

// importConcurrency is the number of requests that an import has in flight.
const importConcurrency = 6

// wholeFileCodes have one cause for most rows of a file, so only maxPrintedRefusals of their rows are printed.
var wholeFileCodes = []protocol.Code{protocol.CodeIssuanceLimit, protocol.CodeReversed}

const maxPrintedRefusals = 10

type importSummary struct {
	AppliedCount   int          `json:"applied_count"`
	DuplicateCount int          `json:"duplicate_count"`
	Refused        []refusedRow `json:"refused"`

	// send applies rows. onAcknowledged, if set, receives each acknowledged row, under mutex.
	send           func(ctx context.Context, rows []depositcsv.Row) ([]admin.Result, error)
	onAcknowledged func(depositcsv.Row, admin.Result)
	mutex          sync.Mutex
}

type refusedRow struct {
	Line int           `json:"line"`
	Code protocol.Code `json:"code"`
}

// openImportFile validates all of the file at path. The caller must close the result.
func openImportFile(path string, options depositcsv.Options) (*depositcsv.File, error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	file, err := depositcsv.Open(input, options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w (nothing was imported)", path, err)
	}
	return file, nil
}

// importFile sends the rows of file, which was read from path.
func (s *importSummary) importFile(ctx context.Context, path string, file *depositcsv.File) error {
	if err := s.sendFile(ctx, file); err != nil {
		return fmt.Errorf("%s is partly imported, and importing it again is safe: %w", path, err)
	}
	slices.SortFunc(s.Refused, func(a, b refusedRow) int { return cmp.Compare(a.Line, b.Line) })
	return nil
}

// printRefusals prints each refused row, but only the first ones with each of wholeFileCodes.
func (s *importSummary) printRefusals(output io.Writer) {
	counts := map[protocol.Code]int{}
	for _, row := range s.Refused {
		counts[row.Code]++
		if counts[row.Code] <= maxPrintedRefusals || !slices.Contains(wholeFileCodes, row.Code) {
			fmt.Fprintf(output, "line %d: %v\n", row.Line, admin.Result{Code: row.Code}.Err())
		}
	}
	for _, code := range wholeFileCodes {
		if counts[code] > maxPrintedRefusals {
			fmt.Fprintf(output, "%d more rows were refused with %v; --json lists them.\n", counts[code]-maxPrintedRefusals, code)
		}
	}
}

func (s *importSummary) checkRefusals(path string) error {
	if len(s.Refused) > 0 {
		return fmt.Errorf("%s: the ledger refused %d rows", path, len(s.Refused))
	}
	return nil
}

func (s *importSummary) sendFile(ctx context.Context, file *depositcsv.File) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(importConcurrency)
	startRequest := func(rows []depositcsv.Row) { group.Go(func() error { return s.sendRows(ctx, rows) }) }
	var rows []depositcsv.Row
	for row, err := range file.ReadRows() {
		if err != nil || ctx.Err() != nil {
			return cmp.Or(errors.Join(err, group.Wait()), ctx.Err())
		}
		if rows = append(rows, row); len(rows) == admin.MaxItemsPerRequest {
			startRequest(rows)
			rows = make([]depositcsv.Row, 0, admin.MaxItemsPerRequest)
		}
	}
	if len(rows) > 0 {
		startRequest(rows)
	}
	return group.Wait()
}

func (s *importSummary) sendRows(ctx context.Context, rows []depositcsv.Row) error {
	results, err := s.send(ctx, rows)
	if err != nil {
		return fmt.Errorf("lines %d to %d: %w", rows[0].Line, rows[len(rows)-1].Line, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, result := range results {
		switch {
		case result.Code != protocol.CodeOK:
			s.Refused = append(s.Refused, refusedRow{rows[index].Line, result.Code})
		case result.Duplicate:
			s.DuplicateCount++
		default:
			s.AppliedCount++
		}
		if result.Code == protocol.CodeOK && s.onAcknowledged != nil {
			s.onAcknowledged(rows[index], result)
		}
	}
	return nil
}
