package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

func init() { registerCommand(newStatementCommand) }

type accountStatement struct {
	Account string `json:"account"`
	*history.Statement
	// RecentChange is the change of the total between the reads of the escrow and the statement.
	RecentChange int64 `json:"recent_change"`
	*admin.Escrow
}

func newStatementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "statement ACCOUNT",
		GroupID: groupMoney,
		Short:   "Explain an account's balance by day, with each deposit, spend and adjustment",
		Long: "Explain an account's balance by UTC day, in micro-credits, and list its deposits, spends, adjustments and open escrow.\n" +
			fmt.Sprintf("The brokers keep %d days. Earlier ones come from the archive, if it is present.", history.RetainedDayCount),
		Example: "  chunkpay statement alice\n  chunkpay statement alice --days 7 --json",
		Args:    cobra.ExactArgs(1),
	}
	addArchiveFlag(command)
	addByIDFlag(command)
	dayCount := command.Flags().Uint16("days", wire.DefaultDayCount, "number of days to itemize")
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		settings, err := loadCluster(command)
		if err != nil {
			return err
		}
		if _, err := findAccount(command, client, arguments[0]); err != nil {
			return err
		}
		account := selectAccount(command, arguments[0])
		accountHistory, err := adminclient.ReadAccount[history.AccountHistory](command.Context(), client, account, "/history")
		if err != nil {
			return err
		}
		escrow, err := adminclient.ReadAccount[admin.Escrow](command.Context(), client, account, "/escrow")
		if err != nil {
			return err
		}
		statement := accountHistory.BuildStatement(time.Now(), int(*dayCount))
		if slices.ContainsFunc(statement.Gaps, func(gap history.Gap) bool { return gap.Cause != history.CauseLostWrites }) {
			parts, err := archive.ReadHistory(getArchiveDirectory(command), settings.ID, escrow.ID)
			if err != nil && (len(parts) > 0 || !errors.Is(err, fs.ErrNotExist) || command.Flags().Changed("archive")) {
				slog.Warn("the archive cannot supply all earlier days", "error", err)
			}
			accountHistory.AddArchive(parts)
			statement = accountHistory.BuildStatement(time.Now(), int(*dayCount))
		}
		result := accountStatement{arguments[0], statement, history.SumBalance(escrow.Balance) - statement.ClosingTotal, escrow}
		return printResult(command, result, func(output io.Writer) { printStatement(output, &result) })
	})
}

func printMovements(output io.Writer, statement *history.Statement) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(statement.Movements) > 0 {
		fmt.Fprintln(table, "\nTIME\tMOVEMENT\tCLASS\tCHANGE\tDETAILS")
	}
	for _, movement := range statement.Movements {
		fmt.Fprintf(table, "%s\t%s\t%v\t%+d\t", movement.Time.Format(time.RFC3339), movement.Kind, movement.Class, movement.Change)
		if movement.Shortfall > 0 {
			fmt.Fprintf(table, "not taken %d ", movement.Shortfall)
		} else if movement.Shortfall < 0 {
			fmt.Fprintf(table, "no longer in doubt %d ", -movement.Shortfall)
		}
		if movement.Seconds != 0 {
			fmt.Fprintf(table, "duration %v ", time.Duration(movement.Seconds)*time.Second)
		}
		for _, detail := range [][2]string{{"reference", movement.Reference}, {"reason", movement.Reason}, {"operator", movement.Operator}} {
			if detail[1] != "" {
				fmt.Fprintf(table, "%s %q ", detail[0], detail[1])
			}
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	if statement.OmittedMovementCount > 0 {
		fmt.Fprintf(output, "%d earlier movements are only in the daily totals.\n", statement.OmittedMovementCount)
	}
	for _, gap := range statement.Gaps {
		fmt.Fprintf(output, "Gap: %v.\n", gap)
	}
}

func printStatement(output io.Writer, statement *accountStatement) {
	fmt.Fprintf(output, "Statement of %s, in micro-credits. Earnings are net of fees; refunds return from escrow.\n\n", statement.Account)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "DATE\tDEPOSITED\tPAID\tREFUNDED\tEARNED\tFEES\tQUALITY\tBILL\tCHARGED BACK\tADJUSTED\tUNITEMIZED\tTOTAL\t")
	fmt.Fprintf(table, "before\t\t\t\t\t\t\t\t\t\t\t%d\t\n", statement.OpeningTotal)
	for _, day := range statement.Days {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t\n", day.Date, day.Deposited, day.Paid, day.Refunded,
			day.Earned, day.Fees, day.SpentQuality, day.SpentBill, day.ChargedBack, day.Adjusted, day.Unitemized, day.ClosingTotal)
	}
	balance, total := statement.Balance, history.SumBalance(statement.Balance)
	if statement.RecentChange != 0 {
		fmt.Fprintf(table, "since\t\t\t\t\t\t\t\t\t\t%d\t%d\t\n", statement.RecentChange, total)
	}
	table.Flush()
	printMovements(output, statement.Statement)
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
