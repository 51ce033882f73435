package pipeline

import (
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// Each gateway process admits 8 copies of a logged header at once, so 200 copies need only 25 processes.
func TestUnprovenJoinsUseNoneOfTheAccountsChains(t *testing.T) {
	const copyCount = 200
	owner := newOfflinePipeline(createCluster(t))
	join := wire.OpenAssigned{Open: protocol.Open{Sequence: 1, Chains: make([]protocol.ChainRequest, protocol.MaxChainsPerJoin)}}
	messages := slices.Repeat([]protocol.Message{&wire.OpenUnproven{OpenAssigned: join}}, copyCount)
	messages = append(messages, &join, &join.Open)
	batch := testutil.Must(parseBatch(&connection{pipeline: owner}, encodeRequests(messages...)))
	requests, admittedCount := decodeBatch(owner, batch, 0).requests, 0
	for _, copied := range requests[:copyCount] {
		if copied.failure == nil {
			admittedCount++
		} else {
			testutil.RequireEqual(t, "refusal of a copy", copied.failure.Reason, protocol.CodeRateLimited)
		}
	}
	testutil.RequireEqual(t, "refusal of the viewer's join", requests[copyCount].failure, nil)
	testutil.RequireEqual(t, "refusal of the viewer's open", requests[copyCount+1].failure, nil)
	testutil.RequireEqual(t, "admitted copies", admittedCount, 25)
}
