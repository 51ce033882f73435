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

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
	"github.com/novellastream/chunkpay/protocol"
)

// importConcurrency is the number of requests that an import has in flight.
const importConcurrency = 6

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

func importDeposits(command *cobra.Command, client *adminclient.Client, path string, options depositcsv.Options) error {
	summary := &importSummary{Refused: []refusedRow{}, send: func(ctx context.Context, rows []depositcsv.Row) ([]admin.Result, error) {
		deposits := make([]admin.Deposit, len(rows))
		for index, row := range rows {
			deposits[index] = row.Deposit
		}
		return client.Deposit(ctx, deposits)
	}}
	if err := summary.importFile(command.Context(), path, options); err != nil {
		return err
	}
	err := printResult(command, summary, func(output io.Writer) {
		summary.printRefusals(output)
		fmt.Fprintf(output, "Applied %d deposits; %d were deposited before.\n", summary.AppliedCount, summary.DuplicateCount)
	})
	return cmp.Or(err, summary.checkRefusals(path))
}

// importFile validates all of the file at path, and then sends its rows.
func (s *importSummary) importFile(ctx context.Context, path string, options depositcsv.Options) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	file, err := depositcsv.Open(input, options)
	if err != nil {
		return fmt.Errorf("%s: %w (nothing was imported)", path, err)
	}
	defer file.Close()
	if err := s.sendFile(ctx, file); err != nil {
		return fmt.Errorf("%s is partly imported, and importing it again is safe: %w", path, err)
	}
	slices.SortFunc(s.Refused, func(a, b refusedRow) int { return cmp.Compare(a.Line, b.Line) })
	return nil
}

func (s *importSummary) printRefusals(output io.Writer) {
	for _, row := range s.Refused {
		fmt.Fprintf(output, "line %d: %v\n", row.Line, admin.Result{Code: row.Code}.Err())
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
