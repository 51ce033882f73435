package main

import (
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
	"github.com/novellastream/chunkpay/payword"
)

func init() { registerCommand(newDepositCommand) }

func newDepositCommand() *cobra.Command {
	var deposit admin.Deposit
	var csvImport depositImport
	command := &cobra.Command{
		Use:     "deposit (ACCOUNT AMOUNT | --csv FILE)",
		GroupID: groupMoney,
		Short:   "Credit accounts, once for each billing reference",
		Long: "Credit accounts, once for each billing reference. Amounts are in micro-credits. An allowance is\n" +
			"topped up to the amount; cash and promo are added.\n\n" +
			"A CSV file has the columns account, amount, class and reference, and optionally disputable and expires.\n" +
			"All of it is checked before any deposit is sent, and importing it again credits nothing twice.\n" +
			"An import prints its totals and the ID of its batch, with which `chunkpay batch reverse` undoes it.",
		Example: "  chunkpay deposit alice 5000000 --class allowance --reference invoice-1041\n  chunkpay deposit --csv march.csv --dry-run\n" +
			"  chunkpay deposit --csv march.csv --expected-total 5760000000000",
	}
	flags := command.Flags()
	flags.TextVar(&deposit.Class, "class", payword.Cash, "credit `class`: cash, allowance or promo")
	flags.StringVar(&deposit.Reference, "reference", "", "unique billing reference (default: random)")
	flags.BoolVar(&deposit.Disputable, "disputable", false, "allow a later chargeback")
	flags.Func("expires", "take back the unused rest of a promo deposit at this `time`, such as 2027-04-01 (UTC)", func(text string) (err error) {
		deposit.ExpiresAt, err = depositcsv.ParseExpiry(text)
		return err
	})
	csvImport.addFlags(command)
	hasExactNumbers := addExactNumbersFlag(command)
	command.MarkFlagsMutuallyExclusive("csv", "class")
	command.MarkFlagsMutuallyExclusive("csv", "reference")
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		switch {
		case csvImport.path != "" && len(arguments) == 0:
			options := depositcsv.Options{Disputable: deposit.Disputable, ExpiresAt: deposit.ExpiresAt, HasExactNumbers: *hasExactNumbers}
			return csvImport.importDeposits(client, options)
		case csvImport.path == "" && (flags.Changed("dry-run") || flags.Changed("expected-total")):
			return errors.New("--dry-run and --expected-total need --csv FILE")
		case csvImport.path == "" && len(arguments) == 2:
			return sendDeposit(command, client, deposit, arguments[0], arguments[1])
		}
		return errors.New("deposit takes either ACCOUNT and AMOUNT, or --csv FILE")
	})
}

func addExactNumbersFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("exact-numbers", false,
		"no spreadsheet has saved the CSV file, so accept accounts and references that have only zeros after their 15th digit")
}

func sendDeposit(command *cobra.Command, client *adminclient.Client, deposit admin.Deposit, account, amount string) (err error) {
	deposit.Account = account
	if deposit.Amount, err = depositcsv.ParseAmount(amount); err != nil {
		return err
	}
	if deposit.Reference == "" {
		deposit.Reference = rand.Text()
	}
	err = writeItem(command, client, deposit, func(result admin.Result) string {
		if result.Duplicate {
			return fmt.Sprintf("Reference %s was deposited before; nothing changed.", deposit.Reference)
		}
		return fmt.Sprintf("Credited %d %v to %s with reference %s.", result.Amount, deposit.Class, account, deposit.Reference)
	})
	if err != nil {
		return fmt.Errorf("deposit with --reference %s: %w", deposit.Reference, err)
	}
	return nil
}
