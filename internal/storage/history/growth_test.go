package history

import (
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/hugepages"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

// BenchmarkGrowth reports the longest times in Apply while one shard grows to 7 million accounts, each with an expiring
// deposit, and every fourth with a session. An entry has 1,024 accounts.
func BenchmarkGrowth(b *testing.B) {
	const accountCount, accountsPerEntry, accountsPerSession = 7_000_000, 1024, 4
	testutil.RequireNoError(b, hugepages.AdviseHeap())
	var durations []time.Duration
	for b.Loop() {
		recorder, batch := NewRecorder(0, 1), ledger.NewBatch(1)
		recorder.OnClose = func(*ClosedSegment) {}
		batch.Append(&op.Upgrade{Version: op.LatestVersion})
		for number := range accountCount {
			account := deriveAccount(number)
			deposit := &op.DepositExpiring{Account: account, Reference: ledger.Reference(account), Amount: 1, ExpiresAt: firstDay.Unix() + 1000}
			if spills := recorder.Ledger.ListSpills(); len(spills) > 0 {
				key, _ := op.FindReferenceKey(deposit)
				batch.Append(&op.SpillLookup{Key: key, SpillCount: uint32(len(spills)), Checksum: spills[len(spills)-1].Checksum})
			}
			batch.Append(deposit)
			if number%accountsPerSession == 0 {
				batch.Append(&op.StartSession{Account: account})
			}
			if (number+1)%accountsPerEntry == 0 || number == accountCount-1 {
				entry := batch.Finish(firstDay, ledger.DefaultTariff())
				start := time.Now()
				testutil.RequireNoError(b, recorder.Apply(entry, nil))
				durations = append(durations, time.Since(start))
				batch.Reset()
			}
		}
		testutil.RequireEqual(b, "deposited promo", recorder.Ledger.Status().Totals.Deposited.Promo, accountCount)
	}
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(durations[len(durations)*999/1000].Seconds()*1000, "p99.9-ms")
	b.ReportMetric(durations[len(durations)-1].Seconds()*1000, "max-ms")
}
