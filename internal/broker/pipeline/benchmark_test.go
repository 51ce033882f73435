package pipeline

import (
	"bytes"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// BenchmarkPrepareOpens decodes 256 opens, charges their account, and builds their log entry.
func BenchmarkPrepareOpens(b *testing.B) {
	const openCount = 256
	cluster := createCluster(b)
	cluster.Broker.AccountRequestRate = 1e9
	owner := newOfflinePipeline(cluster)
	testutil.RequireEqual(b, "failure of the settings", owner.Settings.Activate(0, nil), nil)
	requests := bytes.Repeat(encodeRequests(&protocol.Open{Chains: make([]protocol.ChainRequest, 1)}), openCount)
	batch := testutil.Must(parseBatch(&connection{pipeline: owner}, requests))
	p := decodeBatch(owner, batch, 0)
	batches := p.batches
	b.ReportAllocs()
	for b.Loop() {
		p.batches = nil // reset would release the batch.
		p.reset()
		p.batches = batches
		p.decode(owner.limits, batch.arrival)
		p.buildEntry()
	}
	testutil.RequireEqual(b, "failure of the last open", p.requests[openCount-1].failure, nil)
}
