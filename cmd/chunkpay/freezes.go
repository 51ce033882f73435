package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

func init() { registerCommand(newFreezesCommand) }

func newFreezesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "freezes",
		GroupID: groupMoney,
		Short:   "List the frozen accounts, with who froze each one, when and why",
		Example: "  chunkpay freezes\n  chunkpay freeze --undo --by-id ACCOUNT_ID",
		Args:    cobra.NoArgs,
	}
	return configureAdminCommand(command, func(client *adminclient.Client, _ []string) error {
		freezes, err := client.ListFreezes(command.Context())
		if err != nil {
			return err
		}
		slices.SortStableFunc(freezes, func(a, b admin.FrozenAccount) int { return a.FrozenAt.Compare(b.FrozenAt) })
		return printResult(command, admin.FreezePage{Freezes: freezes}, func(output io.Writer) { printFreezes(output, freezes) })
	})
}

// printFreezes requires freezes in the order of their times.
func printFreezes(output io.Writer, freezes []admin.FrozenAccount) {
	if len(freezes) == 0 {
		fmt.Fprintln(output, "No account is frozen.")
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ACCOUNT ID\tFROZEN AT\tBY\tREASON")
	for _, freeze := range freezes {
		if freeze.FrozenAt.IsZero() {
			fmt.Fprintf(table, "%v\tunknown\t\t\n", freeze.Account)
		} else {
			fmt.Fprintf(table, "%v\t%s\t%q\t%q\n", freeze.Account, freeze.FrozenAt.Format(time.RFC3339), freeze.Operator, freeze.Reason)
		}
	}
	table.Flush()
	if freezes[0].FrozenAt.IsZero() {
		fmt.Fprintf(output, "A freeze without a time is from before release 0.6, or older than the brokers' %d days of history.\n"+
			"`chunkpay statement --by-id ACCOUNT_ID --days N` finds the latter in the archive.\n", history.RetainedDayCount)
	}
}
