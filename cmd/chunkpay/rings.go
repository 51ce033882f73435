package main

import (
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
		graph, err := stored.ReadPayments(command.Context(), time.Now().Add(-*window))
		if err != nil {
			return err
		}
		if slices.ContainsFunc(stored.ListReports(), func(report archive.ShardReport) bool { return report.EntryGapCount > 0 }) {
			command.PrintErrln("The archive's entries have gaps, whose payments this report lacks.")
		}
		found := graph.FindRings(int64(*price))
		return printResult(command, found, func(output io.Writer) {
			for _, ring := range found {
				fmt.Fprintf(output, "%d accounts paid each other %d micro-credits, %.0f%% of all their payments: %s.\n",
					len(ring.Accounts), ring.Internal.Sum(), 100*ring.Closure, strings.Join(ring.Evidence, "; "))
				for _, account := range ring.Accounts {
					fmt.Fprintln(output, " ", account)
				}
			}
			fmt.Fprintf(output, "Suspected rings: %d.\n", len(found))
		})
	}
	return command
}
