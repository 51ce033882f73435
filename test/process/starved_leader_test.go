package process_test

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
)

// A pause stands for a host that gives the leader no processor time while its service is being stopped.
func TestRequestSurvivesALeaderThatIsStarvedBeforeItsHandover(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Configure: func(settings *config.Cluster) {
		settings.ShardCount, settings.Payments.Price, settings.Payments.Fee = 1, price, fee
	}})
	runCycle := h.newPaymentCycle(true)
	var leader config.Identity
	h.waitUntil("the shard has a leader", func() bool {
		leader = cluster.Broker(testutil.Must(h.admin.GetStatus(h.ctx)).Shards[0].Leader)
		return leader.ID != 0
	})
	testutil.RequireNoError(t, h.Pause(leader))
	err := runCycle()
	testutil.RequireNoError(t, h.Resume(leader))
	testutil.RequireNoError(t, err)
}
