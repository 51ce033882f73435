package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// importShards imports every shard, also after a refusal, as concurrent imports can. It returns each shard's error.
func (c *testCluster) importShards(directory string, isOfCurrentRestore bool) (shardErrors []error) {
	c.updateArchive(directory, func(writer *Writer) {
		for id, shard := range c.shards {
			_, err := writer.ImportShard(c.t.Context(), uint16(id), c, shard.Lineage(), isOfCurrentRestore)
			shardErrors = append(shardErrors, err)
		}
		if errors.Join(shardErrors...) == nil {
			testutil.RequireNoError(c.t, writer.FinishImport())
		}
	})
	return shardErrors
}

// requireSameRestore fails unless the two archives restore the same balances.
func (c *testCluster) requireSameRestore(directory, expectedDirectory string) {
	c.t.Helper()
	actual := testutil.Must(c.tryRestore(c.t, copyArchive(c.t, directory), RestoreOptions{}))
	expected := testutil.Must(c.tryRestore(c.t, copyArchive(c.t, expectedDirectory), RestoreOptions{}))
	for index := range expected {
		if actual[index].Balance != expected[index].Balance {
			c.t.Fatalf("account %d is restored with %+v, expected %+v", index, actual[index].Balance, expected[index].Balance)
		}
	}
}

func TestImportOfAnotherRestoreLeavesTheArchivedWrites(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		otherGeneration    uint16
		isOfCurrentRestore bool
	}{
		"same generation":                {1, false},
		"same generation, as configured": {1, true},
		"higher generation":              {2, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, directory := newTestCluster(t, 1), t.TempDir()
			c.upgradeToLatest()
			c.runSteps(100)
			c.backUp(directory)
			otherDirectory := copyArchive(t, directory)
			c.restore(directory, RestoreOptions{})
			c.runSteps(100)
			c.backUp(directory)
			before := copyArchive(t, directory)

			// Only shard 0 of the other restore has more entries than the archive.
			c.restore(otherDirectory, RestoreOptions{MinGeneration: test.otherGeneration})
			for range 500 {
				c.applyBatch(0, func(b *ledger.Batch) { b.Append(&op.Tick{}) })
			}
			for id, err := range c.importShards(directory, test.isOfCurrentRestore) {
				if !errors.Is(err, ErrOtherHistory) {
					t.Errorf("the import of shard %d returned %v, expected %v", id, err, ErrOtherHistory)
				}
			}
			c.requireSameRestore(directory, before)
		})
	}
}

func TestImportFollowsARestoreThatTheBackupHasMissed(t *testing.T) {
	t.Parallel()
	for name, isOfCurrentRestore := range map[string]bool{"current restore": true, "other restore": false} {
		t.Run(name, func(t *testing.T) {
			c, directory, expectedDirectory := newTestCluster(t, 1), t.TempDir(), t.TempDir()
			c.upgradeToLatest()
			c.runSteps(100)
			c.backUp(directory)
			restoredDirectory := copyArchive(t, directory)
			// Only the current restore may have discarded archived entries.
			if isOfCurrentRestore {
				c.runSteps(100)
				c.backUp(directory)
			}
			c.restore(restoredDirectory, RestoreOptions{})
			c.runSteps(20)
			testutil.RequireNoError(t, errors.Join(c.importShards(directory, isOfCurrentRestore)...))
			c.backUp(expectedDirectory)
			c.requireSameRestore(directory, expectedDirectory)
		})
	}
}

func TestImportReplacesTheDamagedFilesOfAnArchive(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{
		"snapshot": "timeline-*/*.snapshot", "entries": "timeline-*/*.entries", "history": "history/*",
	} {
		t.Run(name, func(t *testing.T) {
			c, directory, expectedDirectory := newTestCluster(t, 1), t.TempDir(), t.TempDir()
			c.upgradeToLatest()
			for range 2 {
				c.dropRecords()
				c.runSteps(100)
				c.backUp(directory)
			}
			paths := testutil.Must(filepath.Glob(filepath.Join(directory, fmt.Sprintf(shardNameFormat, 0), pattern)))
			testutil.RequireEqual(t, "the archive has such files", len(paths) > 0, true)
			for _, path := range paths {
				content := testutil.Must(os.ReadFile(path))
				content[len(content)/3]++
				testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
			}
			testutil.RequireNoError(t, errors.Join(c.importShards(directory, true)...))
			c.backUp(expectedDirectory)
			c.requireSameRestore(directory, expectedDirectory)
		})
	}
}
