package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// fillSpill applies enough deposits to testPayer for one spill, without their claims.
func (c *testCluster) fillSpill(prefix string) {
	spills := c.shards[0].ListSpills()
	c.applyBatch(0, func(b *ledger.Batch) {
		for number := range ledger.SpillRowCount {
			deposit := &op.Deposit{Account: testPayer, Reference: op.HashReference(fmt.Sprint(prefix, number)), Amount: 1, Class: payword.Cash}
			lookup := &op.SpillLookup{Key: op.ReferenceKey{Table: op.TableDeposits, Reference: deposit.Reference}, SpillCount: uint32(len(spills))}
			if len(spills) > 0 {
				lookup.Checksum = spills[len(spills)-1].Checksum
			}
			b.AppendRequest(&op.Request{Operation: deposit, SpillLookup: lookup})
		}
	})
}

func TestArchiveKeepsEverySpill(t *testing.T) {
	t.Parallel()
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeShards()
	c.fillSpill("replayed")
	c.backUp(directory)
	c.fillSpill("in a gap")
	c.dropRecords()
	c.backUp(directory)
	paths := listFiles(t, directory, "references/*")
	testutil.RequireEqual(t, "archived spills", len(paths), 2)

	for _, path := range paths {
		data := testutil.Must(os.ReadFile(path))
		testutil.RequireNoError(t, os.WriteFile(path, data[:len(data)-40], 0o600))
		_, restoreErr := c.tryRestore(t, directory, RestoreOptions{})
		if auditErr := tryAudit(t, directory); !errors.Is(restoreErr, ErrDamaged) || !strings.Contains(fmt.Sprint(restoreErr), path) || !strings.Contains(fmt.Sprint(auditErr), path) {
			t.Errorf("restore returned %v and audit %v, expected both to name %s", restoreErr, auditErr, path)
		}
		testutil.RequireNoError(t, os.Remove(path))
		c.backUp(directory)
		testutil.RequireNoError(t, tryAudit(t, directory))
	}

	testutil.RequireNoError(t, os.Remove(paths[1]))
	c.restore(directory, RestoreOptions{AcceptDataLoss: true})
	testutil.RequireEqual(t, "IsLost", c.shards[0].ListSpills()[1].IsLost, true)
	for number := range 10 {
		// This deposit had left memory, and no shard had its claim.
		if reference := op.HashReference(fmt.Sprint("replayed", number)); reference.Shard(testShardCount) != 0 {
			claim := c.applyBatch(reference.Shard(testShardCount), func(b *ledger.Batch) { b.Append(&op.ClaimReference{Account: c.accounts[0], Reference: reference}) })
			testutil.RequireEqual(t, "code of another account's claim", claim.Code, protocol.CodeConflict)
		}
	}
}

// spillRefusingSource is a cluster that is lost after it has sent its snapshots.
type spillRefusingSource struct{ *testCluster }

func (spillRefusingSource) ReadSpill(context.Context, uint16, string) ([]byte, error) {
	return nil, protocol.NewError(protocol.CodeUnavailable)
}

func TestSnapshotOfAGapIsNeverRestoredWithoutItsSpills(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, directory := newTestCluster(t, 1), t.TempDir()
		c.upgradeShards()
		c.writeTexts(testPayer, "archived")
		c.backUp(directory)
		c.fillSpill("in a gap")
		c.dropRecords()
		c.updateArchive(directory, func(writer *Writer) {
			if err := writer.Fetch(t.Context(), spillRefusingSource{c}); !IsClusterFailure(err) {
				t.Errorf("Fetch returned %v, expected the refusal of the spill", err)
			}
		})
		testutil.Must(c.tryRestore(t, copyArchive(t, directory), RestoreOptions{}))

		readReadiness := func(writer *Writer) int {
			response := httptest.NewRecorder()
			writer.NewMonitoringHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/readyz", nil))
			return response.Code
		}
		// The second process finds the snapshot in the archive.
		for range 2 {
			c.updateArchive(directory, func(writer *Writer) {
				testutil.RequireNoError(t, writer.Fetch(t.Context(), c))
				testutil.RequireEqual(t, "status before the history of the gap", readReadiness(writer), http.StatusServiceUnavailable)
			})
		}
		copied := copyArchive(t, directory)
		c.updateArchive(directory, func(writer *Writer) {
			testutil.RequireNoError(t, writer.Summarize(t.Context(), c))
			testutil.RequireEqual(t, "status with the history of the gap", readReadiness(writer), http.StatusOK)
		})
		testutil.Must(c.tryRestore(t, directory, RestoreOptions{}))
		c.restore(copied, RestoreOptions{AcceptDataLoss: true})
		testutil.RequireEqual(t, "IsLost", c.shards[0].ListSpills()[0].IsLost, false)
	})
}
