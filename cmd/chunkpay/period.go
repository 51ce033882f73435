package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/billcsv"
	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/ledger"
)

func init() { registerCommand(newPeriodCommand) }

func newPeriodCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "period",
		GroupID: groupMoney,
		Short:   "Close a billing period, report on it and export its bill credits",
		Long:    "Billing periods are numbered from 1. `chunkpay status --json` shows the open one.",
		Example: "  chunkpay period close 1\n  chunkpay period export 1 --output march.csv",
	}
	command.AddCommand(
		newPeriodReportCommand("close", "Close a period and report on it; a repeat only reports", (*adminclient.Client).ClosePeriod),
		newPeriodReportCommand("show", "Report the liability and the movements of a closed period", (*adminclient.Client).GetPeriod),
		newPeriodExportCommand(),
	)
	return command
}

func parsePeriod(text string) (uint32, error) {
	period, err := strconv.ParseUint(text, 10, 32)
	if err != nil || period == 0 {
		return 0, fmt.Errorf("period %q is not a positive integer", text)
	}
	return uint32(period), nil
}

func newPeriodReportCommand(name, summary string, call func(*adminclient.Client, context.Context, uint32) (*admin.PeriodReport, error)) *cobra.Command {
	command := &cobra.Command{Use: name + " PERIOD", Short: summary, Example: "  chunkpay period " + name + " 1", Args: cobra.ExactArgs(1)}
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		period, err := parsePeriod(arguments[0])
		if err != nil {
			return err
		}
		report, err := call(client, command.Context(), period)
		if err != nil {
			return err
		}
		return printResult(command, report, func(output io.Writer) { printPeriodReport(output, report) })
	})
}

func printPeriodReport(output io.Writer, report *admin.PeriodReport) {
	fmt.Fprintf(output, "Period %d closed at %s. Amounts are in micro-credits.\n\n", report.Period, report.ClosedAt.Format(time.RFC3339))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tALLOWANCE\tPROMO\tCASH\tTOTAL\t")
	movements := &report.Movements
	for _, row := range []struct {
		name    string
		sign    int64
		amounts ledger.ClassAmounts
	}{
		{"opening liability", 1, report.OpeningLiability},
		{"deposited", 1, movements.Deposited},
		{"adjusted up", 1, movements.AdjustedUp},
		{"earned", 1, movements.Earned},
		{"paid for chunks", -1, movements.Redeemed},
		{"restore write-off", 1, movements.RestoreWriteOff},
		{"spent on quality", -1, ledger.ClassAmounts{Cash: movements.SpentQuality}},
		{"spent on bills", -1, ledger.ClassAmounts{Cash: movements.SpentBill}},
		{"applied to invoices", -1, ledger.ClassAmounts{Cash: movements.InvoicesPaid}},
		{"adjusted down", -1, movements.AdjustedDown},
		{"promo expired", -1, ledger.ClassAmounts{Promo: movements.PromoExpired}},
		{"allowance lowered", -1, ledger.ClassAmounts{Allowance: movements.AllowanceLowered}},
		{"charged back", -1, movements.ChargedBack},
		{"debt repaid", -1, movements.DebtRepaid},
		{"closing liability", 1, report.ClosingLiability},
	} {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t\n", row.name,
			row.sign*row.amounts.Allowance, row.sign*row.amounts.Promo, row.sign*row.amounts.Cash, row.sign*row.amounts.Sum())
	}
	table.Flush()
	fmt.Fprintf(output, "\nFees: %d. New debt: %d. Shortfall of corrections: %d. Quality granted: %d s.\n",
		movements.Fees, movements.DebtIncurred, movements.Shortfall, movements.GrantedQualitySeconds)
}

func newPeriodExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export PERIOD",
		Short: "Export the bill credits of a closed period as CSV",
		Long: "Export the bill credits of a closed period as CSV, with the columns account, period and amount.\n" +
			"Every export of a period is identical.",
		Example: "  chunkpay period export 1 --output march.csv",
		Args:    cobra.ExactArgs(1),
	}
	path := command.Flags().String("output", "", "write to this `file`, completely or not at all (default: standard output)")
	configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		period, err := parsePeriod(arguments[0])
		if err != nil {
			return err
		}
		credits, err := client.ListBillCredits(command.Context(), period)
		if err != nil {
			return err
		}
		write := func(output io.Writer) error { return billcsv.Write(output, period, credits) }
		if command.Flag("json").Value.String() == "true" {
			write = func(output io.Writer) error { return json.NewEncoder(output).Encode(credits) }
		}
		if *path == "" {
			return write(command.OutOrStdout())
		}
		var content bytes.Buffer
		if err := write(&content); err != nil {
			return err
		}
		return durable.WriteOutput(*path, content.Bytes(), 0o600)
	})
	return command
}
