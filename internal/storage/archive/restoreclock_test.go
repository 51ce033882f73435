package archive

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

// readLostWritesGap returns the only gap in the statement of account 0.
func (c *testCluster) readLostWritesGap() history.Gap {
	account := c.accounts[0]
	gaps := c.keepers[account.Shard(testShardCount)].ReadAccount(account).BuildStatement(c.now, 30).Gaps
	if len(gaps) != 1 || gaps[0].Cause != history.CauseLostWrites {
		c.t.Fatalf("the statement has the gaps %+v, expected one of lost writes", gaps)
	}
	return gaps[0]
}

func TestLossOfARestoreEndsWithTheFirstConfirmedTime(t *testing.T) {
	const year = 365 * 24 * time.Hour
	// The clock of the restore is clockError ahead of the brokers', and the archive lacks their last hour.
	for _, clockError := range []time.Duration{-year, -30 * time.Minute, 0, 30 * time.Minute, year} {
		c, directory := newTestCluster(t, 1), t.TempDir()
		c.now = time.Now().Add(-clockError - time.Hour).Truncate(time.Second).UTC()
		c.runForDuration(10, 10*time.Millisecond)
		c.runForDuration(10, 0)
		c.backUp(directory)
		lastArchivedAt := c.now
		c.runForDuration(10, 6*time.Minute)
		c.restore(directory, RestoreOptions{})
		// A leader's entries never precede the last one, so a time of the restoring host would delay the end of the loss.
		testutil.RequireEqual(t, "time of the restored shard", c.shards[0].ClampTime(time.Time{}).UTC(), lastArchivedAt)
		expected := history.Gap{Cause: history.CauseLostWrites, After: lastArchivedAt}

		c.runForDuration(3, time.Minute)
		expected.Until = c.now
		testutil.RequireEqual(t, "gap before a leader has a confirmed time", c.readLostWritesGap(), expected)
		for shard := range uint16(testShardCount) {
			c.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.ConfirmTime{}) })
		}
		c.runForDuration(3, time.Minute)
		testutil.RequireEqual(t, "gap after the first confirmed time", c.readLostWritesGap(), expected)
	}
}
