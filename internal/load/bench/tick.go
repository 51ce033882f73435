package bench

import (
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/verify"
	"github.com/novellastream/chunkpay/internal/load/workload"
	"github.com/novellastream/chunkpay/internal/viewer/loadhooks"
	"github.com/novellastream/chunkpay/payword"
)

// tickBatchSize is the number of viewers whose cache misses overlap.
const tickBatchSize = 32

// stepCounts holds the figures of one step, which the loop records together.
type stepCounts struct{ paymentsDue, paymentsMade, honestChunks int64 }

// tickViewers runs the tick of the viewers that have not exited, and returns them.
func (l *eventLoop) tickViewers(viewers []*viewer, now time.Time) []*viewer {
	for _, v := range viewers {
		prefetch.Value(v)
	}
	viewers = slices.DeleteFunc(viewers, func(v *viewer) bool { return v.isStopped })
	for batch := range slices.Chunk(viewers, tickBatchSize) {
		prefetchPayments(batch)
		for _, v := range batch {
			v.tick(now)
		}
	}
	if l.counts != (stepCounts{}) {
		l.recorder.AddCountAt(now, measure.PaymentsDue, l.counts.paymentsDue)
		l.recorder.AddCountAt(now, measure.PaymentsMade, l.counts.paymentsMade)
		l.recorder.AddCountAt(now, measure.HonestBytesServed, l.counts.honestChunks*payword.ChunkSize)
		l.counts = stepCounts{}
	}
	return viewers
}

// prefetchPayments requests the state of each viewer's next payment. Each pass follows
// one level of pointers, which the pass before has requested.
func prefetchPayments(viewers []*viewer) {
	for _, v := range viewers {
		prefetch.Value(&v.slots[v.nextSlot%len(v.slots)].pair)
	}
	pairs := make([]*pair, 0, tickBatchSize)
	dueThreshold := 1 - tickInterval.Seconds()*workload.ChunksPerSecond*viewers[0].driver.Workload.Peering.PeerShare
	for _, v := range viewers {
		if p := v.slots[v.nextSlot%len(v.slots)].pair; p != nil && v.dueChunks >= dueThreshold {
			prefetch.Value(p)
			pairs = append(pairs, p)
		}
	}
	records := make([]*verify.Chain, 0, tickBatchSize)
	for _, p := range pairs {
		prefetch.Value(&p.plan.Payer)
		prefetch.Value(&p.uploader.client)
		if p.record != nil {
			prefetch.Value(p.record)
			records = append(records, p.record)
		}
	}
	for _, p := range pairs {
		loadhooks.PrefetchPayment(p.downloader.client, p.plan.Payer, p.uploader.client, p.payee)
	}
	viewers[0].driver.Book.PrefetchPayments(records)
}
