package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/storage/archive"
)

func init() { registerCommand(newRingsCommand) }

func newRingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rings",
		GroupID: groupMoney,
		Short:   "Report groups of accounts that seem to pay each other for no video",
		Long: "Report suspected rings from the archive, with the evidence for each. Accounts appear by ID;\n" +
			"`chunkpay statement --json` shows the ID of a named account. A suspicion is not proof.",
		Example: "  chunkpay backup && chunkpay rings\n  chunkpay rings --window 6h --json",
		Args:    cobra.NoArgs,
	}
	addArchiveFlag(command)
	addJSONFlag(command)
	window := command.Flags().Duration("window", 24*time.Hour, "examine the payments of this much time before now")
	price := command.Flags().Uint32("price", ledger.DefaultTariff().Price, "price of a token, which converts value to playback time")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *window <= 0 || *price == 0 {
			return fmt.Errorf("--window %v and --price %d must be positive", *window, *price)
		}
		stored, err := openArchive(command)
		if err != nil {
			return err
		}
		since := time.Now().Add(-*window)
		payments, err := stored.ReadPayments(command.Context(), since)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(stored.ListReports(), func(report archive.ShardReport) bool { return report.EntryGapCount > 0 }) {
			command.PrintErrln("The archive's entries have gaps, whose payments this report lacks.")
		}
		found := payments.FindRings(int64(*price))
		err = printResult(command, found, func(output io.Writer) {
			for _, ring := range found {
				fmt.Fprintf(output, "%d accounts paid each other %d micro-credits, %.0f%% of all their payments: %s.\n",
					len(ring.Accounts), ring.Internal.Sum(), 100*ring.Closure, strings.Join(ring.Evidence, "; "))
				for _, account := range ring.Accounts {
					fmt.Fprintln(output, " ", account)
				}
			}
			fmt.Fprintf(output, "Suspected rings: %d.\n", len(found))
		})
		return errors.Join(err, printCoverage(command, payments, since))
	}
	return command
}

// printCoverage returns an error if payments lack the start of the window that begins at since.
func printCoverage(command *cobra.Command, payments *archive.Payments, since time.Time) error {
	formatTime := func(value time.Time) string { return value.UTC().Format(time.RFC3339) }
	switch {
	case payments.Since.After(since):
		return fmt.Errorf("the report lacks the payments before %s, which `backup --retain` has deleted; shorten --window", formatTime(payments.Since))
	case payments.Until.IsZero():
	case payments.Until.Before(since):
		return fmt.Errorf("the archive ends at %s, before the window; run `chunkpay backup`", formatTime(payments.Until))
	default:
		command.PrintErrf("The report covers %s to %s.\n", formatTime(since), formatTime(payments.Until))
	}
	return nil
}
