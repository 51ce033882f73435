package process_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
)

// archivedDepositCount is the number of deposits of alice, each in its own history file.
const archivedDepositCount = 8

// startClusterWithFiles returns a cluster of one shard whose history and references are in
// files that its log can no longer recreate.
func startClusterWithFiles(t *testing.T, brokerCount int) *harness {
	h := startClusterWith(t, cluster.Options{BrokerCount: brokerCount, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 1 }})
	for round := range archivedDepositCount {
		deposits := make([]admin.Deposit, 5000)
		for index := range deposits {
			deposits[index] = admin.Deposit{Account: fmt.Sprint("other-", index), Amount: 1, Class: payword.Cash, Reference: fmt.Sprint(round, "-", index)}
		}
		deposits[0].Account = "alice"
		testutil.Must(h.admin.Deposit(h.ctx, deposits[:1]))
		testutil.Must(h.admin.Deposit(h.ctx, deposits[1:]))
	}
	// An erasure makes every broker save a snapshot and truncate its log.
	h.requireOutput("erase other-1", true, "")
	h.waitUntil("every broker has purged its log", func() bool {
		status, err := h.admin.GetStatus(h.ctx)
		return err == nil && !slices.ContainsFunc(status.Brokers, func(broker admin.BrokerStatus) bool { return broker.ErasurePending })
	})
	return h
}

func (h *harness) countShardFiles(brokerID uint16) int {
	return len(h.listPaths(fmt.Sprintf("data/broker-%d/history/*/*.history", brokerID))) + len(h.listPaths(fmt.Sprintf("data/broker-%d/references/*/*.references", brokerID)))
}

func (h *harness) deleteHistory(broker config.Identity) error {
	return os.RemoveAll(filepath.Join(h.Config.DataDirectory(broker.ID), "history"))
}

// checkStatement fails the test if the brokers answer with an incomplete statement of alice.
// It returns their error if they do not answer within a second.
func (h *harness) checkStatement() error {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.ctx, time.Second)
	defer cancel()
	accountHistory, err := h.admin.GetHistory(ctx, "alice")
	if err == nil {
		testutil.RequireEqual(h.t, "movement count", len(accountHistory.BuildStatement(time.Now(), 2).Movements), archivedDepositCount)
	}
	return err
}

// findReplica returns the zero status if the broker hosts no replica of shard 0.
func (h *harness) findReplica(brokerID uint16) admin.ReplicaStatus {
	if status, err := h.admin.GetStatus(h.ctx); err == nil {
		for _, replica := range status.Shards[0].Replicas {
			if replica.Broker == brokerID {
				return replica
			}
		}
	}
	return admin.ReplicaStatus{}
}

func TestRebuiltReplicaVotesAndLeadsOnlyWithEveryFile(t *testing.T) {
	t.Parallel()
	h := startClusterWithFiles(t, 3)
	fileCount := h.countShardFiles(1)
	for _, broker := range h.ListRole(config.RoleBroker) {
		testutil.RequireNoError(t, h.Kill(broker))
		testutil.RequireNoError(t, h.WipeDisk(broker))
		testutil.RequireNoError(t, h.Restart(broker))
		h.waitUntil("the replica is a voter", func() bool {
			_ = h.checkStatement() // A statement may be unavailable during an election.
			return slices.Contains([]string{"follower", "leader"}, h.findReplica(broker.ID).Role)
		})
		testutil.RequireEqual(t, "file count of the new voter", h.countShardFiles(broker.ID), fileCount)
		testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, h.ListNodes()...))
	}
	h.waitUntil("a statement is available", func() bool { return h.checkStatement() == nil })
}

func TestReplicaWaitsForHistoryThatAnUnreachableBrokerMayHave(t *testing.T) {
	t.Parallel()
	h := startClusterWithFiles(t, 3)
	h.applyToBrokers(h.Kill)
	for _, broker := range h.ListRole(config.RoleBroker)[:2] {
		testutil.RequireNoError(t, h.deleteHistory(broker))
		testutil.RequireNoError(t, h.Restart(broker))
	}
	h.createAccount(payword.Cash, 777)
	// Each iteration spans one failed fetch.
	for range 3 {
		if err := h.checkStatement(); err == nil {
			t.Fatal("a statement was served without its files")
		}
		if reason := h.findReplica(1).WaitReason; !strings.Contains(reason, "files") {
			t.Fatalf("wait reason is %q, expected the missing files", reason)
		}
	}
	testutil.RequireNoError(t, h.Restart(cluster.Broker(3)))
	testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, h.ListNodes()...))
	testutil.RequireEqual(t, "file count of broker 1", h.countShardFiles(1), h.countShardFiles(3))
	h.waitUntil("a statement is available", func() bool { return h.checkStatement() == nil })
}

func TestLostHistoryIsReportedAndStopsNothing(t *testing.T) {
	t.Parallel()
	h := startClusterWithFiles(t, 3)
	h.requireOutput("backup --archive "+filepath.Join(h.Config.Directory, "copy"), true, "Archived")
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.deleteHistory)
	testutil.RequireNoError(t, h.WipeDisk(cluster.Broker(1)))
	h.restartBrokers()
	h.createAccount(payword.Cash, 777)
	h.requireOutput("status --wait 1m --accept-lost-history", true, "exist on no broker")
	h.requireOutput("status --wait 1s", false, "exist on no broker")
	h.requireOutput("statement --json alice", true, `"cause": "unreadable"`)

	source := os.DirFS(filepath.Join(h.Config.Directory, "copy", "shard-0000", "history"))
	testutil.RequireNoError(t, h.Terminate(cluster.Broker(2)))
	testutil.RequireNoError(t, h.deleteHistory(cluster.Broker(2)))
	testutil.RequireNoError(t, os.CopyFS(filepath.Join(h.Config.DataDirectory(2), "history", "shard-0000"), source))
	testutil.RequireNoError(t, h.Restart(cluster.Broker(2)))
	h.waitUntil("every broker has the archive's files", func() bool {
		return h.countShardFiles(1) == h.countShardFiles(2) && h.countShardFiles(3) == h.countShardFiles(2)
	})
	h.waitUntil("a statement is available", func() bool { return h.checkStatement() == nil })
}

func TestFilesFollowAShardThatMoves(t *testing.T) {
	t.Parallel()
	h := startClusterWithFiles(t, 4)
	drainedID := testutil.Must(h.admin.GetStatus(h.ctx)).Shards[0].Replicas[0].Broker
	fileCount := h.countShardFiles(drainedID)
	h.requireOutput(fmt.Sprint("broker drain ", drainedID), true, "")
	h.waitUntil("the drained broker has deleted its files", func() bool { return h.countShardFiles(drainedID) == 0 })
	for _, broker := range h.Config.Brokers {
		if broker.ID != drainedID {
			testutil.RequireEqual(t, fmt.Sprint("file count of broker ", broker.ID), h.countShardFiles(broker.ID), fileCount)
		}
	}
	h.requireOutput("erase alice", true, "erased on every broker")
}
