package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/protocol"
)

// maxTraceRowCount is the most rows of each table in the text. --json has all.
const maxTraceRowCount = 30

func init() { registerCommand(newTraceCommand) }

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "trace ACCOUNT",
		GroupID: groupMoney,
		Short:   "Explain why an uploader was or was not paid, from its recent incoming chains and refused redemptions",
		Long: "List an account's recent incoming chains and refused redemptions. Brokers keep those in a fixed amount of memory,\n" +
			"and the output says how far back they reach. `chunkpay statement` has the earnings of earlier days.",
		Example: "  chunkpay trace alice\n  chunkpay trace --by-id ACCOUNT_ID --json",
		Args:    cobra.ExactArgs(1),
	}
	addByIDFlag(command)
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		account, lookupErr := findAccount(command, client, arguments[0])
		if account == nil {
			return lookupErr
		}
		trace, err := adminclient.ReadAccount[admin.Trace](command.Context(), client, selectAccount(command, arguments[0]), admin.TraceSuffix)
		if err != nil {
			return err
		}
		// The ledger lacks an uploader until its first deposit or redemption.
		if lookupErr != nil && len(trace.Chains) == 0 && len(trace.Refusals) == 0 {
			return fmt.Errorf("%w, and no broker remembers a chain to it", lookupErr)
		}
		return printResult(command, trace, func(output io.Writer) {
			printTraceSummary(output, account, trace)
			printTraceTables(output, trace)
		})
	})
}

func printTraceSummary(output io.Writer, account *admin.Account, trace *admin.Trace) {
	fmt.Fprintf(output, "Chains are complete since %s, and refusals since %s.\n",
		formatTraceTime(trace.ChainsSince), formatTraceTime(trace.RefusalsSince))
	if len(trace.MissingBrokers) > 0 {
		fmt.Fprintf(output, "The brokers %v did not answer, so their records are missing from both.\n", trace.MissingBrokers)
	}
	if account.Frozen {
		fmt.Fprintln(output, "The account is frozen, so it is in no swarm.")
	}
	if account.Debt > 0 {
		fmt.Fprintf(output, "The account has a debt of %d, which its earnings repay first.\n", account.Debt)
	}
	var earned int64
	var unredeemedCount, emptyCount int
	for _, chain := range trace.Chains {
		earned += chain.Earned
		if chain.State == admin.ChainUnredeemed {
			unredeemedCount++
		} else if chain.State == admin.ChainClosed && chain.CreditedCount == 0 {
			emptyCount++
		}
	}
	if len(trace.Chains) == 0 {
		fmt.Fprintln(output, "Nobody has opened a chain to the account in that time.")
	} else {
		fmt.Fprintf(output, "Incoming chains: %d, which have earned %d micro-credits.\n", len(trace.Chains), earned)
	}
	if unredeemedCount > 0 {
		fmt.Fprintf(output, "Not redeemed: %d. The payer has sent no token, or the account's device has not yet submitted one.\n", unredeemedCount)
	}
	if emptyCount > 0 {
		fmt.Fprintf(output, "Closed without a token: %d.\n", emptyCount)
	}
	refusalCounts := map[protocol.Code]int{}
	for _, refusal := range trace.Refusals {
		refusalCounts[refusal.Code]++
	}
	for _, code := range slices.Sorted(maps.Keys(refusalCounts)) {
		fmt.Fprintf(output, "Refused as %v: %d, because %s.\n", code, refusalCounts[code], code.Description())
	}
}

func printTraceTables(output io.Writer, trace *admin.Trace) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(trace.Chains) > 0 {
		fmt.Fprintln(table, "\nCHAIN\tPAYER ID\tOPENED\tLAST REDEEMED\tSTATE\tTOKENS\tEARNED")
	}
	for _, chain := range trace.Chains[:min(len(trace.Chains), maxTraceRowCount)] {
		fmt.Fprintf(table, "%v\t%v\t%s\t%s\t%s\t%d of %d\t%d\n", chain.Chain, chain.Payer, formatTraceTime(chain.OpenedAt),
			formatTraceTime(chain.RedeemedAt), chain.State, chain.CreditedCount, chain.Length, chain.Earned)
	}
	if len(trace.Refusals) > 0 {
		fmt.Fprintln(table, "\nCHAIN\tPAYER ID\tREFUSED\tTOKEN\tCODE")
	}
	for _, refusal := range trace.Refusals[:min(len(trace.Refusals), maxTraceRowCount)] {
		fmt.Fprintf(table, "%v\t%v\t%s\t%d\t%v\n", refusal.Chain, refusal.Payer, formatTraceTime(refusal.Time), refusal.Index, refusal.Code)
	}
	table.Flush()
	if max(len(trace.Chains), len(trace.Refusals)) > maxTraceRowCount {
		fmt.Fprintf(output, "\nEach table has at most the latest %d rows; --json lists all.\n", maxTraceRowCount)
	}
}

func formatTraceTime(value time.Time) string {
	if value.IsZero() {
		return "-"
	}
	return value.Format(time.RFC3339)
}
