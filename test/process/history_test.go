package process_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/storage/archive"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/payword"
)

func (h *harness) listPaths(pattern string) []string {
	return testutil.Must(filepath.Glob(filepath.Join(h.Config.Directory, pattern)))
}

func TestStatementSurvivesAnOverrunAndTheLossOfEveryDisk(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Configure: func(settings *config.Cluster) {
		settings.ShardCount, settings.Broker.FeedRetentionMiB = 1, 1
	}})
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("deposit alice 500000 --reference invoice-1", true, "")
	h.requireOutput("spend alice 500000 --on quality", true, "")
	// This import overruns the feed, and moves the two movements into a history file.
	deposits := make([]admin.Deposit, 70_000)
	for index := range deposits {
		deposits[index] = admin.Deposit{Account: fmt.Sprint("other-", index), Amount: 1, Class: payword.Cash, Reference: fmt.Sprint("import-", index)}
	}
	testutil.Must(h.admin.Deposit(h.ctx, deposits))
	requireStatement := func() {
		t.Helper()
		for _, expected := range []string{`"deposited": 500000`, `"spent_quality": 500000`, `"kind": "spent_quality"`, `"reference": "invoice-1"`} {
			h.requireOutput("statement --json alice", true, expected)
		}
	}
	backupOutput := testutil.Must(h.runCommand("backup"))
	requireStatement()
	if !strings.Contains(backupOutput, "The entries have 1 gaps") || strings.Contains(backupOutput, "The history has") {
		t.Errorf("backup printed %q, expected a gap in only the entries", backupOutput)
	}
	h.requireOutput("events", true, `"kind":"spent_quality"`)
	h.requireOutput("events", true, `"reference":"invoice-1"`)

	closedCount := len(h.listPaths("archive/*/history/*.history"))
	for _, broker := range h.ListRole(config.RoleBroker) {
		testutil.RequireNoError(t, h.Kill(broker))
		testutil.RequireNoError(t, h.WipeDisk(broker))
		testutil.RequireNoError(t, h.Restart(broker))
		h.waitUntil("the broker is rebuilt with its history", func() bool {
			status, err := h.admin.GetStatus(h.ctx)
			isRebuilt := err == nil && len(status.Shards[0].Replicas) == 3 && len(h.listPaths("data/*/history/*/*.history")) >= 3*closedCount
			for index := 0; isRebuilt && index < 3; index++ {
				replica := status.Shards[0].Replicas[index]
				isRebuilt = replica.WaitReason == "" && (replica.Role == "leader" || replica.Role == "follower")
			}
			return isRebuilt
		})
	}
	h.requireOutput("statement --json --archive missing alice", true, `"gaps": []`)
	requireStatement()
	h.restoreFromArchive()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(h.Config.Directory, "archive")))
	requireStatement()
}

// damageArchive leaves a cluster with only its archive, and passes the record in the
// middle of one entries file to damageRecord.
func damageArchive(t *testing.T, damageRecord func(record []byte)) (h *harness, path string, subjects []string) {
	h = startCluster(t)
	for range 60 {
		subjects = append(subjects, h.createAccount(payword.Cash, 777))
	}
	h.requireOutput("backup", true, "Archived")
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.WipeDisk)
	path = h.listPaths("archive/shard-0001/*/*.entries")[0]
	data := testutil.Must(os.ReadFile(path))
	_, encoded, _ := bytes.Cut(data, []byte("\n"))
	for {
		_, rest, err := feed.ParseRecord(encoded)
		testutil.RequireNoError(t, err)
		if len(rest) <= len(data)/2 {
			damageRecord(encoded[:len(encoded)-len(rest)])
			break
		}
		encoded = rest
	}
	testutil.RequireNoError(t, os.WriteFile(path, data, 0o600))
	for _, line := range []string{"audit --offline", "events", "rings --window 30m"} {
		h.requireOutput(line, false, path)
	}
	return h, path, subjects
}

func TestCommandsReportADamagedArchive(t *testing.T) {
	t.Parallel()
	h, path, _ := damageArchive(t, func(record []byte) { record[len(record)-1] ^= 1 })
	h.requireOutput("restore", false, path)
	h.requireOutput("restore --accept-data-loss", true, "Damage: "+path)
	h.restartBrokers()
	h.requireOutput("audit", true, "restore_write_off is ")
}

// A record starts with its generation, which a replay derives from the entries.
func TestRestoreIsExactDespiteADamagedGeneration(t *testing.T) {
	t.Parallel()
	h, path, subjects := damageArchive(t, func(record []byte) { record[0] ^= 1 })
	h.requireOutput("restore", true, "Damage: "+path)
	h.restartBrokers()
	for _, subject := range subjects {
		testutil.RequireEqual(t, "cash", testutil.Must(h.admin.GetAccount(h.ctx, subject)).Cash, 777)
	}
	h.requireBalancedAudit()
}

func TestBackupFindsBrokersThatItsConfigurationLacks(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.createAccount(payword.Cash, 777)
	outdated := *h.Config
	outdated.Brokers = outdated.Brokers[:1]
	source := testutil.Must(adminclient.New(&outdated, "")).NewFeedClient()
	writer := testutil.Must(archive.OpenWriter(filepath.Join(h.Config.Directory, "archive"), h.Config.ID, h.Config.ShardCount))
	testutil.RequireNoError(t, errors.Join(writer.Fetch(h.ctx, source), writer.Close()))
	h.requireOutput("audit --offline", true, "Balanced: 1 accounts")
}

func TestBackupFindsBrokersInItsChangedFileIfNoKnownOneAnswers(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	h.createAccount(payword.Cash, 777)
	outdated := *h.Config
	outdated.Brokers = []config.Node{{ID: 9, AdminAddress: testutil.Must(h.ReserveAddresses(1))[0]}}
	source := testutil.Must(adminclient.New(&outdated, "")).NewFeedClient()
	writer := testutil.Must(archive.OpenWriter(filepath.Join(h.Config.Directory, "archive"), h.Config.ID, h.Config.ShardCount))
	testutil.RequireNoError(t, errors.Join(writer.Fetch(h.ctx, source), writer.Close()))
	h.requireOutput("audit --offline", true, "Balanced: 1 accounts")
}

func TestRestoreKeepsAReferenceWhoseEntryWasJustArchived(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("deposit alice 5 --reference invoice-1", true, "")
	writer := testutil.Must(archive.OpenWriter(filepath.Join(h.Config.Directory, "archive"), h.Config.ID, h.Config.ShardCount))
	testutil.RequireNoError(t, errors.Join(writer.Fetch(h.ctx, h.admin.NewFeedClient()), writer.Close()))
	h.applyToBrokers(h.Kill)
	h.applyToBrokers(h.WipeDisk)
	h.requireOutput("restore", true, "Restored")
	h.restartBrokers()
	h.requireOutput("statement --json alice", true, `"reference": "invoice-1"`)
}
