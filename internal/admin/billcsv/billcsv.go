// Package billcsv writes the bill credits of a period for a billing system or a
// spreadsheet.
package billcsv

import (
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"unicode"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// Write writes a header and one row for each credit.
func Write(output io.Writer, period uint32, credits []ledger.BillCredit) error {
	writer, periodText := csv.NewWriter(output), strconv.FormatUint(uint64(period), 10)
	// The writer keeps its first error for Error.
	_ = writer.Write([]string{"account", "period", "amount"})
	for _, credit := range credits {
		_ = writer.Write([]string{EscapeFormulas(credit.Account), periodText, strconv.FormatInt(credit.Amount, 10)})
	}
	writer.Flush()
	return writer.Error()
}

// EscapeFormulas inserts an apostrophe wherever a spreadsheet could see a formula
// begin: at the start of text, and after a character that some locale takes for a
// separator. An apostrophe in those positions is doubled, so that removing one
// from each restores text.
func EscapeFormulas(text string) string {
	var escaped strings.Builder
	atCellStart := true
	for _, character := range text {
		if atCellStart && strings.ContainsRune("=+-@'", character) {
			escaped.WriteByte('\'')
		}
		escaped.WriteRune(character)
		atCellStart = strings.ContainsRune(";\t\r\n", character) || atCellStart && (unicode.IsSpace(character) || character == '"')
	}
	return escaped.String()
}

// WritePayments writes a header and one row for each payment.
func WritePayments(output io.Writer, payments []admin.InvoicePayment) error {
	writer := csv.NewWriter(output)
	// The writer keeps its first error for Error.
	_ = writer.Write([]string{"account", "amount", "reference"})
	for _, payment := range payments {
		_ = writer.Write([]string{EscapeFormulas(payment.Account), strconv.FormatInt(payment.Amount, 10), EscapeFormulas(payment.Reference)})
	}
	writer.Flush()
	return writer.Error()
}
