//go:build unix

package cli_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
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

func TestNoCommandSucceedsForAnUnknownAccount(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.writeFile("invoices.csv", "account,amount,reference\nalicia,5,bill\n")
	s.runWhileUp(func() {
		s.expectSuccess("deposit alice 700 --reference card --disputable", "Credited 700")
		var alice struct{ ID string }
		testutil.RequireNoError(t, json.Unmarshal(s.expectSuccess("balance alice --json", ""), &alice))
		unknownID := strings.Repeat("0", len(alice.ID))
		for line, expectedOutput := range map[string]string{
			"balance alicia": "no account named", "balance alicia --json": `"exists": false`, "statement alicia": "no account named",
			"statement " + alice.ID: "pass --by-id", "balance " + alice.ID: "pass --by-id", "freeze " + alice.ID: "pass --by-id",
			"statement --by-id " + unknownID: "no account with the ID", "freeze --by-id " + unknownID: "no account with the ID",
			"freeze --undo --by-id " + unknownID: "no account with the ID", "freeze --by-id alice": "invalid_argument",
			"freeze alicia": "no account named", "bill-amount alicia 5": "no account named", "erase alicia": "not_found",
			"adjust alicia --class cash --amount 5 --reference fix --reason typo": "not_found", "chargeback alicia card": "not_found",
			"lower-allowance alicia 0 --reference cancellation": "not_found", "pay-invoices invoices.csv": "not_found",
			"spend carol 500000 --on quality": "insufficient_funds",
		} {
			s.expectFailure(line, expectedOutput)
		}
		s.expectSuccess("statement --by-id "+alice.ID, `reference "card"`)
		s.expectSuccess("freeze --by-id "+alice.ID, "is frozen")
		s.expectSuccess("balance --by-id "+alice.ID, "The account is frozen")
		s.expectSuccess("freeze --create --by-id "+unknownID, "is frozen")
	})
}

func TestLoadCommandsFundNothingInAClusterWithAnOutsideIssuer(t *testing.T) {
	s := shell{t, t.TempDir()}
	s.expectSuccess("init --dir other", "")
	s.runWhileUp(func() {
		settings := testutil.Must(config.Load(filepath.Join(s.directory, ".chunkpay")))
		ownKeySet := settings.Login.JWKS
		outsideKey, _, _ := ed25519.GenerateKey(nil)
		s.writeFile("both.jwks", string(testutil.Must(auth.ExtendKeySet(testutil.Must(os.ReadFile(settings.ResolvePath(ownKeySet))), outsideKey))))
		for _, keySet := range []string{"https://127.0.0.1:9/keys", "../other/" + ownKeySet, "../both.jwks"} {
			settings.Login.JWKS = keySet
			testutil.RequireNoError(t, settings.Save())
			for _, line := range []string{"bench finale.json --scale 0.00001", "sim finale.json --scale 0.00001", "bench ledger --accounts 100"} {
				s.expectFailure(line+" --dir .chunkpay", "another issuer")
			}
		}
		s.expectSuccess("audit --json", `"account_count": 0`)
	})
}
