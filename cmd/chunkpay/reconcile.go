package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/depositcsv"
	"github.com/novellastream/chunkpay/internal/admin/reconcile"
	"github.com/novellastream/chunkpay/internal/base/spreadsheet"
)

func init() { registerCommand(newReconcileCommand) }

func newReconcileCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "reconcile [FILE...]",
		GroupID: groupMoney,
		Short:   "List the archived admin operations that deposit and invoice files do not explain",
		Long: "Compare the archive with the files that `deposit --csv` and `pay-invoices` read. Print each other deposit, invoice payment,\n" +
			"correction, grant and erasure as a JSON line, and fail if there is one. The cluster is not contacted.",
		Example: "  chunkpay backup && chunkpay reconcile billing/*.csv > unexplained.jsonl",
	}
	addArchiveFlag(command)
	since := command.Flags().Time("since", time.Time{}, []string{time.DateOnly, time.RFC3339}, "skip the operations before this UTC `date` or RFC 3339 time")
	subjectsPath := command.Flags().String("subjects", "", "`file` with one login subject on each line, to name the accounts")
	command.RunE = func(command *cobra.Command, paths []string) error {
		stored, err := openArchive(command)
		if err != nil {
			return err
		}
		reconciler, err := loadReconciler(command, paths)
		if err == nil && *subjectsPath != "" {
			err = addSubjectFile(reconciler, *subjectsPath)
		}
		if err != nil {
			return err
		}
		output := bufio.NewWriter(command.OutOrStdout())
		encoder := json.NewEncoder(output)
		summary, err := reconciler.CheckArchive(command.Context(), stored, *since, func(finding reconcile.Finding) {
			_ = encoder.Encode(finding) // The writer keeps its first error for Flush.
		})
		return errors.Join(err, output.Flush(), printReconciliation(command, summary))
	}
	return command
}

// printReconciliation returns an error if summary has findings.
func printReconciliation(command *cobra.Command, summary reconcile.Summary) error {
	command.PrintErrf("The comparison ends at %s.\n", summary.Until.UTC().Format(time.RFC3339))
	if summary.Earliest.IsZero() {
		command.PrintErrln("The archive has no admin operation to compare.")
		return nil
	}
	command.PrintErrf("%d rows match the files. The earliest operation compared is of %s.\n", summary.MatchedCount, summary.Earliest.Format(time.RFC3339))
	if summary.FindingCount > 0 {
		return fmt.Errorf("the files do not explain %d events", summary.FindingCount)
	}
	return nil
}

func loadReconciler(command *cobra.Command, paths []string) (*reconcile.Reconciler, error) {
	settings, err := loadCluster(command)
	if err != nil {
		return nil, err
	}
	accountKey, err := settings.LoadAccountKey()
	if err != nil {
		return nil, err
	}
	reconciler := reconcile.New(accountKey)
	for _, path := range paths {
		if err := addBillingFile(reconciler, path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return reconciler, nil
}

func addBillingFile(reconciler *reconcile.Reconciler, path string) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	// A rounded number changes nothing here: the operation of its row becomes a finding.
	file, err := depositcsv.Open(input, depositcsv.Options{MayHaveInvoices: true, HasExactNumbers: true})
	if err != nil {
		return err
	}
	defer file.Close()
	for row, err := range file.ReadRows() {
		if err != nil {
			return err
		}
		if row.IsInvoice {
			reconciler.AddInvoice(admin.InvoicePayment{Account: row.Account, Amount: row.Amount, Reference: row.Reference})
		} else {
			reconciler.AddDeposit(row.Deposit)
		}
	}
	return nil
}

func addSubjectFile(reconciler *reconcile.Reconciler, path string) error {
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	text, err := io.ReadAll(spreadsheet.DecodeText(input))
	for line := range strings.Lines(string(text)) {
		reconciler.AddSubject(strings.TrimRight(line, "\r\n"))
	}
	return err
}
