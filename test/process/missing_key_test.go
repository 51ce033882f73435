package process_test

import (
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/internal/load/cluster/clustertest"
)

func TestBrokerWithoutTheSigningKeyLeadsNoShard(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	copied := h.copyConfiguration()
	testutil.RequireNoError(t, copied.Save())
	testutil.Must(h.admin.RotateKey(h.ctx, h.Config, 0))

	testutil.RequireNoError(t, h.Terminate(cluster.Broker(3)))
	outdated := exec.CommandContext(h.ctx, clustertest.BuildExecutable(t), "broker", "--id", "3", "--dir", copied.Directory, "--data", h.Config.DataDirectory(3))
	outdated.Stderr = t.Output()
	testutil.RequireNoError(t, outdated.Start())
	defer func() { _, _ = outdated.Process.Kill(), outdated.Wait() }()
	h.waitForOutput("status", "key 2 is not installed on broker 3")
	// A broker that has caught up takes its shards back within a second, unless it is degraded.
	followingSince := time.Now()
	h.waitUntil("broker 3 has been a current follower in every shard for 3 s", func() bool {
		if slices.ContainsFunc(testutil.Must(h.admin.GetStatus(h.ctx)).Shards, func(shard admin.ShardStatus) bool {
			return len(shard.Replicas) != 3 || shard.Replicas[2].Role != "follower" || shard.Replicas[2].WaitReason != ""
		}) {
			followingSince = time.Now()
		}
		return time.Since(followingSince) > 3*time.Second
	})
}
