package process_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// The cluster has the table [restore], the table [override], override_generation, and an epoch in its memberships.
func TestClusterThatTheReleaseRestoredAndOverrodeIsUpgraded(t *testing.T) {
	t.Parallel()
	release := clustertest.BuildRelease(t)
	installed := filepath.Join(t.TempDir(), "chunkpay")
	testutil.RequireNoError(t, os.Symlink(release, installed))
	h := startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Executable: installed, Configure: func(settings *config.Cluster) {
		settings.ShardCount = 2
		settings.Payments.Price, settings.Payments.Fee = price, fee
	}})
	first, second, third := cluster.Broker(1), cluster.Broker(2), cluster.Broker(3)
	payer, payee := h.connectPair()
	h.requireSuccessOf(release, "backup")
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.WipeDisk)
	h.requireSuccessOf(release, "restore")
	h.restartBrokers()
	h.requireBalancedAudit()
	testutil.RequireNoError(t, errors.Join(h.Kill(second), h.Kill(third)))
	givenUp := t.TempDir()
	copyPaths(t, givenUp, os.DirFS(h.Config.Directory), "data/broker-2")
	h.overrideWith(release, 2)
	testutil.RequireNoError(t, errors.Join(h.WipeDisk(second), h.WipeDisk(third), h.Restart(second), h.Restart(third)))
	testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, h.ListNodes()...))
	issue := exec.CommandContext(h.ctx, release, "admin-token", "billing", "--roles", "billing", "--dir", h.Config.Directory)
	token := strings.TrimSpace(string(testutil.Must(issue.Output())))

	overridden := testutil.Must(config.Load(h.Config.Directory))
	testutil.RequireNoError(t, overridden.Save())
	testutil.RequireEqual(t, "the saved file has the table [override]", testutil.Must(config.Load(h.Config.Directory)).Override != nil, true)
	var earned int64
	requirePayment := func() {
		t.Helper()
		testutil.RequireEqual(t, "code", h.redeemUntilFinal(payee, h.openChain(payer, payee, 10).buildRedeem(10, false)).Code, protocol.CodeOK)
		earned += 10 * earning
		testutil.RequireEqual(t, "payee's cash", h.readBalance(payee).Cash, earned)
	}
	testutil.RequireNoError(t, errors.Join(os.Remove(installed), os.Symlink(clustertest.BuildExecutable(t), installed)))
	// A broker comes first, so that both releases meet in both roles.
	for index, node := range []config.Identity{first, cluster.Gateway(1), cluster.Gateway(2), second, third} {
		testutil.RequireNoError(t, h.Terminate(node))
		testutil.RequireNoError(t, errors.Join(h.Restart(node), h.WaitUntilReady(h.ctx, h.ListNodes()...)))
		requirePayment()
		h.requireOutput("deposit alice 1 --admin-token "+token, true, "Credited")
		if index < 4 {
			h.requireSuccessOf(release, "backup")
		}
	}
	h.requireBalancedAudit()

	// A disk that the override gave up has an earlier epoch, so its broker rebuilds the replicas.
	testutil.RequireNoError(t, errors.Join(h.Kill(second), h.WipeDisk(second)))
	copyPaths(t, h.Config.Directory, os.DirFS(givenUp), "data/broker-2")
	testutil.RequireNoError(t, errors.Join(h.Restart(second), h.WaitUntilReady(h.ctx, h.ListNodes()...)))
	requirePayment()
	h.requireBalancedAudit()

	subject := h.createAccount(payword.Cash, 777)
	h.applyToBrokers(h.Terminate)
	listDisks := h.moveDisks()
	h.requireOutput("backup --from-disk "+listDisks(1)+" "+givenUp+"/data/broker-2", false, "before and after a `broker override`")
	h.restoreFromDisks(listDisks(1, 3), "has a majority of its disks, and is archived until")
	testutil.RequireEqual(t, "the generation is new", h.Config.Restore.Generation > overridden.OverrideGeneration, true)
	testutil.RequireEqual(t, "the restored file has the table [override]", testutil.Must(config.Load(h.Config.Directory)).Override != nil, false)
	testutil.RequireEqual(t, "cash", h.readCash(subject), 777)
	requirePayment()
}
