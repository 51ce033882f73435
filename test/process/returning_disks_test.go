package process_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/payword"
)

func TestReconcileSinceReportsTheDepositsThatAnAbandonedRestoreBringsBack(t *testing.T) {
	t.Parallel()
	h, earlierPath := startOneShard(t), filepath.Join(t.TempDir(), "data")
	h.createAccount(payword.Cash, 1111)
	h.requireOutput("backup", true, "Archived")
	h.createAccount(payword.Cash, 4242)
	// The end of a comparison is printed in whole seconds.
	time.Sleep(time.Second)
	h.applyToBrokers(h.Kill)
	testutil.RequireNoError(t, os.Rename(h.Config.ResolvePath("data"), earlierPath))
	h.requireOutput("restore", true, "Restored")
	h.restartBrokers()
	h.requireOutput("backup", true, "Archived")
	requireFinding := func(line, expectedAmount string) (end string) {
		output, err := h.runCommand(line)
		if amounts := regexp.MustCompile(`"amount":(\d+)`).FindAllStringSubmatch(output, -1); err == nil || len(amounts) != 1 || amounts[0][1] != expectedAmount {
			t.Fatalf("%s ended with %v, expected a failure with only the deposit of %s: %s", line, err, expectedAmount, output)
		}
		return regexp.MustCompile(`The comparison ends at (\S+)\.`).FindStringSubmatch(output)[1]
	}
	end := requireFinding("reconcile", "1111")

	time.Sleep(time.Second)
	h.abandonRestore(earlierPath)
	h.requireOutput("settings --quality-price 7", true, "")
	h.requireOutput("backup", true, "Archived")
	laterEnd := requireFinding("reconcile --since "+end, "4242")
	h.requireOutput("reconcile --since "+laterEnd, true, "no admin operation")

	for _, path := range testutil.Must(filepath.Glob(h.Config.ResolvePath("archive/shard-*/*/*.snapshot"))) {
		testutil.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*time.Hour)))
	}
	h.requireOutput("backup --retain 1h", true, "Archived")
	var violation error
	if output, err := h.runCommand("reconcile --since " + end); err == nil {
		violation = fmt.Errorf("once the retention has deleted the restored entries, the deposit is skipped: %s", output)
	}
	testutil.ExpectBug(t, "K256", violation)
}

func TestDisksThatAnOverrideGaveUpAcknowledgeNoDeposit(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	first, second, third := cluster.Broker(1), cluster.Broker(2), cluster.Broker(3)
	h.requireBalancedAudit()
	testutil.RequireNoError(t, errors.Join(h.Kill(second), h.Kill(third)))
	h.overrideShards(first)
	testutil.RequireNoError(t, errors.Join(h.Pause(first), h.Restart(second), h.Restart(third)))
	ctx, cancel := context.WithTimeout(h.ctx, time.Minute)
	defer cancel()
	client := h.connectToBroker(2)
	client.RetryTimeout = time.Minute
	results, err := client.Deposit(ctx, []admin.Deposit{{Account: "alice", Amount: 4242, Class: payword.Cash, Reference: "late"}})
	isAcknowledged := err == nil && results[0].Err() == nil

	testutil.RequireNoError(t, h.Resume(first))
	h.waitUntil("broker 2 follows the override", func() bool {
		status, err := client.GetStatus(h.ctx)
		return err == nil && status.Serving && status.Shards[0].Generation > 0
	})
	var violation error
	if cash := testutil.Must(h.connectToBroker(1).GetBalances(h.ctx, []string{"alice"}))[0].Cash; isAcknowledged && cash != 4242 {
		violation = fmt.Errorf("cash is %d after an acknowledged deposit of 4242", cash)
	}
	testutil.ExpectBug(t, "K257", violation)
}
