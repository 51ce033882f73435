package process_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
)

func TestBenchmarksLeaveTheClusterOfTheEnvironmentAlone(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	for line, expectedOutput := range map[string]string{
		"bench ledger --accounts 100 --rate 100 --concurrency 10 --warmup 100ms --duration 500ms": "operations/s",
		// Several workers need a running cluster, so these end at once if they have none.
		"bench finale.json --scale 0.00001 --worker-count 2": "--dir",
		"sim finale.json --scale 0.00001 --worker-count 2":   "--dir",
	} {
		command := exec.CommandContext(h.ctx, clustertest.BuildExecutable(t), strings.Fields(line)...)
		command.Env = append(os.Environ(), "CHUNKPAY_DIR="+h.Config.Directory)
		output, _ := command.CombinedOutput()
		if notice, rest, _ := strings.Cut(string(output), "\n"); !strings.Contains(notice, "CHUNKPAY_DIR is ignored") || !strings.Contains(rest, expectedOutput) {
			t.Errorf("chunkpay %s printed %q, expected a notice and %q", line, output, expectedOutput)
		}
	}
	for _, shard := range testutil.Must(h.admin.GetStatus(h.ctx)).Shards {
		testutil.RequireEqual(t, "account count", shard.AccountCount, 0)
	}
}

func TestIntegerFlagsAreDecimal(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.requireOutput("settings --price 0120 --rollout 050", true, "")
	settings := testutil.Must(h.admin.GetSettings(h.ctx))
	testutil.RequireEqual(t, "price", settings.Price, 120)
	testutil.RequireEqual(t, "rollout", settings.RolloutPercent, 50)
	h.requireOutput("settings --price 0x10", false, "expected a whole number")
}
