package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/protocol"
)

// depositImport is one run of deposit --csv. Its exported fields are the output of --json.
type depositImport struct {
	depositcsv.Totals
	IsDryRun bool `json:"dry_run,omitempty"`
	// Credited is what the applied rows of this run have credited.
	Credited ledger.ClassAmounts `json:"credited"`
	importSummary

	command *cobra.Command
	client  *adminclient.Client
	path    string
	// expectedTotal is nil without --expected-total.
	expectedTotal *int64
}

func (d *depositImport) addFlags(command *cobra.Command) {
	d.command = command
	flags := command.Flags()
	flags.StringVar(&d.path, "csv", "", "import the deposits in this `file`")
	flags.BoolVar(&d.IsDryRun, "dry-run", false, "check the CSV file and print its totals, but import nothing")
	flags.Func("expected-total", "import nothing unless the amounts of the CSV file sum to these `micro-credits`", func(text string) error {
		total, err := depositcsv.ParseAmount(text)
		d.expectedTotal = &total
		return err
	})
}

func (d *depositImport) importDeposits(client *adminclient.Client, options depositcsv.Options) error {
	d.client, d.Refused, d.send = client, []refusedRow{}, d.sendDeposits
	d.onAcknowledged = func(row depositcsv.Row, result admin.Result) {
		if !result.Duplicate {
			*d.Credited.Of(row.Class) += result.Amount
		}
	}
	ctx := d.command.Context()
	file, err := openImportFile(d.path, options)
	if err != nil {
		return err
	}
	defer file.Close()
	d.Totals = file.Totals
	if err := d.checkTotals(ctx); err != nil {
		return fmt.Errorf("%s: %w (nothing was imported)", d.path, err)
	}
	if !d.IsDryRun {
		if err := d.importFile(ctx, d.path, file); err != nil {
			return fmt.Errorf("%w\n%s", err, d.describeTotals())
		}
	}
	return cmp.Or(printResult(d.command, d, d.printOutcome), d.checkRefusals(d.path))
}

// checkTotals finds the reasons to import no row. It removes the batch ID while the cluster is being upgraded.
func (d *depositImport) checkTotals(ctx context.Context) error {
	if d.expectedTotal != nil && d.Total != *d.expectedTotal {
		return fmt.Errorf("the amounts of its %d rows sum to %s, but --expected-total is %d", d.RowCount, formatClassAmounts(d.Amounts), *d.expectedTotal)
	}
	issuance, err := d.client.GetIssuance(ctx)
	if hasCode(err, protocol.CodeNotFound, protocol.CodeUnsupportedVersion) {
		d.Batch = 0
		d.command.PrintErrln("Not every broker is upgraded, so this import has no batch, and `batch reverse` cannot undo it.")
		return nil
	} else if err != nil {
		return err
	}
	if issuance.Deposit > 0 && d.LargestAmount > issuance.Deposit {
		return fmt.Errorf("line %d: amount %d exceeds the deposit limit of %d, which an operator can raise with `chunkpay settings --deposit-limit`",
			d.LargestLine, d.LargestAmount, issuance.Deposit)
	}
	batch, err := d.client.GetBatch(ctx, d.Batch)
	if hasCode(err, protocol.CodeNotFound) {
		batch = new(ledger.BatchSummary)
	} else if err != nil {
		return err
	}
	if batch.ReversedAtMillis != 0 {
		return fmt.Errorf("its batch %v was reversed, so its deposits need new references", d.Batch)
	}
	// Repeated rows and top-ups credit less than their amounts, so only the ledger can decide.
	if rest := max(0, issuance.Daily-issuance.Issued); issuance.Daily > 0 && batch.RowCount < int64(d.RowCount) && d.Total-batch.Credited.Sum() > rest {
		d.command.PrintErrf("The file may credit more than the %d that remain of the daily limit. The ledger refuses the rows beyond that.\n", rest)
	}
	return nil
}

// hasCode reports whether err is a refusal with one of codes.
func hasCode(err error, codes ...protocol.Code) bool {
	failure, isRefusal := errors.AsType[*protocol.Error](err)
	return isRefusal && slices.Contains(codes, failure.Reason)
}

func (d *depositImport) sendDeposits(ctx context.Context, rows []depositcsv.Row) ([]admin.Result, error) {
	deposits := make([]admin.Deposit, len(rows))
	for index, row := range rows {
		deposits[index] = row.Deposit
		deposits[index].Batch = d.Batch
	}
	return d.client.Deposit(ctx, deposits)
}

func formatClassAmounts(amounts ledger.ClassAmounts) string {
	return fmt.Sprintf("%d (allowance %d, promo %d, cash %d)", amounts.Sum(), amounts.Allowance, amounts.Promo, amounts.Cash)
}

func (d *depositImport) describeTotals() string {
	name := "The file"
	if d.Batch != 0 {
		name = "Batch " + d.Batch.String()
	}
	return fmt.Sprintf("%s has %d rows, with a total of %s.", name, d.RowCount, formatClassAmounts(d.Amounts))
}

func (d *depositImport) printOutcome(output io.Writer) {
	d.printRefusals(output)
	fmt.Fprintln(output, d.describeTotals())
	if !d.IsDryRun {
		fmt.Fprintf(output, "This run credited %s.\n", formatClassAmounts(d.Credited))
		fmt.Fprintf(output, "Applied %d deposits; %d were deposited before.\n", d.AppliedCount, d.DuplicateCount)
		return
	}
	if d.RowCount > 0 {
		fmt.Fprintf(output, "The largest amount is %d, on line %d.\n", d.LargestAmount, d.LargestLine)
	}
	fmt.Fprintln(output, "This was a dry run, so nothing was imported and no reference was looked up.")
}
