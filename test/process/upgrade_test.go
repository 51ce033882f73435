package process_test

import (
	"cmp"
	"flag"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/testutil"
)

var otherRelease = flag.String("other-release", "", "chunkpay `binary` to change to and back from (default: this build)")

// restartInTurn restarts each of nodes with executable, as the runbook describes.
func (h *harness) restartInTurn(executable string, nodes []config.Identity) {
	h.t.Helper()
	for _, node := range nodes {
		testutil.RequireNoError(h.t, h.Terminate(node))
		testutil.RequireNoError(h.t, h.RestartWith(node, executable))
		testutil.RequireNoError(h.t, h.WaitUntilReady(h.ctx, node))
	}
}

func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	h, thisRelease := startCluster(t), clustertest.BuildExecutable(t)
	nodes := slices.Concat(h.ListRole(config.RoleBroker), h.ListRole(config.RoleGateway))
	h.runUnderTraffic(func() {
		h.restartInTurn(cmp.Or(*otherRelease, thisRelease), nodes)
		h.restartInTurn(thisRelease, nodes)
	})
	h.requireBalancedAudit()
}
