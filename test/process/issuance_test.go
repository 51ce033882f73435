package process_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (h *harness) writeDepositFile(rows string) string {
	path := filepath.Join(h.t.TempDir(), "deposits.csv")
	testutil.RequireNoError(h.t, os.WriteFile(path, []byte("account,amount,class,reference\n"+rows), 0o600))
	return path
}

// findBatchID returns the ID that a dry run prints for the file at path.
func (h *harness) findBatchID(path string) string {
	h.t.Helper()
	output, err := h.runCommand("deposit --dry-run --csv " + path)
	match := regexp.MustCompile(`Batch (\w+) has`).FindStringSubmatch(output)
	if err != nil || match == nil {
		h.t.Fatalf("the dry run of %s ended with %v, expected a batch ID:\n%s", path, err, output)
	}
	return match[1]
}

func (h *harness) requireAvailable(expected ledger.ClassAmounts) {
	h.t.Helper()
	audit := testutil.Must(h.admin.RunAudit(h.ctx))
	testutil.RequireEqual(h.t, "violations", strings.Join(audit.Violations, "\n"), "")
	testutil.RequireEqual(h.t, "available credit", audit.Available, expected)
}

func TestWrongImportIsStoppedOrReversed(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.requireOutput("deposit --csv "+h.writeDepositFile("alice,100,cash,card-1\n"), true, "This run credited 100 (allowance 0, promo 0, cash 100)")
	wrong := h.writeDepositFile("alice,100,cash,card-1\nalice,7000,cash,card-2\nbob,5000,allowance,plan-1\ncarol,30,promo,gift-1\n")
	id := h.findBatchID(wrong)
	h.requireOutput("deposit --expected-total 142 --csv "+wrong, false, "sum to 12130 (allowance 5000, promo 30, cash 7100), but --expected-total is 142")
	h.requireOutput("deposit --csv "+h.writeDepositFile("bob,1,cash,a\nbob,10000000001,cash,b\n"), false, "line 3: amount 10000000001 exceeds the deposit limit")
	h.requireOutput("deposit alice 1 --dry-run", false, "need --csv")
	h.requireOutput("batch reverse "+id, false, "no deposit belongs to batch")
	h.requireAvailable(ledger.ClassAmounts{Cash: 100})

	h.requireOutput("deposit --expected-total 12130 --csv "+wrong, true, "Applied 3 deposits; 1 were deposited before")
	h.requireOutput("batch show "+id, true, "credited")
	h.requireOutput("erase carol", true, "erased")
	for range 2 {
		h.requireOutput("batch reverse "+id, true, "Reversed 3 deposits of batch "+id+", and took back 12030.")
		h.requireAvailable(ledger.ClassAmounts{Cash: 100})
	}
	h.requireOutput("batch list", true, "reversed")
	h.requireOutput("statement alice", true, "reversal of batch "+id)
	h.requireOutput("deposit --csv "+wrong, false, "was reversed")
	h.requireOutput("deposit --csv "+h.writeDepositFile("carol,30,promo,gift-1\n"), false, "line 2: reversed")
	h.requireOutput("deposit --csv "+h.writeDepositFile("bob,5,allowance,plan-1-b\ncarol,30,promo,gift-1-b\n"), true, "Applied 2 deposits")
	h.requireAvailable(ledger.ClassAmounts{Allowance: 5, Promo: 30, Cash: 100})

	h.requireOutput("backup", true, "Archived")
	h.requireOutput("audit --offline", true, "Balanced")
	h.requireOutput("events", true, `"reason":"reversal of batch `+id)
}

func TestInterruptedImportAndReversalContinueAfterARestore(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	// Each row also has a claim, so the first attempt fills one spill, and the second evicts it from memory.
	const firstCount, rowCount = ledger.SpillRowCount / 2, ledger.SpillRowCount + 2000
	var rows strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&rows, "viewer-%d,3,cash,card-%d\n", index%1000, index)
	}
	path := h.writeDepositFile(rows.String())
	var id op.BatchID
	testutil.RequireNoError(t, id.UnmarshalText([]byte(h.findBatchID(path))))
	first := make([]admin.Deposit, firstCount)
	for index := range first {
		first[index] = admin.Deposit{
			Account: fmt.Sprint("viewer-", index%1000), Amount: 3, Class: payword.Cash, Reference: fmt.Sprint("card-", index), Batch: id,
		}
	}
	testutil.Must(h.admin.Deposit(h.ctx, first))
	h.requireOutput("deposit --csv "+path, true, fmt.Sprintf("Applied %d deposits; %d were", rowCount-firstCount, firstCount))

	reversePath := admin.PathBatches + "/" + id.String() + "/reverse"
	part := testutil.Must(adminclient.Call[admin.Reversal](h.ctx, h.admin, http.MethodPost, reversePath, admin.ReversalRequest{}))
	h.requireOutput("batch show "+id.String(), true, fmt.Sprintf("partly reversed (%d rows)", part.RowCount))
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("batch reverse "+id.String(), true, fmt.Sprint("took back ", 3*rowCount))
	h.restoreFromArchive()

	h.admin = testutil.Must(adminclient.New(testutil.Must(config.Load(h.Config.Directory)), ""))
	h.requireAvailable(ledger.ClassAmounts{Cash: 3 * (rowCount - part.RowCount)})
	h.requireOutput("batch reverse "+id.String(), true, fmt.Sprint("took back ", 3*rowCount))
	h.requireAvailable(ledger.ClassAmounts{})
	h.requireOutput("settings", true, "deposit limit  10000000000")
}

func TestDailyLimitHoldsAcrossShardsAndBrokers(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	billingToken := strings.TrimSpace(testutil.Must(h.runCommand("admin-token billing-system --roles billing")))
	h.requireOutput("deposit alice 10000000001", false, "issuance_limit")
	h.requireOutput("settings --deposit-limit none --admin-token "+billingToken, false, "forbidden")
	h.requireOutput("settings --daily-limit 0", false, `expected at least 1, or "none"`)
	dayStart := testutil.Must(h.admin.GetIssuance(h.ctx)).DayStart
	account := h.createAccount(payword.Cash, 400)
	h.requireOutput("settings --daily-limit 1000", true, "daily limit    1000")
	// One shard needs the quota of the others for this.
	h.requireOutput("adjust "+account+" --class cash --amount 300 --reference fix --reason test", true, "by +300")

	var credited atomic.Int64
	var senders sync.WaitGroup
	for brokerID := uint16(1); brokerID <= 3; brokerID++ {
		deposits := make([]admin.Deposit, 40)
		for index := range deposits {
			name := fmt.Sprint("viewer-", brokerID, "-", index)
			deposits[index] = admin.Deposit{Account: name, Amount: 7, Class: payword.Promo, Reference: name}
		}
		client := h.connectToBroker(brokerID)
		senders.Go(func() {
			for _, result := range testutil.Must(client.Deposit(h.ctx, deposits)) {
				if result.Code != protocol.CodeOK && result.Code != protocol.CodeIssuanceLimit {
					t.Errorf("a deposit has code %v, expected ok or issuance_limit", result.Code)
				}
				credited.Add(result.Amount)
			}
		})
	}
	senders.Wait()
	issuance := testutil.Must(h.admin.GetIssuance(h.ctx))
	if !issuance.DayStart.Equal(dayStart) {
		t.Skip("midnight UTC has renewed the daily limit")
	}
	testutil.RequireEqual(t, "credit of the concurrent deposits", credited.Load(), 300/7*7)
	testutil.RequireEqual(t, "issued credit", issuance.Issued, 700+credited.Load())
	h.requireOutput("settings --daily-limit none --deposit-limit none", true, "deposit limit  none")
	h.requireOutput("deposit alice 10000000001", true, "Credited")
	h.requireBalancedAudit()
}

func TestUpgradedClusterHasNoLimitUntilOneIsSet(t *testing.T) {
	t.Parallel()
	release := clustertest.BuildRelease(t)
	h := startClusterWith(t, cluster.Options{Executable: release, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 2 }})
	brokers := h.ListRole(config.RoleBroker)
	h.restartInTurn(clustertest.BuildExecutable(t), brokers[:2])
	h.requireOutput("deposit --csv "+h.writeDepositFile("alice,20000000000,cash,card-1\n"), true, "this import has no batch")
	h.restartInTurn(clustertest.BuildExecutable(t), brokers[2:])
	h.waitUntil("every shard has limits", func() bool {
		_, err := h.admin.GetIssuance(h.ctx)
		return err == nil
	})
	h.requireOutput("deposit --csv "+h.writeDepositFile("alice,20000000000,cash,card-2\n"), true, "Batch ")
	h.requireOutput("settings --deposit-limit 500", true, "deposit limit  500\ndaily limit    none")
	// The command of the release knows no limit, and must not lift it.
	h.requireSuccessOf(release, "settings --price 101")
	h.requireOutput("deposit alice 501", false, "issuance_limit")
	h.requireBalancedAudit()
}
