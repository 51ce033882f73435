package archive

import (
	"errors"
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

func (c *testCluster) upgradeToLatest() {
	for shard := range uint16(testShardCount) {
		c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.Upgrade{Version: op.LatestVersion}) })
	}
}

// runForDuration runs 10 steps at each of stepCount times that are interval apart.
func (c *testCluster) runForDuration(stepCount int, interval time.Duration) {
	for range stepCount {
		c.now = c.now.Add(interval)
		c.runSteps(10)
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
			rollBack()
			c.now = c.now.Add(history.MaxTimeStep + time.Second)
			c.runForDuration(100, 10*time.Millisecond)
			c.updateArchive(directory, func(writer *Writer) {
				if err := writer.Fetch(t.Context(), c); !errors.Is(err, ErrRolledBack) {
					t.Fatalf("Fetch returned %v, expected %v", err, ErrRolledBack)
				}
			})
			testutil.RequireNoError(t, tryAudit(t, directory))
			for index, content := range testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{})) {
				testutil.RequireEqual(t, "restored balance", content.Balance, expected[index].Balance)
			}
			c.updateArchive(directory, func(writer *Writer) {
				writer.AcceptsRollback = true
				testutil.RequireNoError(t, writer.Summarize(t.Context(), c))
			})
			c.runForDuration(10, 10*time.Millisecond)
			c.dropRecords()
			c.backUp(directory)
		})
	}
}

func TestOutagesAndClockStepsAreNoRollback(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeToLatest()
	steps := []time.Duration{0, 10 * time.Millisecond, time.Second, time.Minute, 25 * time.Hour, -20 * time.Millisecond, -time.Second, -time.Hour}
	for range 40 {
		for range 2 {
			c.now = c.now.Add(steps[c.random.IntN(len(steps))])
			c.runSteps(c.random.IntN(20))
		}
		if c.random.IntN(2) == 0 {
			c.dropRecords()
		}
		c.updateArchive(directory, func(writer *Writer) { testutil.RequireNoError(t, writer.Fetch(t.Context(), c)) })
	}
}

// restoreTentatively restores and archives the cluster, and returns the function that returns to the earlier disks.
func (c *testCluster) restoreTentatively(directory string) (abandonRestore func()) {
	keepers, shards, chains := c.keepers, c.shards, c.chains
	c.restore(directory, RestoreOptions{})
	c.backUp(directory)
	return func() {
		c.keepers, c.shards, c.chains, c.restoreID = keepers, shards, chains, ""
		c.dropRecords()
	}
}

func TestAuditCrossesAnAbandonedRestore(t *testing.T) {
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
		c.backUp(directory)
		before := testutil.Must(c.openArchive(directory).Audit(t.Context()))
		c.runSteps(300)
		c.backUp(directory)
		after := testutil.Must(c.openArchive(directory).Audit(t.Context()))
		if !before.Balanced || !after.Balanced || after.EventCount <= before.EventCount {
			t.Errorf("seed %d: the audits have %d and %d events, and the violations %q and %q", seed, before.EventCount, after.EventCount, before.Violations, after.Violations)
		}
	}
}

// fetchAfterRollback returns the result of a backup that was stopped while c was rolled back, and had passed its entry counts.
// The disks are copied between the calls of beforeCopy and afterCopy, and restart after pause.
func fetchAfterRollback(t *testing.T, beforeCopy, afterCopy func(*testCluster), pause time.Duration) (err error) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	beforeCopy(c)
	c.runForDuration(10, 10*time.Millisecond)
	rollBack := c.captureDisks()
	afterCopy(c)
	c.runForDuration(10, 10*time.Millisecond)
	c.backUp(directory)
	rollBack()
	c.now = c.now.Add(pause)
	c.runForDuration(100, 10*time.Millisecond)
	c.updateArchive(directory, func(writer *Writer) { err = writer.Fetch(t.Context(), c) })
	return err
}

func TestStoppedBackupNoticesARepeatedUpgrade(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeShards()
	c.runForDuration(10, 10*time.Millisecond)
	rollBack := c.captureDisks()
	c.upgradeToLatest()
	c.runForDuration(10, 10*time.Millisecond)
	c.backUp(directory)
	rollBack()
	c.now = c.now.Add(time.Minute)
	c.runForDuration(100, 10*time.Millisecond)
	c.upgradeToLatest()
	c.updateArchive(directory, func(writer *Writer) {
		if err := writer.Fetch(t.Context(), c); !errors.Is(err, ErrRolledBack) {
			t.Errorf("after a rollback and a second upgrade, Fetch returned %v", err)
		}
	})
}

func TestStoppedBackupNoticesARollbackOfTheVersionOrTheClocks(t *testing.T) {
	if err := fetchAfterRollback(t, (*testCluster).upgradeShards, (*testCluster).upgradeToLatest, time.Minute); !errors.Is(err, ErrRolledBack) {
		t.Errorf("after a return to the disks from before the upgrade, Fetch returned %v", err)
	}
	advanceClocks := func(c *testCluster) { c.now = c.now.Add(30 * time.Minute) }
	if err := fetchAfterRollback(t, (*testCluster).upgradeToLatest, advanceClocks, -29*time.Minute); !errors.Is(err, ErrRolledBack) {
		t.Errorf("after a rollback with corrected clocks, Fetch returned %v", err)
	}
}

func TestReadinessNamesARefusedRollback(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	rollBack := c.captureDisks()
	c.runSteps(100)
	c.backUp(directory)
	rollBack()
	c.updateArchive(directory, func(writer *Writer) {
		for _, isAccepted := range []bool{false, true} {
			writer.AcceptsRollback = isAccepted
			testutil.RequireEqual(t, "success of the fetch", writer.Fetch(t.Context(), c) == nil, isAccepted)
			response := httptest.NewRecorder()
			writer.NewMonitoringHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/readyz", nil))
			if body := response.Body.String(); strings.Contains(body, ErrRolledBack.Error()) == isAccepted {
				t.Errorf("/readyz answers %q with AcceptsRollback = %t", body, isAccepted)
			}
		}
	})
}
