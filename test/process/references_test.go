package process_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
)

// writeMonth returns a deposit file whose accounts all belong to one shard, which therefore spills early.
func (h *harness) writeMonth(month, rowCount int) string {
	var rows strings.Builder
	key := testutil.Must(h.Config.LoadAccountKey())
	rows.WriteString("account,amount,class,reference\n")
	for number := 0; rowCount > 0; number++ {
		if account := fmt.Sprint("viewer-", number); payword.DeriveAccountID(key, account).Shard(h.Config.ShardCount) == 0 {
			fmt.Fprintf(&rows, "%s,10,cash,month-%d-%d\n", account, month, number)
			rowCount--
		}
	}
	path := filepath.Join(h.t.TempDir(), "deposits.csv")
	testutil.RequireNoError(h.t, os.WriteFile(path, []byte(rows.String()), 0o600))
	return path
}

func TestReferencesOfTheReleaseDeduplicateFromDisk(t *testing.T) {
	t.Parallel()
	const rowCount = 35_000
	// Release 0.2.0 has imported the first month.
	h, current := startStoredDirectory(t, "0.2.0-references"), clustertest.BuildExecutable(t)
	months := []string{h.writeMonth(1, rowCount), h.writeMonth(2, rowCount)}
	testutil.RequireEqual(t, "stored cash", testutil.Must(h.admin.RunAudit(h.ctx)).Totals.Deposited.Cash, rowCount*10)
	h.requireOutput("deposit --csv "+months[1], true, "")
	requireNoSecondCredit := func() {
		t.Helper()
		h.requireOutput("deposit --csv "+months[0], true, "")
		testutil.RequireEqual(t, "deposited cash", testutil.Must(h.admin.RunAudit(h.ctx)).Totals.Deposited.Cash, 2*rowCount*10)
	}
	requireNoSecondCredit()
	if paths := h.listPaths("data/broker-1/references/shard-0000/*"); len(paths) < 3 {
		t.Fatalf("the spills are %q, expected those of both months", paths)
	}

	for _, broker := range h.ListRole(config.RoleBroker) {
		testutil.RequireNoError(t, h.Kill(broker))
		testutil.RequireNoError(t, h.WipeDisk(broker))
		testutil.RequireNoError(t, h.RestartWith(broker, current))
		testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, broker))
	}
	requireNoSecondCredit()

	h.requireOutput("backup", true, "Archived")
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.WipeDisk)
	h.requireOutput("restore", true, "Restored")
	h.followRestore()
	testutil.RequireEqual(t, "presence of an index before the first start", len(h.listPaths("data/broker-1/references/index/*.sst")) > 0, true)
	h.applyToBrokers(func(broker config.Identity) error { return h.RestartWith(broker, current) })
	requireNoSecondCredit()
	h.requireBalancedAudit()
}

func TestPaddedReferenceOfTheOldestReleaseConflictsWithItsNumber(t *testing.T) {
	t.Parallel()
	// Release 0.2.0 has run "deposit alice 500 --reference 000123".
	h := startStoredDirectory(t, "0.2.0-padded-reference")
	h.waitForLatestVersion()
	h.requireOutput("deposit alice 500 --reference 123", false, "conflict")
	h.requireOutput("deposit alice 500 --reference 0123", false, "conflict")
	h.requireOutput("deposit alice 500 --reference 000123", true, "nothing changed")
	h.requireOutput("deposit alice 7 --reference 124", true, "")
	testutil.RequireEqual(t, "cash", testutil.Must(h.admin.GetAccount(h.ctx, "alice")).Cash, 507)
}

func TestRepeatOfASecondSpellingOfTheOldestReleaseIsADuplicate(t *testing.T) {
	t.Parallel()
	const second = "deposit bob 200 --reference 127.0"
	// Release 0.2.0 has credited alice with reference 127, and then bob with 127.0 and with 0127.
	h := startStoredDirectory(t, "0.2.0-second-spelling")
	h.waitForLatestVersion()
	for _, line := range []string{second, "deposit bob 50 --reference 0127", "deposit alice 100 --reference 127"} {
		h.requireOutput(line, true, "nothing changed")
	}
	for _, line := range []string{"deposit bob 201 --reference 127.0", "deposit bob 200 --reference 127", "deposit carol 200 --reference 127.0"} {
		h.requireOutput(line, false, "conflict")
	}
	testutil.RequireEqual(t, "deposited cash", testutil.Must(h.admin.RunAudit(h.ctx)).Totals.Deposited.Cash, 350)
}
