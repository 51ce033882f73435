package archive

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

func TestLatestEarlierTimeOutlastsTheRetention(t *testing.T) {
	c, directory := newTestCluster(t, 1), t.TempDir()
	shard, start := testPayer.Shard(testShardCount), time.Now().Add(-time.Hour)
	c.now = start
	c.upgradeToLatest()
	// Each deposit has its amount as its reference, and a backup of its own.
	deposit := func(amount int64, at time.Time) {
		c.now = at
		c.applyBatch(shard, func(b *ledger.Batch) {
			b.Append(&op.Deposit{Account: testPayer, Reference: op.Reference{byte(amount)}, Amount: amount, Class: payword.Cash})
		})
		c.backUp(directory)
	}
	deposit(1, start)
	deposit(2, start.Add(time.Minute))
	deposit(3, start.Add(time.Minute-2*time.Second))
	deposit(4, start.Add(time.Minute-time.Second))
	deposit(5, start.Add(365*24*time.Hour))
	deposit(6, start.Add(2*time.Minute))
	c.runSteps(100)
	c.dropRecords()
	c.backUp(directory)
	setAge(t, directory, "shard-*/*/*.snapshot", 2*DefaultRetention)
	c.backUp(directory)

	stored, earlierMillis := c.openArchive(directory), map[int64]int64{}
	testutil.RequireEqual(t, "first retained timeline", stored.shards[shard].entries.retainedFrom.Timeline, 1)
	testutil.Must(stored.ReplayWholeShard(t.Context(), shard, func(event *Event) {
		if event.Kind == ledger.EventDeposited && event.Event.Reference == (op.Reference{byte(event.Amount)}) {
			earlierMillis[event.Amount] = event.MaxEarlierMillis
		}
	}))
	latest := start.Add(time.Minute).UnixMilli()
	testutil.RequireEqual(t, "count of deposits", len(earlierMillis), 6)
	testutil.RequireEqual(t, "latest times before deposits 1 to 4", [4]int64{earlierMillis[1], earlierMillis[2], earlierMillis[3], earlierMillis[4]}, [4]int64{0, 0, latest, latest})
	if actual := time.UnixMilli(earlierMillis[6]); actual.Before(time.Now()) || actual.After(time.Now().Add(maxFutureStep)) {
		t.Errorf("the latest time before the deposit that follows a wrong date is %v, expected at most %v ahead", actual, maxFutureStep)
	}
}
