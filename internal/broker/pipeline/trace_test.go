package pipeline

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// BenchmarkRecordTrace records a proposal of 256 redemptions.
func BenchmarkRecordTrace(b *testing.B) {
	const count = 256
	owner := newOfflinePipeline(createCluster(b))
	w, p, now := newWorker(owner), newProposal(owner), time.Now()
	p.shard = owner.shards[0]
	p.redemptions, p.redeemResults = make([]payword.Redemption, count), make([]protocol.RedeemResult, count)
	for index := range int32(count) {
		p.requests = append(p.requests, request{definition: redeemDefinition, first: index, count: 1})
	}
	b.ReportAllocs()
	for b.Loop() {
		w.recordTrace(p, now)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/redemption")
}
