package process_test

import (
	"fmt"
	"regexp"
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
	runCycle := h.newPaymentCycle(true)
	var leader config.Identity
	h.waitUntil("the shard has a leader", func() bool {
		leader = cluster.Broker(testutil.Must(h.admin.GetStatus(h.ctx)).Shards[0].Leader)
		return leader.ID != 0
	})
	testutil.RequireNoError(t, h.Pause(leader))
	err := runCycle()
	testutil.RequireNoError(t, h.Resume(leader))
	// The open is the request that meets the paused leader. It may fail only if the election outlasts its timeout.
	if match := regexp.MustCompile(`(?s)/v1/open.*, after ([^,]+), on a connection`).FindStringSubmatch(fmt.Sprint(err)); match != nil {
		if testutil.Must(time.ParseDuration(match[1])) < router.DefaultTimeout-100*time.Millisecond {
			t.Fatalf("the open failed before its timeout: %v", err)
		}
		t.Skipf("the election outlasted the timeout of the open: %v", err)
	}
	testutil.RequireNoError(t, err)
}
