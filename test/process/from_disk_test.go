package process_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// moveDisks moves the data directories of the stopped brokers away, and returns the function that lists those of some.
func (h *harness) moveDisks() (listDisks func(ids ...uint16) string) {
	h.t.Helper()
	moved := filepath.Join(h.t.TempDir(), "data")
	testutil.RequireNoError(h.t, os.Rename(h.Config.ResolvePath("data"), moved))
	return func(ids ...uint16) string {
		var paths []string
		for _, id := range ids {
			paths = append(paths, filepath.Join(moved, fmt.Sprint("broker-", id)))
		}
		return strings.Join(paths, " ")
	}
}

// restoreFromDisks imports disks with the expected output, restores the archive, and starts the brokers.
func (h *harness) restoreFromDisks(disks, expectedOutput string) {
	h.t.Helper()
	h.requireOutput("backup --from-disk "+disks, true, expectedOutput)
	h.requireOutput("audit --offline", true, "Balanced")
	h.requireOutput("restore", true, "Restored")
	h.restartBrokers()
}

func (h *harness) readCash(subject string) int64 {
	return testutil.Must(h.admin.GetBalances(h.ctx, []string{subject}))[0].Cash
}

// describeFiles returns the modification time and the content of each file and directory below directory.
func describeFiles(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			content, _ := os.ReadFile(path) // A directory has none.
			descriptions[path] = fmt.Sprint(testutil.Must(entry.Info()).ModTime(), string(content))
		}
		return err
	}))
	return descriptions
}

func TestLastDiskIsRestoredWithoutABackup(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	payer, payee := h.connectPair()
	chain := h.openChain(payer, payee, 10)
	h.requireOutput("deposit alice 4242 --reference card-1", true, "Credited")
	h.requireOutput("bill-amount alice 1000", true, "")
	// The audit returns once every replica has those writes.
	h.requireBalancedAudit()
	exported := t.TempDir()
	for _, line := range []string{"backup --from-disk ", "export-disk "} {
		h.requireOutput(line+h.Config.DataDirectory(1), false, "a broker is running on "+h.Config.DataDirectory(1))
	}
	testutil.RequireNoError(t, errors.Join(h.Kill(cluster.Broker(2)), h.Kill(cluster.Broker(3))))
	h.waitForOutput("status", "broker 2: unreachable")
	h.requireOutput("broker override 1 --accept-data-loss", false, "import the surviving disks with `chunkpay backup --from-disk`")
	testutil.RequireNoError(t, h.Terminate(cluster.Broker(1)))
	disk := h.moveDisks()(1)
	files := describeFiles(t, disk)
	h.requireOutput("backup --archive "+t.TempDir()+" --from-disk "+disk, true, "Shard 3 has a minority of its disks")
	stream := testutil.Must(exec.CommandContext(h.ctx, clustertest.BuildExecutable(t), "export-disk", disk).Output())
	extract := func(input []byte) error {
		command := exec.CommandContext(h.ctx, "tar", "-x", "-C", exported)
		command.Stdin = bytes.NewReader(input)
		return command.Run()
	}
	_ = extract(stream[:len(stream)/2]) // It fails unless the stream ends between two files.
	h.requireOutput("backup --from-disk "+exported, false, "is an incomplete copy")
	testutil.RequireNoError(t, extract(stream))
	testutil.RequireEqual(t, "the disk is unchanged", maps.Equal(files, describeFiles(t, disk)), true)

	// An import can be repeated.
	h.requireOutput("backup --from-disk "+exported, true, "Shard 3 has a minority of its disks")
	h.restoreFromDisks(exported, "Shard 3 has a minority of its disks")
	testutil.RequireEqual(t, "code of the redemption", h.redeemUntilFinal(payee, chain.buildRedeem(10, true)).Code, protocol.CodeOK)
	testutil.RequireEqual(t, "payee's cash", h.readBalance(payee).Cash, 10*earning)
	h.waitUntil("the chain is settled", func() bool { return h.readBalance(payer).Escrow == 0 })
	h.requireOutput("deposit alice 4242 --reference card-1", true, "")
	testutil.RequireEqual(t, "cash after a repeat", h.readCash("alice"), 4242)
	h.requireOutput("statement alice", true, "card-1")
	h.requireOutput("spend alice 1000 --on bill", true, "")
	h.requireOutput("period close 1", true, "")
	h.requireOutput("period export 1", true, "alice,")
	h.requireOutput("audit --json", true, `"lost_after": "20`)
	h.requireOutput("audit --json", true, `"restore_write_off": 0`)
	h.requireOutput("backup", true, "Archived")
	h.requireOutput("audit --offline", true, "Balanced")
}

func TestDisksSupplyTheFilesOfAGapInTheArchive(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	h.requireOutput("backup", true, "Archived")
	// These deposits fill a spill, a segment of the history, and a log that a snapshot replaces.
	const depositCount, batchSize = 100_000, 10_000
	deposits := make([]admin.Deposit, depositCount)
	for index := range deposits {
		deposits[index] = admin.Deposit{Account: fmt.Sprint("viewer-", index%1000), Amount: 1, Class: payword.Cash, Reference: fmt.Sprint("card-", index)}
	}
	for start := 0; start < depositCount; start += batchSize {
		testutil.Must(h.admin.Deposit(h.ctx, deposits[start:start+batchSize]))
	}
	h.waitUntil("broker 1 has written a snapshot, a spill and a file of the history", func() bool {
		for _, pattern := range []string{"snapshots/*", "references/shard-*/*.references", "history/shard-*/20*"} {
			if len(testutil.Must(filepath.Glob(filepath.Join(h.Config.DataDirectory(1), pattern)))) == 0 {
				return false
			}
		}
		return true
	})
	h.applyToBrokers(h.Terminate)
	listDisks := h.moveDisks()
	withFeed := t.TempDir()
	copyPaths(t, withFeed, os.DirFS(h.Config.Directory), "archive")
	h.requireOutput("backup --archive "+withFeed+"/archive --from-disk "+listDisks(1, 2), true, "has a majority of its disks, and is archived until")
	testutil.RequireEqual(t, "timelines after an import with the feeds", len(testutil.Must(filepath.Glob(withFeed+"/archive/shard-*/timeline-*"))), 1)

	// A replica without its snapshot counts as lost.
	damaged := t.TempDir()
	copyPaths(t, damaged, os.DirFS(listDisks(1)), "log")
	h.requireOutput("backup --archive "+t.TempDir()+" --from-disk "+damaged, false, "replica is damaged, and counts as lost")
	h.requireOutput("backup --archive "+withFeed+"/archive --from-disk "+damaged+" "+listDisks(2), true, "replica is damaged")

	// Each file then comes from the disk that still has it.
	for _, path := range []string{listDisks(1) + "/feed", listDisks(2) + "/feed", listDisks(1) + "/history", listDisks(2) + "/references"} {
		testutil.RequireNoError(t, os.RemoveAll(path))
	}
	h.restoreFromDisks(listDisks(1, 2), "continues from a snapshot")
	testutil.RequireEqual(t, "the repeat of the first deposit is a duplicate", testutil.Must(h.admin.Deposit(h.ctx, deposits[:1]))[0].Duplicate, true)
	testutil.RequireEqual(t, "cash", h.readCash("viewer-0"), depositCount/1000)
	h.requireOutput("statement viewer-0", true, "card-1000")
	h.requireOutput("statement viewer-0", true, "card-99000")
}

func TestShardsSurviveOnDifferentDisks(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{BrokerCount: 4, GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 8 }})
	subjects := make([]string, 32)
	for index := range subjects {
		subjects[index] = h.createAccount(payword.Cash, 1000)
	}
	h.requireBalancedAudit()
	h.applyToBrokers(h.Terminate)
	listDisks := h.moveDisks()
	h.requireOutput("backup --from-disk "+listDisks(3), false, "Repeat the import with every surviving disk")
	h.requireOutput("restore", false, "no backup into")
	h.requireOutput("backup --from-disk "+listDisks(3, 3), false, "both disks of broker 3")
	h.requireOutput("backup --from-disk "+filepath.Dir(listDisks(3)), false, "is not the data directory of a broker")
	h.requireOutput("backup --from-disk s3://bucket/disk", false, "is a URL")
	h.restoreFromDisks(listDisks(3, 4), "has a majority of its disks")
	for _, balance := range testutil.Must(h.admin.GetBalances(h.ctx, subjects)) {
		testutil.RequireEqual(t, "cash", balance.Cash, 1000)
	}
}

// The others could have elected a leader and acknowledged other writes in the place of this one.
func TestImportLeavesOutTheLastEntriesOfALoneLeader(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	subject := h.createAccount(payword.Cash, 1000)
	h.requireBalancedAudit()
	leaderID := testutil.Must(h.admin.GetStatus(h.ctx)).Shards[0].Leader
	leader := h.connectToBroker(leaderID)
	for _, broker := range h.ListRole(config.RoleBroker) {
		if broker.ID != leaderID {
			testutil.RequireNoError(t, h.Kill(broker))
		}
	}
	lostAt := time.Now()
	// The leader appends this write before it notices that it has no majority.
	ctx, cancel := context.WithTimeout(h.ctx, time.Second)
	defer cancel()
	_, _ = leader.SetFrozen(ctx, []admin.Freeze{{Account: subject, Frozen: true}}) // It cannot commit.
	testutil.RequireNoError(t, h.Terminate(cluster.Broker(leaderID)))

	account := testutil.Must(h.Config.LoadAccountKey())
	h.restoreFromDisks(h.moveDisks()(leaderID), fmt.Sprintf("account %v", payword.DeriveAccountID(account, subject)))
	testutil.RequireEqual(t, "frozen", testutil.Must(h.admin.GetAccount(h.ctx, subject)).Frozen, false)
	if lostAfter := testutil.Must(h.admin.RunAudit(h.ctx)).Losses[0].LostAfter; lostAfter.After(lostAt) || lostAt.Sub(lostAfter) > time.Minute {
		t.Errorf("the loss is dated %v, expected just before the loss of the majority at %v", lostAfter, lostAt)
	}
}

func TestImportRefusesTwoHistories(t *testing.T) {
	t.Parallel()
	h, rollBack := startWithDiskCopies(t)
	discarded := h.createAccount(payword.Cash, 1111)
	h.requireBalancedAudit()
	h.requireOutput("backup", true, "Archived")
	h.applyToBrokers(h.Terminate)
	first := t.TempDir()
	copyPaths(t, first, os.DirFS(h.Config.Directory), "data")
	h.restartBrokers()
	for range 20 {
		h.createAccount(payword.Cash, 1)
	}
	longer := filepath.Join(t.TempDir(), "archive")
	h.requireOutput("backup --archive "+longer, true, "Archived")
	archivedIndex := h.readLastIndex()
	h.requireOutput("backup --archive "+longer+" --from-disk "+first+"/data/broker-1", true, "the archive has later entries")
	// These copies lack the last deposits.
	h.requireOutput("backup --archive "+t.TempDir()+" --from-disk "+first+"/data/broker-1 "+first+"/data/broker-2", true, "cannot tell an earlier or partial copy")

	rollBack()
	kept := h.createAccount(payword.Cash, 4242)
	h.requireBalancedAudit()
	h.applyToBrokers(h.Terminate)
	h.requireOutput("backup --archive "+longer+" --from-disk "+h.Config.DataDirectory(1), false, "the disks and the archive have different histories")
	h.restartBrokers()
	h.waitUntil("the shard has passed the archives", func() bool {
		h.createAccount(payword.Cash, 1)
		return h.readLastIndex() > archivedIndex
	})
	h.applyToBrokers(h.Terminate)
	listDisks := h.moveDisks()
	h.requireOutput("backup --from-disk "+listDisks(1, 2, 3), false, "the disks and the archive have different histories")
	testutil.RequireNoError(t, os.RemoveAll(h.Config.ResolvePath("archive")))
	h.requireOutput("backup --from-disk "+listDisks(2)+" "+first+"/data/broker-1", false, "have different histories, as after a rollback of disks")

	// A new archive keeps the rolled-back disks.
	h.restoreFromDisks(listDisks(1, 2, 3), "has a majority of its disks, and is archived until")
	testutil.RequireEqual(t, "cash of the kept history", h.readCash(kept), 4242)
	testutil.RequireEqual(t, "cash of the discarded history", h.readCash(discarded), 0)
}

func TestRestoreIsUndoneByARestoreOfTheEarlierDisks(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	router := h.connectRouter()
	payer, payee := h.connectPair()
	h.requireOutput("backup", true, "Archived")
	subject := h.createAccount(payword.Cash, 4242)
	h.applyToBrokers(h.Terminate)
	listEarlierDisks := h.moveDisks()
	h.requireOutput("restore", true, "in generation 1")
	h.restartBrokers()
	for _, newPrice := range []uint32{110, 120, 130} {
		h.changePrice(router, newPrice)
	}
	lost := h.openChain(payer, payee, 1000)
	h.requireOutput("backup", true, "Archived")
	h.applyToBrokers(h.Terminate)
	listLaterDisks := h.moveDisks()

	h.requireOutput("backup --from-disk "+listEarlierDisks(1, 2), false, "the disks are at generation 0, and the archive at 1")
	h.requireOutput("backup --from-disk "+listEarlierDisks(1)+" "+listLaterDisks(2), false, "belong to different clusters or restores")
	testutil.RequireNoError(t, os.RemoveAll(h.Config.ResolvePath("archive")))
	h.restoreFromDisks(listEarlierDisks(1, 2), "The disks are not of the restore that chunkpay.toml names")
	testutil.RequireEqual(t, "generation", h.Config.Restore.Generation, 2)
	testutil.RequireEqual(t, "cash", h.readCash(subject), 4242)
	funded := h.openChain(payer, payee, 10)
	testutil.RequireEqual(t, "code of the lost chain", h.redeemUntilFinal(payee, lost.buildRedeem(1000, true)).Code, protocol.CodeChainLost)
	testutil.RequireEqual(t, "code of the new chain", h.redeemUntilFinal(payee, funded.buildRedeem(10, true)).Code, protocol.CodeOK)
	testutil.RequireEqual(t, "payee's cash", h.readBalance(payee).Cash, 10*earning)
	h.changePrice(router, 150)
	h.requireBalancedAudit()

	other := config.NewCluster()
	other.ID, other.ShardCount, other.Brokers, other.Gateways, other.Origin = "other", 1, h.Config.Brokers, h.Config.Gateways, h.Config.Origin
	other.Directory, other.Broker = t.TempDir(), h.Config.Broker
	testutil.RequireNoError(t, other.Save())
	if output, err := h.runCommandIn(other.Directory, "backup --from-disk "+listLaterDisks(1)); err == nil || !strings.Contains(output, "belongs to another cluster") {
		t.Errorf("the import into another cluster ended with %v: %s", err, output)
	}
}

// After an override, a majority of the disks that it had given up acknowledged writes while the survivor was unreachable,
// also of a caller for which the ledger had resumed. Here that caller has only what it needs to use the restored ledger.
func TestReturningMajorityAcknowledgesNoWriteOfARecoveredCaller(t *testing.T) {
	t.Parallel()
	h := startOneShard(t)
	h.requireBalancedAudit()
	earlierToken, earlierHosts := h.connectAdmin(0).token, t.TempDir()
	h.applyToBrokers(h.Kill)
	copyPaths(t, earlierHosts, os.DirFS(h.Config.Directory), config.FileName, "data/broker-2", "data/broker-3")
	h.restoreFromDisks(h.moveDisks()(1), "has a minority of its disks")
	testutil.RequireEqual(t, "status with the earlier token", h.postDeposit(earlierToken, "alice"), http.StatusUnauthorized)
	token := testutil.Must(h.runCommandIn(h.Config.Directory, "admin-token billing --roles billing"))
	testutil.RequireEqual(t, "status with a new token", h.postDeposit(token, "alice"), http.StatusOK)

	// The two hosts return at their addresses, with their earlier disks and configuration, and reach no restored broker.
	h.applyToBrokers(h.Terminate)
	restoredHosts := t.TempDir()
	copyPaths(t, restoredHosts, os.DirFS(h.Config.Directory), config.FileName, "data")
	copyPaths(t, h.Config.Directory, os.DirFS(earlierHosts), config.FileName, "data")
	h.followRestore()
	h.applyToBrokers(h.Restart)
	h.waitUntil("the earlier disks serve", func() bool {
		status, err := h.admin.GetStatus(h.ctx)
		return err == nil && status.Serving
	})
	for index := range h.Config.Brokers {
		testutil.RequireEqual(t, "status from the earlier disks", h.postDepositTo(index, token, "bob"), http.StatusServiceUnavailable)
	}
	testutil.RequireEqual(t, "cash on the earlier disks", h.readCash("bob"), 0)

	h.applyToBrokers(h.Kill)
	copyPaths(t, h.Config.Directory, os.DirFS(restoredHosts), config.FileName, "data")
	h.restartBrokers()
	testutil.RequireEqual(t, "cash of the acknowledged deposit", h.readCash("alice"), 500)
	testutil.RequireEqual(t, "status of the repeat", h.postDeposit(token, "bob"), http.StatusOK)
}

func TestKilledImportIsRefusedAndRepeated(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	deposits := make([]admin.Deposit, 5000)
	for index := range deposits {
		deposits[index] = admin.Deposit{Account: fmt.Sprint("viewer-", index), Amount: 7, Class: payword.Cash, Reference: fmt.Sprint("card-", index)}
	}
	testutil.Must(h.admin.Deposit(h.ctx, deposits))
	h.applyToBrokers(h.Terminate)
	disks := h.moveDisks()(1, 2)
	arguments := append(strings.Fields("backup --from-disk "+disks), "--dir", h.Config.Directory)
	// Each attempt continues the archive of the previous one, and is killed once it has reached the entries of one more shard.
	killedCount := 0
	for shard := range h.Config.ShardCount {
		command := exec.CommandContext(h.ctx, clustertest.BuildExecutable(t), arguments...)
		testutil.RequireNoError(t, command.Start())
		pattern := h.Config.ResolvePath(fmt.Sprintf("archive/shard-%04d/timeline-*", shard))
		for len(testutil.Must(filepath.Glob(pattern))) == 0 && h.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		_ = command.Process.Kill() // It may have finished.
		if command.Wait() == nil {
			break
		}
		killedCount++
		if output, err := h.runCommand("audit --offline"); err == nil && !strings.Contains(output, "Balanced: 5000 accounts") {
			t.Errorf("the archive of a killed import passes for a complete one: %s", output)
		}
	}
	testutil.RequireEqual(t, "an import was killed", killedCount > 0, true)
	h.restoreFromDisks(disks, "has a majority of its disks")
	for index, result := range testutil.Must(h.admin.Deposit(h.ctx, deposits)) {
		testutil.RequireEqual(t, "the repeat of "+deposits[index].Reference+" is a duplicate", result.Duplicate, true)
	}
	for index := range 8 {
		h.requireOutput(fmt.Sprint("statement viewer-", index), true, fmt.Sprint("card-", index))
	}
}
