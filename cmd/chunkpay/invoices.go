package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/billcsv"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
	"github.com/novellastream/chunkpay/internal/base/durable"
)

func init() { registerCommand(newPayInvoicesCommand) }

func newPayInvoicesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "pay-invoices FILE",
		GroupID: groupMoney,
		Short:   "Apply accounts' earnings to the invoices in a CSV file",
		Long: "Apply each account's earned cash to its invoice, up to the invoice's amount. The CSV file has the\n" +
			"columns account, amount and reference. The output has the same columns, with a row for each invoice\n" +
			"that received something. A repeat takes nothing more, and gives the same output.",
		Example: "  chunkpay pay-invoices march.csv --output march-credits.csv",
		Args:    cobra.ExactArgs(1),
	}
	outputPath := command.Flags().String("output", "", "write to this `file`, completely or not at all (default: standard output)")
	hasExactNumbers := addExactNumbersFlag(command)
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		if *outputPath != "" {
			if err := durable.CheckOutput(*outputPath); err != nil {
				return err
			}
		}
		var paid []depositcsv.Row
		summary := importSummary{
			send: func(ctx context.Context, rows []depositcsv.Row) ([]admin.Result, error) {
				return adminclient.SendWrites(ctx, client, convertInvoices(rows))
			},
			onAcknowledged: func(row depositcsv.Row, result admin.Result) {
				if row.Amount = result.Amount; row.Amount > 0 {
					paid = append(paid, row)
				}
			},
		}
		options := depositcsv.Options{HasInvoices: true, HasExactNumbers: *hasExactNumbers}
		file, err := openImportFile(arguments[0], options)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := summary.importFile(command.Context(), arguments[0], file); err != nil {
			return err
		}
		slices.SortFunc(paid, func(a, b depositcsv.Row) int { return cmp.Compare(a.Line, b.Line) })
		summary.printRefusals(command.ErrOrStderr())
		return errors.Join(writePayments(command, *outputPath, convertInvoices(paid)), summary.checkRefusals(arguments[0]))
	})
}

func convertInvoices(rows []depositcsv.Row) []admin.InvoicePayment {
	payments := make([]admin.InvoicePayment, len(rows))
	for index, row := range rows {
		payments[index] = admin.InvoicePayment{Account: row.Account, Amount: row.Amount, Reference: row.Reference}
	}
	return payments
}

func writePayments(command *cobra.Command, path string, payments []admin.InvoicePayment) (err error) {
	var output bytes.Buffer
	if command.Flag("json").Value.String() == "true" {
		err = json.NewEncoder(&output).Encode(payments)
	} else {
		err = billcsv.WritePayments(&output, payments)
	}
	switch {
	case err != nil:
		return err
	case path != "":
		return durable.WriteOutput(path, output.Bytes(), 0o600)
	}
	_, err = output.WriteTo(command.OutOrStdout())
	return err
}
