package broker_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
)

// trackerCounter counts the available trackers.
type trackerCounter struct{ atomic.Int32 }

func (c *trackerCounter) AddTracker(router.Tracker)                 { c.Add(1) }
func (c *trackerCounter) RemoveTracker(router.Tracker)              { c.Add(-1) }
func (c *trackerCounter) ReceiveItems(router.Tracker, []byte) error { return nil }

func TestBrokerOffersItsTrackerOnlyAfterCatchingUp(t *testing.T) {
	f, trackers := startFixture(t, 3, nil), new(trackerCounter)
	network := require(mtls.LoadNetwork(f.cluster.Config, cluster.Gateway(1)))(f)
	t.Cleanup(router.Connect(f.cluster.Config, network, router.Options{Trackers: trackers}).Close)
	f.waitUntil("all trackers are available", func() bool { return trackers.Load() == 3 })
	for id := uint16(1); id <= 3; id++ {
		testutil.RequireNoError(t, f.cluster.Kill(cluster.Broker(id)))
	}
	f.waitUntil("no tracker is available", func() bool { return trackers.Load() == 0 })

	// Without the others, a broker with an empty disk cannot catch up.
	testutil.RequireNoError(t, f.cluster.WipeDisk(cluster.Broker(1)))
	testutil.RequireNoError(t, f.cluster.Restart(cluster.Broker(1)))
	time.Sleep(2 * time.Second)
	testutil.RequireEqual(t, "trackers while the broker lacks its state", trackers.Load(), 0)

	for id := uint16(2); id <= 3; id++ {
		testutil.RequireNoError(t, f.cluster.Restart(cluster.Broker(id)))
	}
	f.waitUntil("all trackers have returned", func() bool { return trackers.Load() == 3 })
}
