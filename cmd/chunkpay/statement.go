package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/archive"
	"github.com/novellastream/chunkpay/payword"
)

func init() { registerCommand(newStatementCommand) }

type accountStatement struct {
	Account string `json:"account"`
	*archive.Statement
	// RecentChange is the change of the total since the archive was summarized.
	RecentChange int64 `json:"recent_change"`
	*admin.Escrow
}

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "statement ACCOUNT",
		GroupID: groupMoney,
		Short:   "Explain an account's balance by day, and list its open escrow",
		Long: "Explain an account's balance by UTC day, in micro-credits, and list its open escrow.\n" +
			"The days come from the archive, which is brought up to date first unless `backup --follow` is doing that.",
		Example: "  chunkpay statement alice\n  chunkpay statement alice --days 7 --json",
		Args:    cobra.ExactArgs(1),
	}
	addArchiveFlag(command)
	dayCount := command.Flags().Uint16("days", 90, "number of days to itemize")
	return configureAdminCommand(command, func(client *admin.Client, arguments []string) error {
		escrow, err := client.GetEscrow(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if err := summarizeAccount(command, client, escrow.ID); err != nil && !errors.Is(err, archive.ErrLocked) {
			slog.Warn("archive was not brought up to date", "error", err)
		}
		settings, err := loadCluster(command)
		if err != nil {
			return err
		}
		statement, err := archive.ReadStatement(getArchiveDirectory(command), settings.ID, escrow.ID, time.Now().AddDate(0, 0, 1-int(*dayCount)))
		if err != nil {
			return err
		}
		result := accountStatement{arguments[0], statement, archive.SumBalance(escrow.Balance) - statement.ClosingTotal, escrow}
		return printResult(command, result, func(output io.Writer) { printStatement(output, &result) })
	})
}

func summarizeAccount(command *cobra.Command, client *admin.Client, account payword.AccountID) error {
	return updateArchive(command, func(writer *archive.Writer) error {
		ctx, source := command.Context(), client.NewFeedClient()
		if err := writer.Fetch(ctx, source); err != nil {
			return err
		}
		return writer.Summarize(ctx, source, account.Shard(uint16(len(writer.ListEnds()))))
	})
}

func printStatement(output io.Writer, statement *accountStatement) {
	fmt.Fprintf(output, "Statement of %s, in micro-credits. Earnings are net of fees; refunds return from escrow.\n\n", statement.Account)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "DATE\tDEPOSITED\tPAID\tREFUNDED\tEARNED\tFEES\tQUALITY\tBILL\tCHARGED BACK\tUNITEMIZED\tTOTAL\t")
	fmt.Fprintf(table, "before\t\t\t\t\t\t\t\t\t\t%d\t\n", statement.OpeningTotal)
	for _, day := range statement.Days {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t\n", day.Date, day.Deposited, day.Paid, day.Refunded,
			day.Earned, day.Fees, day.SpentQuality, day.SpentBill, day.ChargedBack, day.Unitemized, day.ClosingTotal)
	}
	balance, total := statement.Balance, archive.SumBalance(statement.Balance)
	if statement.RecentChange != 0 {
		fmt.Fprintf(table, "since\t\t\t\t\t\t\t\t\t%d\t%d\t\n", statement.RecentChange, total)
	}
	table.Flush()
	fmt.Fprintf(output, "\nTotal %d = cash %d + allowance %d + promo %d + escrow %d - debt %d\n",
		total, balance.Cash, balance.Allowance, balance.Promo, balance.Escrow, balance.Debt)
	if len(statement.Chains) > 0 {
		fmt.Fprintln(table, "\nOPEN CHAIN\tCLASS\tESCROW\tRELEASED BY ABOUT\t")
	}
	for _, chain := range statement.Chains {
		fmt.Fprintf(table, "%v\t%v\t%d\t%s\t\n", chain.Chain, chain.Class, chain.Amount, time.Now().Add(chain.ReleaseIn).UTC().Format(time.RFC3339))
	}
	table.Flush()
}
