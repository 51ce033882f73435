package archive

import (
	"bytes"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

func (c *testCluster) upgradeToLatest() { c.upgradeToVersion(op.LatestVersion) }

func (c *testCluster) upgradeToVersion(version uint16) {
	for shard := range uint16(testShardCount) {
		c.applyBatch(shard, func(b *ledger.Batch) {
			b.Append(&op.Upgrade{Version: version})
			if version >= op.Version5 {
				b.Append(&op.SetWriter{Writer: op.DrawWriterID()})
			}
		})
	}
}

// electLeaders applies the first entry of a new leader to each shard that has writers.
func (c *testCluster) electLeaders() {
	for id, shard := range c.shards {
		if shard.Version() >= op.Version5 {
			c.applyBatch(uint16(id), func(b *ledger.Batch) { b.Append(&op.SetWriter{Writer: op.DrawWriterID()}) })
		}
	}
}

// runForDuration runs 10 steps at each of stepCount times that are interval apart.
func (c *testCluster) runForDuration(stepCount int, interval time.Duration) {
	for range stepCount {
		c.now = c.now.Add(interval)
		c.runSteps(10)
	}
}

// followFork continues the archive from a cluster that has lost archived entries, as releases up to 0.5
// did after an abandoned restore or with `backup --accept-data-loss`. Their archives must stay readable.
func (c *testCluster) followFork(directory string) {
	c.updateArchive(directory, func(writer *Writer) {
		for _, shard := range writer.shards {
			_, end := shard.entries.findReadableEnd()
			if _, _, err := c.ReadEntries(c.t.Context(), shard.id, end); err == nil {
				continue
			}
			file := testutil.Must(shard.fetcher.downloadSnapshot(c.t.Context(), c))
			file.timeline.followsRollback = file.Position.Generation == end.Generation
			testutil.RequireNoError(c.t, writer.addTimeline(shard, file))
		}
	})
	c.backUp(directory)
}

// tryFetch returns the result and the log of a fetch by a new process.
func (c *testCluster) tryFetch(directory string) (log string, err error) {
	var output bytes.Buffer
	c.updateArchive(directory, func(writer *Writer) {
		writer.Logger = slog.New(slog.NewTextHandler(&output, nil))
		err = writer.Fetch(c.t.Context(), c)
	})
	return output.String(), err
}

func (c *testCluster) requireRefusal(directory string, expected error) {
	c.t.Helper()
	if _, err := c.tryFetch(directory); !errors.Is(err, expected) {
		c.t.Fatalf("Fetch returned %v, expected %v", err, expected)
	}
}

func TestStoppedBackupNoticesARollback(t *testing.T) {
	for name, hasEntries := range map[string]bool{"archive ends in entries": true, "archive ends in a snapshot": false} {
		t.Run(name, func(t *testing.T) {
			c, directory := newTestCluster(t, 1), t.TempDir()
			c.upgradeToLatest()
			c.runForDuration(10, 10*time.Millisecond)
			rollBack := c.captureDisks()
			if c.runForDuration(10, 10*time.Millisecond); !hasEntries {
				c.dropRecords()
			}
			c.backUp(directory)
			expected := testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{}))
			undoRollback := c.captureDisks()
			rollBack()
			c.runForDuration(100, 10*time.Millisecond)
			c.requireRefusal(directory, ErrRolledBack)
			testutil.RequireNoError(t, tryAudit(t, directory))
			for index, content := range testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{})) {
				testutil.RequireEqual(t, "restored balance", content.Balance, expected[index].Balance)
			}
			undoRollback()
			c.dropRecords()
			c.backUp(directory)
		})
	}
}

func TestStoppedBackupNoticesARollbackAtAnyVersionAndTime(t *testing.T) {
	t.Parallel()
	// The disks are copied at copyVersion, archived at archiveVersion, and restart at restartVersion after pause.
	for _, testCase := range []struct {
		name                                        string
		copyVersion, archiveVersion, restartVersion uint16
		clockError, pause                           time.Duration
	}{
		{"without a pause", op.Version5, op.Version5, op.Version5, 0, time.Second},
		{"with the clocks of the disks", op.Version5, op.Version5, op.Version5, 0, -100 * time.Millisecond},
		{"with corrected clocks", op.Version5, op.Version5, op.Version5, 30 * time.Minute, -29 * time.Minute},
		{"to the disks from before the upgrade", op.Version4, op.Version5, op.Version4, 0, 0},
		{"and a second upgrade", op.Version4, op.Version5, op.Version5, 0, 0},
		{"of version 2 and its upgrade", op.Version2, op.Version2, op.Version5, 0, 0},
		{"of version 4 and its upgrade", op.Version4, op.Version4, op.Version5, 0, 0},
		{"of version 4 with a pause", op.Version4, op.Version4, op.Version4, 0, 4 * time.Second},
		{"of version 4 with corrected clocks", op.Version4, op.Version4, op.Version4, 30 * time.Minute, -29 * time.Minute},
		{"from version 4 to version 2", op.Version2, op.Version4, op.Version2, 0, time.Minute},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			c, directory := newTestCluster(t, 1), t.TempDir()
			c.upgradeToVersion(testCase.copyVersion)
			c.runForDuration(10, 10*time.Millisecond)
			rollBack := c.captureDisks()
			c.now = c.now.Add(testCase.clockError)
			if testCase.archiveVersion > testCase.copyVersion {
				c.upgradeToVersion(testCase.archiveVersion)
			}
			c.runForDuration(10, 10*time.Millisecond)
			c.backUp(directory)
			c.now = c.now.Add(testCase.pause)
			rollBack()
			c.upgradeToVersion(testCase.restartVersion)
			c.runForDuration(100, 10*time.Millisecond)
			c.requireRefusal(copyArchive(t, directory), ErrRolledBack)
			// A later upgrade hides nothing.
			c.upgradeToVersion(testCase.archiveVersion)
			c.requireRefusal(directory, ErrRolledBack)
		})
	}
}

func TestOutagesAndClockStepsAreNoRollbackWithoutWriters(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeToVersion(op.Version4)
	for range 40 {
		for range 2 {
			c.now = c.now.Add(clockSteps[c.random.IntN(len(clockSteps))])
			c.runSteps(c.random.IntN(20))
		}
		if c.random.IntN(2) == 0 {
			c.dropRecords()
		}
		testutil.Must(c.tryFetch(directory))
	}
}

// Without writers, a rollback can leave no evidence, and the backup must then warn. At op.Version4, a pause is evidence.
func TestRollbackWithoutWritersIsRefusedOrWarnedOf(t *testing.T) {
	t.Parallel()
	for seed := range 3 * *rollbackSeedCount {
		c, directory := newTestCluster(t, seed), t.TempDir()
		runWithClockSteps := func() {
			for range 1 + c.random.IntN(3) {
				c.now = c.now.Add(clockSteps[c.random.IntN(len(clockSteps))])
				c.runSteps(20)
				c.tickShards()
			}
		}
		version := []uint16{op.Version2, op.Version4, op.Version4}[seed%3]
		c.upgradeToVersion(version)
		runWithClockSteps()
		rollBack, copiedAt := c.captureDisks(), c.now
		runWithClockSteps()
		if c.random.IntN(2) == 0 {
			c.dropRecords()
		}
		c.backUp(directory)
		pause := []time.Duration{time.Second, 5 * time.Second, time.Minute, -time.Minute}[c.random.IntN(4)]
		c.now = copiedAt.Add(pause + time.Millisecond)
		rollBack()
		c.runSteps(300)
		if c.random.IntN(2) == 0 {
			c.upgradeToLatest()
		}
		log, err := c.tryFetch(directory)
		mayLackEvidence := version < op.Version4 || pause.Abs() <= history.MaxTimeStep
		hasWarned := err == nil && strings.Count(log, "cannot be ruled out") == testShardCount
		if !errors.Is(err, ErrRolledBack) && (!mayLackEvidence || !hasWarned) {
			t.Errorf("seed %d: at version %d, after a pause of %v, Fetch returned %v and logged %q", seed, version, pause, err, log)
		}
	}
}

// tickShards gives every shard an entry at the current time.
func (c *testCluster) tickShards() {
	for shard := range uint16(testShardCount) {
		c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.Tick{Elapsed: time.Millisecond}) })
	}
}

func TestOnlyAGapThatStartsBeforeTheUpgradeIsUnverified(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeToVersion(op.Version4)
	c.runSteps(100)
	c.backUp(directory)
	for _, expectedCount := range []int{testShardCount, 0} {
		c.upgradeToLatest()
		c.runSteps(100)
		c.dropRecords()
		log := testutil.Must(c.tryFetch(directory))
		testutil.RequireEqual(t, "count of warnings", strings.Count(log, "cannot be ruled out"), expectedCount)
	}
}

func TestBackupRefusesAGapThatIsLongerThanTheListOfWriters(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeToLatest()
	c.backUp(directory)
	for range ledger.MaxWriterCount - 1 {
		c.electLeaders()
	}
	c.dropRecords()
	testutil.Must(c.tryFetch(copyArchive(t, directory)))
	c.electLeaders()
	c.requireRefusal(directory, ErrUnverifiedGap)
}

func TestBackupRefusesTheDisksFromBeforeARestore(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeToLatest()
	c.backUp(directory)
	// The second return is to the disks of the first restore.
	for range 2 {
		abandonRestore := c.restoreTentatively(directory)
		keepers, shards := c.keepers, c.shards
		abandonRestore()
		c.electLeaders()
		c.runSteps(300)
		c.requireRefusal(directory, ErrRolledBack)
		c.keepers, c.shards, c.chains = keepers, shards, nil
		c.dropRecords()
		c.backUp(directory)
	}
}

// restoreTentatively restores and archives the cluster, and returns the function that returns to the earlier disks.
func (c *testCluster) restoreTentatively(directory string) (abandonRestore func()) {
	keepers, shards, chains := c.keepers, c.shards, c.chains
	c.restore(directory, RestoreOptions{})
	c.backUp(directory)
	return func() {
		c.keepers, c.shards, c.chains = keepers, shards, chains
		c.dropRecords()
	}
}

func TestAuditCrossesAnAbandonedRestore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		c, directory := newTestCluster(t, seed), t.TempDir()
		c.upgradeToLatest()
		c.runSteps(300)
		c.backUp(directory)
		abandonRestore := c.restoreTentatively(directory)
		c.runSteps(300)
		c.backUp(directory)
		// The shards end at different times.
		c.runSteps(100)
		c.fetchOneShard(directory, 1)

		abandonRestore()
		c.followFork(directory)
		before := testutil.Must(c.openArchive(directory).Audit(t.Context()))
		c.runSteps(300)
		c.backUp(directory)
		after := testutil.Must(c.openArchive(directory).Audit(t.Context()))
		if !before.Balanced || !after.Balanced || after.EventCount <= before.EventCount {
			t.Errorf("seed %d: the audits have %d and %d events, and the violations %q and %q", seed, before.EventCount, after.EventCount, before.Violations, after.Violations)
		}
	}
}

func TestReadinessNamesARefusedRollback(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	rollBack := c.captureDisks()
	c.runSteps(100)
	c.backUp(directory)
	undoRollback := c.captureDisks()
	c.updateArchive(directory, func(writer *Writer) {
		for index, changeDisks := range []func(){rollBack, undoRollback} {
			changeDisks()
			isRolledBack := index == 0
			testutil.RequireEqual(t, "failure of the fetch", writer.Fetch(t.Context(), c) != nil, isRolledBack)
			response := httptest.NewRecorder()
			writer.NewMonitoringHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/readyz", nil))
			if body := response.Body.String(); strings.Contains(body, ErrRolledBack.Error()) != isRolledBack {
				t.Errorf("/readyz answers %q, expected a rollback = %t", body, isRolledBack)
			}
		}
	})
}
