package main

import (
	"cmp"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func init() { registerCommand(newBatchCommand) }

func newBatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "batch",
		GroupID: groupMoney,
		Short:   "List the imports of deposits, or reverse one",
		Long:    "Each `deposit --csv` prints the ID of its batch, which holds the deposits that this file was the first to send.",
		Example: "  chunkpay batch list\n  chunkpay batch reverse 5c1f0e7a9b3d2468",
	}
	command.AddCommand(newBatchListCommand(), newBatchShowCommand(), newBatchReverseCommand())
	return command
}

func newBatchListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: fmt.Sprintf("List the latest %d batches", admin.MaxListedBatches), Example: "  chunkpay batch list", Args: cobra.NoArgs,
	}
	return configureAdminCommand(command, func(client *adminclient.Client, _ []string) error {
		list, err := client.ListBatches(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, list, func(output io.Writer) { printBatches(output, list.Batches...) })
	})
}

// configureBatchCommand is configureAdminCommand for a command whose only argument is a batch ID.
func configureBatchCommand(command *cobra.Command, run func(*adminclient.Client, op.BatchID) error) *cobra.Command {
	command.Example, command.Args = "  chunkpay batch "+command.Name()+" 5c1f0e7a9b3d2468", cobra.ExactArgs(1)
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		var id op.BatchID
		if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
			return err
		}
		return run(client, id)
	})
}

func newBatchShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show ID", Short: "Show what a batch has credited"}
	return configureBatchCommand(command, func(client *adminclient.Client, id op.BatchID) error {
		batch, err := client.GetBatch(command.Context(), id)
		if err != nil {
			return err
		}
		return printResult(command, batch, func(output io.Writer) { printBatches(output, *batch) })
	})
}

func printBatches(output io.Writer, batches ...ledger.BatchSummary) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BATCH\tSTARTED\tOPERATOR\tROWS\tALLOWANCE\tPROMO\tCASH\tSTATE")
	for _, batch := range batches {
		fmt.Fprintf(table, "%v\t%s\t%q\t%d\t%d\t%d\t%d\t%s\n", batch.ID, time.UnixMilli(batch.StartedAtMillis).UTC().Format(time.RFC3339),
			batch.Operator, batch.RowCount, batch.Credited.Allowance, batch.Credited.Promo, batch.Credited.Cash, describeBatchState(&batch))
	}
	table.Flush()
}

func describeBatchState(batch *ledger.BatchSummary) string {
	switch {
	case batch.ReversedAtMillis == 0:
		return "credited"
	case batch.ReversedRowCount < batch.RowCount:
		return fmt.Sprintf("partly reversed (%d rows)", batch.ReversedRowCount)
	}
	return "reversed"
}

func newBatchReverseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reverse ID",
		Short: "Take back what a batch has credited",
		Long: "Apply one negative adjustment for each amount that the batch has credited, once. It takes only what remains\n" +
			"of deposits, and never earnings or the tokens of open chains. A repeat completes an interrupted reversal, and\n" +
			"prints the current outcome.\n\n" +
			"A reversal cannot be undone, and the batch's references stay used. Reverse a wrong file first, and then import\n" +
			"the corrected one with new references.",
	}
	return configureBatchCommand(command, func(client *adminclient.Client, id op.BatchID) error {
		reversal, err := client.ReverseBatch(command.Context(), id)
		if hasCode(err, protocol.CodeNotFound, protocol.CodeForbidden, protocol.CodeUnsupportedVersion) {
			return err
		} else if err != nil {
			return fmt.Errorf("batch %v may be partly reversed, and repeating the command is safe: %w", id, err)
		}
		batch, err := client.GetBatch(command.Context(), id)
		if err == nil && batch.ReversedRowCount < batch.RowCount {
			err = fmt.Errorf("%d rows of batch %v, which credited %d, are not reversed: a restore has lost their references, or a counter would overflow",
				batch.RowCount-batch.ReversedRowCount, id, batch.Credited.Sum()-batch.Reversed.Sum())
		}
		return cmp.Or(printResult(command, reversal, func(output io.Writer) { printReversal(output, id, reversal) }), err)
	})
}

func printReversal(output io.Writer, id op.BatchID, reversal *admin.Reversal) {
	text := fmt.Sprintf("Reversed %d deposits of batch %v, and took back %d.", reversal.RowCount, id, reversal.Amount)
	fmt.Fprintln(output, describeReclaim(text, admin.Result{Reclaim: op.Reclaim{Pending: reversal.Pending, Shortfall: reversal.Shortfall}}))
	if reversal.Skipped > 0 {
		fmt.Fprintf(output, "Skipped: %d belongs to deposits that were charged back or had expired.\n", reversal.Skipped)
	}
}
