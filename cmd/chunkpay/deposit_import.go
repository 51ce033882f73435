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
	"github.com/novellastream/chunkpay/internal/depositcsv"
	"github.com/novellastream/chunkpay/protocol"
)

// importConcurrency is the number of requests that an import has in flight.
const importConcurrency = 6

type importSummary struct {
	AppliedCount   int          `json:"applied_count"`
	DuplicateCount int          `json:"duplicate_count"`
	Refused        []refusedRow `json:"refused"`

	mutex sync.Mutex
}

type refusedRow struct {
	Line int           `json:"line"`
	Code protocol.Code `json:"code"`
}

func importDeposits(command *cobra.Command, client *adminclient.Client, path string, disputable bool) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	file, err := depositcsv.Open(input, disputable)
	if err != nil {
		return fmt.Errorf("%s: %w (nothing was deposited)", path, err)
	}
	defer file.Close()
	summary := &importSummary{Refused: []refusedRow{}}
	if err := summary.sendFile(command.Context(), client, file); err != nil {
		return fmt.Errorf("%s is partly imported, and importing it again is safe: %w", path, err)
	}
	slices.SortFunc(summary.Refused, func(a, b refusedRow) int { return cmp.Compare(a.Line, b.Line) })
	err = printResult(command, summary, func(output io.Writer) {
		for _, row := range summary.Refused {
			fmt.Fprintf(output, "line %d: %v\n", row.Line, protocol.NewError(row.Code))
		}
		fmt.Fprintf(output, "Applied %d deposits; %d were deposited before.\n", summary.AppliedCount, summary.DuplicateCount)
	})
	if err == nil && len(summary.Refused) > 0 {
		err = fmt.Errorf("%s: the ledger refused %d rows", path, len(summary.Refused))
	}
	return err
}

func (s *importSummary) sendFile(ctx context.Context, client *adminclient.Client, file *depositcsv.File) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(importConcurrency)
	startRequest := func(rows []depositcsv.Row) { group.Go(func() error { return s.sendRows(ctx, client, rows) }) }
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

func (s *importSummary) sendRows(ctx context.Context, client *adminclient.Client, rows []depositcsv.Row) error {
	deposits := make([]admin.Deposit, len(rows))
	for index, row := range rows {
		deposits[index] = row.Deposit
	}
	results, err := client.Deposit(ctx, deposits)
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
	}
	return nil
}
