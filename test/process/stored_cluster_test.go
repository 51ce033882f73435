package process_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Add a stored cluster whenever a disk format changes, and never replace one.
var storePath = flag.String("store-cluster", "", "first store a new cluster in this `file`, such as testdata/cluster-v5.zip")

const expectationName = "expected.json"

// storedPaths omits the TLS and token keys, which expire and which the data does
// not depend on. The stored keys were generated for the fixture and protect nothing.
var storedPaths = []string{"data", "archive", "keys/account.key", "keys/ledger-1.key", "keys/ledger-1.pub"}

// ledgerContent is what the admin API reports about a stored cluster.
type ledgerContent struct {
	Accounts    []admin.Account     `json:"accounts"`
	Totals      ledger.Totals       `json:"totals"`
	Period      admin.PeriodReport  `json:"period"`
	BillCredits []ledger.BillCredit `json:"bill_credits"`
}

// expectation describes a stored cluster. Its first accounts are a payer and a payee.
type expectation struct {
	Content ledgerContent `json:"content"`
	// ClosedRedeem is for a chain that closed at 30, and OpenRedeem is the final
	// one at 15 for a chain that is redeemed up to 10. Both are encoded.
	ClosedRedeem []byte `json:"closed_redeem"`
	OpenRedeem   []byte `json:"open_redeem"`
	// Unfinished is absent from the cluster of release 0.2.
	Unfinished *unfinishedRequests `json:"unfinished"`
}

func (h *harness) readContent(subjects []string) (content ledgerContent) {
	h.t.Helper()
	for _, subject := range subjects {
		account, err := h.admin.GetAccount(h.ctx, subject)
		testutil.RequireNoError(h.t, err)
		content.Accounts = append(content.Accounts, *account)
	}
	audit, auditErr := h.admin.RunAudit(h.ctx)
	period, periodErr := h.admin.GetPeriod(h.ctx, 1)
	credits, creditsErr := h.admin.ListBillCredits(h.ctx, 1)
	testutil.RequireNoError(h.t, errors.Join(auditErr, periodErr, creditsErr))
	testutil.RequireEqual(h.t, "audit is balanced", audit.Balanced, true)
	content.Totals, content.Period, content.BillCredits = audit.Totals, *period, credits
	return content
}

func (h *harness) restoreFromArchive() {
	h.t.Helper()
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.WipeDisk)
	h.requireOutput("restore", true, "Restored")
	h.restartBrokers()
}

// copyPaths replaces each of paths in destination, with files of mode 0600.
func copyPaths(t *testing.T, destination string, source fs.FS, paths ...string) {
	t.Helper()
	for _, root := range paths {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(destination, root)))
		testutil.RequireNoError(t, clustertest.CopyFiles(destination, source, root))
	}
}

// storeCluster writes a cluster with a row in every table. The restore in the
// middle leaves both the disks and the archive with snapshots and later entries.
func storeCluster(t *testing.T, path string) {
	h := startCluster(t)
	payer, payee := h.connectPair()
	for h.startSession(payer).Shard == h.startSession(payee).Shard {
		payee = h.connectDevice(h.createAccount(payword.Cash, 0), 0)
	}
	closed, open := h.openChain(payer, payee, 100), h.openChain(payer, payee, 100)
	h.redeemUntilFinal(payee, open.buildRedeem(10, false))
	runCommands := func(lines ...string) {
		for _, line := range lines {
			h.requireOutput(line, true, "")
		}
	}
	runCommands("deposit debtor 900000 --disputable --reference card", "bill-amount debtor 5000", "spend debtor 700 --on bill",
		"spend debtor 500000 --on quality", "period close 1", "chargeback debtor card", "backup")
	h.restoreFromArchive()
	runCommands("backup", "deposit frozen 300 --class promo --reference gift", "freeze frozen", "bill-amount frozen 200")
	h.redeemUntilFinal(payee, closed.buildRedeem(30, true))
	h.waitUntil("the closed chain is settled", func() bool { return h.readBalance(payer).Escrow == 100*price })
	unfinished := h.startUnfinishedRequests()
	runCommands("backup")
	expected, err := json.MarshalIndent(expectation{
		Content: h.readContent([]string{payer.subject, payee.subject, "debtor", "frozen", "subscriber", "uploader"}), Unfinished: unfinished,
		ClosedRedeem: codec.Append(nil, closed.buildRedeem(90, false)), OpenRedeem: codec.Append(nil, open.buildRedeem(15, true)),
	}, "", "  ")
	testutil.RequireNoError(t, err)
	h.applyToBrokers(h.Kill)

	directory := t.TempDir()
	copyPaths(t, directory, os.DirFS(h.Config.Directory), append(storedPaths, config.FileName)...)
	var output bytes.Buffer
	writer := zip.NewWriter(&output)
	testutil.RequireNoError(t, errors.Join(os.WriteFile(filepath.Join(directory, expectationName), expected, 0o600),
		writer.AddFS(os.DirFS(directory)), writer.Close(), os.WriteFile(path, output.Bytes(), 0o644)))
}

// startStoredCluster puts the stored files into a new cluster, which provides
// free ports and valid certificates.
func startStoredCluster(t *testing.T, path string) (h *harness, expected expectation) {
	stored, err := zip.OpenReader(path)
	testutil.RequireNoError(t, err)
	defer stored.Close()
	data, err := fs.ReadFile(stored, expectationName)
	testutil.RequireNoError(t, errors.Join(err, json.Unmarshal(data, &expected)))
	directory := t.TempDir()
	copyPaths(t, directory, stored, config.FileName)
	storedSettings, err := config.Load(directory)
	testutil.RequireNoError(t, err)

	h = startCluster(t)
	for _, node := range h.ListNodes() {
		testutil.RequireNoError(t, h.Kill(node))
	}
	h.applyToBrokers(h.WipeDisk)
	copyPaths(t, h.Config.Directory, stored, storedPaths...)
	h.Config.ID = storedSettings.ID
	h.Config.Restore = storedSettings.Restore
	testutil.RequireNoError(t, h.Config.Save())
	for _, node := range h.ListNodes() {
		testutil.RequireNoError(t, h.Restart(node))
	}
	testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, h.ListNodes()...))
	// The issuer of admin tokens is the cluster's ID.
	h.admin, err = adminclient.New(h.Config, "")
	testutil.RequireNoError(t, err)
	return h, expected
}

func (h *harness) requireStoredContent(expected expectation) {
	h.t.Helper()
	var subjects []string
	for _, account := range expected.Content.Accounts {
		subjects = append(subjects, account.Account)
	}
	if content := h.readContent(subjects); !reflect.DeepEqual(content, expected.Content) {
		h.t.Fatalf("the cluster holds %+v, expected %+v", content, expected.Content)
	}
	h.requireOutput("deposit frozen 300 --class promo --reference gift", true, "nothing changed")
	h.requireOutput("deposit other 900000 --disputable --reference card", false, protocol.CodeConflict.String())

	var closed, open protocol.Redeem
	testutil.RequireNoError(h.t, errors.Join(codec.Decode(expected.ClosedRedeem, &closed), codec.Decode(expected.OpenRedeem, &open)))
	payer, payee := h.connectDevice(subjects[0], 0), h.connectDevice(subjects[1], 0)
	testutil.RequireEqual(h.t, "code of the closed chain", h.redeemUntilFinal(payee, &closed).Code, protocol.CodeAlreadyFinal)
	testutil.RequireEqual(h.t, "code of the open chain", h.redeemUntilFinal(payee, &open).Code, protocol.CodeOK)
	testutil.RequireEqual(h.t, "payee's cash", h.readBalance(payee).Cash, 45*earning)
	testutil.RequireEqual(h.t, "payer's balance", h.waitForSettlement(payer), protocol.Balance{Allowance: ampleFunds - 45*price})
	if expected.Unfinished != nil {
		h.finishRequests(expected.Unfinished)
	}
}

func TestStoredClustersOpenWhole(t *testing.T) {
	t.Parallel()
	if *storePath != "" {
		t.Run("store", func(t *testing.T) { storeCluster(t, *storePath) })
	}
	paths, err := filepath.Glob("testdata/cluster-*.zip")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found no stored cluster: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			h, expected := startStoredCluster(t, path)
			h.requireStoredContent(expected)

			// The archive has not changed, so this undoes the redemption above.
			h.requireOutput("audit --offline", true, "across 4 gaps")
			h.restoreFromArchive()
			h.requireStoredContent(expected)
			h.requireOutput("backup", true, "Archived")
			h.requireOutput("statement --json "+expected.Content.Accounts[1].Account, true, fmt.Sprintf(`"closing_total": %d`, 45*earning))
		})
	}
}
