//go:build unix

package cli_test

import (
	"fmt"
	"testing"
)

const depositHeader = "account,amount,class,reference\n"

func TestConsecutiveLongNumbersAreDistinctReferences(t *testing.T) {
	s := shell{t, t.TempDir()}
	file := depositHeader
	for number := 2027010900000001; number <= 2027010900000020; number++ {
		file += fmt.Sprintf("bob,1,cash,%d\n", number)
	}
	s.writeFile("deposits.csv", file)
	s.runWhileUp(func() {
		s.expectSuccess("deposit bob 1 --reference 2027010900000009", "Credited 1")
		s.expectSuccess("deposit bob 1 --reference 2027010900000010", "Credited 1")
		s.expectFailure("deposit --csv deposits.csv", `line 11: reference "2027010900000010" has only zeros after digit 15`)
		s.expectBalance("bob", balance{Cash: 2})
		s.expectSuccess("deposit --csv deposits.csv --exact-numbers", "Applied 18 deposits; 2 were deposited before")
		s.expectBalance("bob", balance{Cash: 20})
	})
}

func TestRoundedCopyOfAnImportedFileIsRefused(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.writeFile("exported.csv", depositHeader+"bob,1,cash,1234567890123456789\nbob,1,cash,1234567890123456788\n")
	s.runWhileUp(func() {
		s.expectSuccess("deposit --csv exported.csv", "Applied 2 deposits")
		// Excel truncates the number, and LibreOffice rounds it.
		for _, number := range []string{"1234567890123450000", "1234567890123460000"} {
			s.writeFile("saved.csv", depositHeader+"bob,1,cash,"+number)
			s.expectFailure("deposit --csv saved.csv", "a spreadsheet may have rounded it")
			s.writeFile("invoices.csv", "account,amount,reference\nbob,1,"+number)
			s.expectFailure("pay-invoices invoices.csv", "a spreadsheet may have rounded it")
		}
		s.expectSuccess("deposit --csv exported.csv", "2 were deposited before")
		s.expectBalance("bob", balance{Cash: 2})
	})
}

func TestReconcileExplainsInvoicePaymentsByTheirFile(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.writeFile("deposits.csv", depositHeader+"alice,5800,allowance,2027010900000010\n")
	s.writeFile("invoices.csv", "March\nAccount;Amount;Reference\nalice;900;bill-1\n")
	s.runWhileUp(func() {
		s.expectSuccess("deposit --csv deposits.csv --exact-numbers", "Applied 1")
		s.expectSuccess("pay-invoices invoices.csv", "")
		s.expectSuccess("backup", "")
	})
	s.expectSuccess("reconcile deposits.csv invoices.csv", "2 rows match the files")
	s.expectFailure("reconcile deposits.csv", `"kind":"invoice_paid"`)
}

func TestChargebackTakesTheTotalThatBillingStates(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.runWhileUp(func() {
		s.expectSuccess("deposit alice 100 --reference card --disputable", "Credited 100")
		s.expectSuccess("adjust alice --class cash --amount -80 --reference fix --reason typo", "by -80")
		s.expectSuccess("deposit alice 30 --reference cheque", "Credited 30")
		s.expectFailure("chargeback alice card --amount 101", "exceeds that of the deposit")
		s.expectFailure("chargeback alice card --amount -1", "amount -1 is not between")
		s.expectFailure("chargeback alice cheque --amount 30", "not disputable")
		s.expectBalance("alice", balance{Cash: 50})

		s.expectSuccess("chargeback alice card --amount 5", "15 more than --amount")
		s.expectSuccess("chargeback alice card --amount 100", "Charged back 100 in total")
		s.expectSuccess("chargeback alice card --amount 100", "nothing changed. It has taken 100")
		s.expectSuccess("statement alice", "Total -50 = cash 0")
		s.expectSuccess("audit", "Balanced")
		s.expectSuccess("backup", "")
	})
	s.expectSuccess("events", `"kind":"debt_incurred"`)
}
