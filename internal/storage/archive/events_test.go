package archive

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/payword"
)

// A restore from an older copy repeats entry counts that the archive already has.
func TestEventsHaveEachDepositOnceAcrossRestoresFromAnOlderCopy(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	c.upgradeShards()
	account, depositCount := c.accounts[0], 0
	shard := account.Shard(testShardCount)
	depositAndBackUp := func(count int) {
		for range count {
			depositCount++
			deposit := &op.Deposit{Account: account, Reference: ledger.Reference{byte(depositCount)}, Amount: int64(depositCount), Class: payword.Cash}
			c.applyBatch(shard, func(b *ledger.Batch) { b.Append(deposit) })
		}
		c.backUp(directory)
	}
	depositAndBackUp(3)
	olderCopy := copyArchive(t, directory)
	depositAndBackUp(20)
	for _, count := range []int{30, 5} {
		c.restore(copyArchive(t, olderCopy), RestoreOptions{})
		depositAndBackUp(count)
	}
	depositAndBackUp(2)
	c.dropRecords()
	depositAndBackUp(2)
	c.dropRecords()
	depositAndBackUp(2)

	var events []Event
	testutil.RequireNoError(t, c.openArchive(directory).ReplayShard(t.Context(), shard, Cursor{}, func(event *Event) {
		if event.Kind == ledger.EventDeposited {
			events = append(events, *event)
		}
	}))
	testutil.RequireEqual(t, "deposit count", len(events), depositCount)
	for index, event := range events {
		testutil.RequireEqual(t, "amount", event.Amount, int64(index+1))
	}
}

func TestGapEventListsTheTimesWithoutHistory(t *testing.T) {
	for outageDayCount, expectedGapCount := range map[int]int{3: 0, history.RetainedDayCount + 2: 1} {
		c, directory := newTestCluster(t, 4), t.TempDir()
		c.runSteps(100)
		c.backUp(directory)
		c.runDays(1, 100)
		c.runDays(outageDayCount, 1)
		c.dropRecords()
		c.backUp(directory)
		var gaps []history.Gap
		testutil.RequireNoError(t, c.openArchive(directory).ReplayShard(t.Context(), 0, Cursor{}, func(event *Event) { gaps = append(gaps, event.HistoryGaps...) }))
		if len(gaps) != expectedGapCount {
			t.Errorf("an outage of %d days has the gaps %v, expected %d", outageDayCount, gaps, expectedGapCount)
		}
	}
}
