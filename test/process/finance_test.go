package process_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/protocol"
)

// findText returns the files below directory that contain text.
func findText(t *testing.T, directory, text string) (paths []string) {
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		// A running broker may delete a file meanwhile.
		if err == nil && entry.Type().IsRegular() {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
				paths = append(paths, path)
			}
		}
		return nil
	}))
	return paths
}

func (h *harness) closeRawChain(payee device, chain *rawChain, index uint16) {
	h.t.Helper()
	testutil.RequireEqual(h.t, "code of a redemption", h.redeemUntilFinal(payee, chain.buildRedeem(index, true)).Code, protocol.CodeOK)
}

func TestMonthOfCorrectionsReconciles(t *testing.T) {
	t.Parallel()
	const leaver = "leaver@example.com"
	h := startCluster(t)
	h.requireOutput("deposit subscriber 1000000 --class allowance --reference subscription", true, "")
	h.requireOutput("deposit uploader 5000000000 --reference mistake", true, "")
	h.requireOutput("deposit "+leaver+" 40000 --disputable --reference card-of-"+leaver, true, "")
	subscriber, uploader := h.connectDevice("subscriber", 0), h.connectDevice("uploader", 0)
	h.closeRawChain(uploader, h.openChain(subscriber, uploader, 100), 100)
	pending := h.openChain(subscriber, uploader, 100)

	// The promotion is in use when it expires.
	trial, expiry := h.connectDevice("trial", 0), time.Now().Add(15*time.Second)
	h.requireOutput("deposit trial 300000 --class promo --reference trial --expires "+expiry.Format(time.RFC3339), true, "")
	promotional := h.openChain(trial, uploader, 50)

	h.requireOutput("bill-amount "+leaver+" 10000", true, "")
	leaving := h.connectDevice(leaver, 0)
	spend := &protocol.Spend{Session: h.startSession(leaving), Sequence: 1, Purpose: protocol.PurposeBill, Amount: 10_000}
	testutil.RequireNoError(t, leaving.Call(h.ctx, spend, new(protocol.Spent)))
	h.requireOutput("backup", true, "")
	testutil.RequireNoError(t, h.Kill(cluster.Broker(2)))

	h.requireOutput("chargeback uploader mistake", false, "correct it with an adjustment")
	adjust := "adjust uploader --class cash --amount -5000000001 --reference correction --reason typo"
	h.requireOutput(adjust, true, "by -5000000000.\nShortfall: 1 ")
	h.requireOutput(adjust, true, "changed nothing")
	h.requireOutput("adjust uploadre --class cash --amount 5 --reference misspelled --reason typo", false, "not_found: the ledger has no such account\n")
	h.requireOutput("adjust uploader --class cash --amount 5 --reference correction --reason typo", false, "another account or other values\n")
	h.requireOutput("chargeback uploader misspelled", false, "not_found: the account has no deposit with this reference")
	h.requireOutput("adjust subscriber --class promo --amount 700 --reference goodwill --reason outage", true, "by +700")
	h.requireOutput("lower-allowance subscriber 0 --reference cancellation", true, "is in escrow")
	h.closeRawChain(uploader, pending, 40)
	h.requireOutput("chargeback "+leaver+" card-of-"+leaver, true, "Charged back 40000")
	h.requireOutput("grant-quality uploader 23h59m59.5s --reference apology", true, "Granted 24h0m0s")
	invoices := filepath.Join(t.TempDir(), "invoices.csv")
	testutil.RequireNoError(t, os.WriteFile(invoices, []byte("Account;Amount;Reference\r\nuploader;5000;i1\r\nsubscriber;5000;i2\r\n"), 0o600))
	for range 2 {
		testutil.RequireEqual(t, "paid invoices", testutil.Must(h.runCommand("pay-invoices "+invoices)), "account,amount,reference\nuploader,5000,i1\n")
	}
	h.requireOutput("backup", true, "")
	if len(findText(t, h.Config.Directory, leaver)) == 0 {
		t.Fatal("no file has the name before its erasure")
	}
	h.requireOutput("erase "+leaver+" --timeout 1s", false, "may not reflect it yet")
	testutil.RequireNoError(t, h.Restart(cluster.Broker(2)))
	h.requireOutput("erase "+leaver, true, "erased on every broker")
	h.requireOutput("backup", true, "")
	if paths := findText(t, h.Config.Directory, leaver[:12]); len(paths) > 0 {
		t.Errorf("the erased name is in %v", paths)
	}

	h.waitUntil("the promotion has expired", func() bool { return h.readBalance(trial).Promo == 0 })
	h.closeRawChain(uploader, promotional, 20)
	h.waitForSettlement(trial)
	h.waitForSettlement(subscriber)
	var report admin.PeriodReport
	testutil.RequireNoError(t, json.Unmarshal([]byte(testutil.Must(h.runCommand("period close 1 --json"))), &report))
	paid := ledger.ClassAmounts{Allowance: 140 * price, Promo: 20 * price}
	testutil.RequireEqual(t, "movements", report.Movements, ledger.Totals{
		Deposited: ledger.ClassAmounts{Allowance: 1_000_000, Promo: 300_000, Cash: 5_000_040_000},
		Redeemed:  paid, Settled: paid, Earned: ledger.ClassAmounts{Promo: 20 * earning, Cash: 140 * earning}, Fees: 160 * fee,
		SpentBill: 10_000, ChargedBack: ledger.ClassAmounts{Cash: 30_000}, DebtIncurred: 10_000,
		AdjustedUp: ledger.ClassAmounts{Promo: 700}, AdjustedDown: ledger.ClassAmounts{Cash: 5_000_000_000},
		PromoExpired: 300_000 - paid.Promo, AllowanceLowered: 1_000_000 - paid.Allowance, InvoicesPaid: 5000,
		Shortfall: 1 + 40*price, GrantedQualitySeconds: 24 * 3600,
	})
	var held ledger.ClassAmounts
	for _, balance := range testutil.Must(h.admin.GetBalances(h.ctx, []string{"subscriber", "uploader", "trial", leaver})) {
		held.Add(ledger.ClassAmounts{Allowance: balance.Allowance, Promo: balance.Promo, Cash: balance.Cash})
	}
	testutil.RequireEqual(t, "closing liability", report.ClosingLiability, held)
	h.requireOutput("period export 1", true, fmt.Sprintf("id:%v,1,10000", leaving.Handle().Account))
	h.requireOutput("statement uploader", true, `not taken 1 reference "correction" reason "typo"`)
	h.requireOutput("statement uploader", true, `duration 24h0m0s reference "apology"`)
	h.requireOutput("statement subscriber --json", true, fmt.Sprintf(`"shortfall": %d`, 40*price))
	h.requireBalancedAudit()
	h.requireOutput("backup", true, "")
	h.requireOutput("audit --offline", true, "")
	for _, kind := range []string{"adjusted", "promo_expired", "allowance_lowered", "invoice_paid", "quality_granted", "shortfall"} {
		_, event, _ := strings.Cut(testutil.Must(h.runCommand("events")), `"kind":"`+kind+`"`)
		if event, _, _ = strings.Cut(event, "\n"); !strings.Contains(event, `"reference_digest":`) || !strings.Contains(event, `"operator":"local`) {
			t.Errorf("the first event of kind %s ends with %q, expected a reference and an operator", kind, event)
		}
	}
}

func TestErasureRemovesANameThatTheReleaseStored(t *testing.T) {
	t.Parallel()
	const erased, kept = "erased@example.com", "kept@example.com"
	// Release 0.2.0 has given both names a deposit of 900 and a bill amount.
	h, current := startStoredDirectory(t, "0.2.0-names"), clustertest.BuildExecutable(t)
	h.requireOutput("erase "+erased, true, "erased on every broker")
	for _, node := range h.Config.Brokers {
		directory := h.Config.DataDirectory(node.ID)
		if paths := findText(t, directory, erased); len(paths) > 0 || len(findText(t, directory, kept)) == 0 {
			t.Errorf("broker %d has the erased name in %v, or has lost the other one", node.ID, paths)
		}
	}
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(func(broker config.Identity) error { return h.RestartWith(broker, current) })
	h.requireOutput("balance "+erased, true, "900")
	h.requireBalancedAudit()
}
