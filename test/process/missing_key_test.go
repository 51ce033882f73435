package process_test

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
)

func TestBrokerWithoutTheSigningKeyLeadsNoShard(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	copied := h.copyConfiguration()
	testutil.RequireNoError(t, copied.Save())
	testutil.Must(h.admin.RotateKey(h.ctx, h.Config, 0))

	h.restartThirdBrokerIn(copied.Directory)
	h.waitForOutput("status", "key 2 is not installed on broker 3")
	h.waitUntilThirdBrokerOnlyFollows()
}

// It would answer unknown_key to the tokens of that key until they expire.
func TestBrokerWithoutAnEarlierPublishedKeyLeadsNoShard(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	testutil.Must(h.admin.RotateKey(h.ctx, h.Config, 0))
	copied := h.copyConfiguration()
	testutil.RequireNoError(t, errors.Join(copied.Save(), os.Remove(copied.ResolvePath("keys/ledger-1.key"))))
	h.restartThirdBrokerIn(copied.Directory)
	h.waitUntilThirdBrokerOnlyFollows()
}

func (h *harness) restartThirdBrokerIn(directory string) {
	t := h.t
	testutil.RequireNoError(t, h.Terminate(cluster.Broker(3)))
	outdated := exec.CommandContext(h.ctx, clustertest.BuildExecutable(t), "broker", "--id", "3", "--dir", directory, "--data", h.Config.DataDirectory(3))
	outdated.Stderr = t.Output()
	testutil.RequireNoError(t, outdated.Start())
	t.Cleanup(func() { _, _ = outdated.Process.Kill(), outdated.Wait() })
}

func (h *harness) waitUntilThirdBrokerOnlyFollows() {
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
