package pipeline

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

func TestListOfFrozenAccountsNeedsAMajorityAndIsNoViewerRequest(t *testing.T) {
	owner := newOfflinePipeline(createCluster(t))
	owner.viewerRequestAt.Store(0)
	batch := testutil.Must(parseBatch(&connection{pipeline: owner}, encodeRequests(&wire.ListFrozen{})))
	testutil.RequireEqual(t, "requests that count as load", batch.requestCount-batch.periodicCount, 0)
	p := decodeBatch(owner, batch, 0)
	testutil.RequireEqual(t, "failure", p.requests[0].failure, nil)
	testutil.RequireEqual(t, "cost", p.requests[0].cost, 0)
	testutil.RequireEqual(t, "needsReadIndex", p.needsReadIndex(), true)
	testutil.RequireEqual(t, "time of the last request of a viewer", owner.viewerRequestAt.Load(), 0)
}
