package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/depositcsv"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func init() { registerCommand(newDepositCommand) }

func newDepositCommand() *cobra.Command {
	var deposit admin.Deposit
	var csvPath string
	command := &cobra.Command{
		Use:     "deposit (ACCOUNT AMOUNT | --csv FILE)",
		GroupID: groupMoney,
		Short:   "Credit accounts, once for each billing reference",
		Long: "Credit accounts, once for each billing reference. Amounts are in micro-credits. An allowance is\n" +
			"topped up to the amount; cash and promo are added.\n\n" +
			"A CSV file has the columns account, amount, class and reference. All of it is checked before any\n" +
			"deposit is sent, and importing it again credits nothing twice.",
		Example: "  chunkpay deposit alice 5000000 --class allowance --reference invoice-1041\n  chunkpay deposit --csv march.csv",
	}
	flags := command.Flags()
	flags.TextVar(&deposit.Class, "class", payword.Cash, "credit `class`: cash, allowance or promo")
	flags.StringVar(&deposit.Reference, "reference", "", "unique billing reference (default: random)")
	flags.BoolVar(&deposit.Disputable, "disputable", false, "allow a later chargeback")
	flags.StringVar(&csvPath, "csv", "", "import the deposits in this `file`")
	command.MarkFlagsMutuallyExclusive("csv", "class")
	command.MarkFlagsMutuallyExclusive("csv", "reference")
	return configureAdminCommand(command, func(client *admin.Client, arguments []string) error {
		switch {
		case csvPath != "" && len(arguments) == 0:
			return importDeposits(command, client, csvPath, deposit.Disputable)
		case csvPath == "" && len(arguments) == 2:
			return sendDeposit(command, client, deposit, arguments[0], arguments[1])
		}
		return errors.New("deposit takes either ACCOUNT and AMOUNT, or --csv FILE")
	})
}

func sendDeposit(command *cobra.Command, client *admin.Client, deposit admin.Deposit, account, amount string) (err error) {
	deposit.Account = account
	if deposit.Amount, err = depositcsv.ParseAmount(amount); err != nil {
		return err
	}
	if deposit.Reference == "" {
		deposit.Reference = rand.Text()
	}
	err = writeItem(command, deposit, client.Deposit, func(result admin.Result) string {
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

type importSummary struct {
	AppliedCount   int          `json:"applied_count"`
	DuplicateCount int          `json:"duplicate_count"`
	Refused        []refusedRow `json:"refused"`
}

type refusedRow struct {
	Line int           `json:"line"`
	Code protocol.Code `json:"code"`
}

func importDeposits(command *cobra.Command, client *admin.Client, path string, disputable bool) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	file, err := depositcsv.Read(input, disputable)
	if err != nil {
		return fmt.Errorf("%s: %w (nothing was deposited)", path, err)
	}
	results, err := client.Deposit(command.Context(), file.Deposits)
	if err != nil {
		return fmt.Errorf("%s is partly imported, and importing it again is safe: %w", path, err)
	}
	summary := importSummary{Refused: []refusedRow{}}
	for index, result := range results {
		switch {
		case result.Code != protocol.CodeOK:
			summary.Refused = append(summary.Refused, refusedRow{file.Lines[index], result.Code})
		case result.Duplicate:
			summary.DuplicateCount++
		default:
			summary.AppliedCount++
		}
	}
	err = printResult(command, summary, func(output io.Writer) {
		for _, row := range summary.Refused {
			fmt.Fprintf(output, "line %d: %v\n", row.Line, protocol.NewError(row.Code))
		}
		fmt.Fprintf(output, "Applied %d deposits; %d were deposited before.\n", summary.AppliedCount, summary.DuplicateCount)
	})
	if err == nil && len(summary.Refused) > 0 {
		err = fmt.Errorf("%s: the ledger refused %d rows", path, len(summary.Refused))
	}
	return err
}
