package process_test

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/cluster"
	"github.com/novellastream/chunkpay/internal/rpc/router"
)

// A pause stands for a host that gives the leader no processor time while its service is being stopped.
func TestRequestSurvivesALeaderThatIsStarvedBeforeItsHandover(t *testing.T) {
	t.Parallel()
	h := startClusterWith(t, cluster.Options{GatewayCount: gatewayCount, Configure: func(settings *config.Cluster) {
		settings.ShardCount, settings.Payments.Price, settings.Payments.Fee = 1, price, fee
	}})
	// On a busy host, the election can outlast the timeout of a request, which then rightly fails.
	h.waitUntil("a request outlasts its leader", func() bool {
		runCycle := h.newPaymentCycle(true)
		leader := cluster.Broker(testutil.Must(h.admin.GetStatus(h.ctx)).Shards[0].Leader)
		if leader.ID == 0 {
			return false
		}
		testutil.RequireNoError(t, h.Pause(leader))
		startTime := time.Now()
		err := runCycle()
		if duration := time.Since(startTime); err != nil && duration < router.DefaultTimeout-100*time.Millisecond {
			t.Fatalf("a request failed after %v, before its timeout: %v", duration, err)
		}
		testutil.RequireNoError(t, h.Resume(leader))
		return err == nil
	})
}
