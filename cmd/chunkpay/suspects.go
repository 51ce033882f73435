package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
)

func init() { registerCommand(newSuspectsCommand) }

func newSuspectsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "suspects",
		GroupID: groupMoney,
		Short:   "List the accounts that attract viewers and do not serve them",
		Long: "List the connected accounts that mostly failed the viewers that trackers sent to them in the last 10 minutes,\n" +
			"strongest evidence first. FAILED counts unanswered requests and altered chunks. UNUSED counts pairs that were\n" +
			"declined, busy or unreachable, as those of an honest account can be. A suspicion is not proof.",
		Example: "  chunkpay suspects\n  chunkpay freeze --by-id ACCOUNT_ID",
		Args:    cobra.NoArgs,
	}
	return configureAdminCommand(command, func(client *adminclient.Client, _ []string) error {
		list, err := client.ListSuspects(command.Context())
		if err != nil {
			return err
		}
		if len(list.MissingBrokers) > 0 {
			command.PrintErrf("The list lacks the evidence of brokers %v, which did not answer.\n", list.MissingBrokers)
		}
		return printResult(command, list, func(output io.Writer) { printSuspects(output, list) })
	})
}

func printSuspects(output io.Writer, list *admin.SuspectList) {
	if len(list.Suspects) == 0 {
		fmt.Fprintln(output, "No account is suspect.")
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ACCOUNT ID\tWEIGHT\tFAILED\tUNUSED\tSERVED\tCONNECTIONS")
	for _, suspect := range list.Suspects {
		fmt.Fprintf(table, "%v\t%.1f\t%d\t%d\t%d\t%d\n", suspect.Account, suspect.Weight, suspect.FailedCount, suspect.UnusedCount, suspect.ServedCount, suspect.ConnectionCount)
	}
	if table.Flush(); list.IsTruncated {
		fmt.Fprintf(output, "More than these %d accounts are suspect.\n", len(list.Suspects))
	}
}
