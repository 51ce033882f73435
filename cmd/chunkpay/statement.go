package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/archive"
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
			"The days come from the archive. Unless `chunkpay backup` is running, later movements are replayed from\n" +
			"the brokers' feed. What that does not reach within --timeout appears as one sum, in the row `since`.",
		Example: "  chunkpay statement alice\n  chunkpay statement alice --days 7 --json",
		Args:    cobra.ExactArgs(1),
	}
	addArchiveFlag(command)
	dayCount := command.Flags().Uint16("days", 90, "number of days to itemize")
	timeout := command.Flags().Duration("timeout", 700*time.Millisecond, "time after which movements that the archive has not summarized are left as a sum")
	return configureAdminCommand(command, func(client *admin.Client, arguments []string) error {
		replayContext, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		settings, err := loadCluster(command)
		if err != nil {
			return err
		}
		escrow, err := client.GetEscrow(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		directory := getArchiveDirectory(command)
		history, err := archive.ReadHistory(directory, settings.ID, settings.ShardCount, escrow.ID)
		if err != nil {
			return err
		}
		if !archive.IsLocked(directory) {
			if err := history.CatchUp(replayContext, client.NewFeedClient()); err != nil {
				slog.Warn("movements since the last backup are not itemized; run `chunkpay backup`, or raise --timeout", "archive", directory, "error", err)
			}
		}
		statement := history.BuildStatement(time.Now().AddDate(0, 0, 1-int(*dayCount)))
		result := accountStatement{arguments[0], statement, archive.SumBalance(escrow.Balance) - statement.ClosingTotal, escrow}
		return printResult(command, result, func(output io.Writer) { printStatement(output, &result) })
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
