package broker

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
)

// A broker also runs a tracker, which shares nothing with the ledger but the connections
// of gateways and their writes. journal/decisions/trackers.md compares that with separate processes.

const catchUpPollInterval = 20 * time.Millisecond

func newTracker(cluster *config.Cluster) *tracker.Service {
	return tracker.NewService(cluster.Gateway.Offers.BuildLimit(), cluster.Broker.BatchWindow)
}

// runTracker offers the tracker once the replicas have caught up. Until then they need the
// broker's cores, and searches would wait for seconds. Its rank also needs the settings.
func (b *broker) runTracker(ctx context.Context) {
	for !b.pipeline.IsTrackerOffered() && (b.node.IsCatchingUp() || b.settings.GetActive() == nil) {
		if sleep.For(ctx, catchUpPollInterval) != nil {
			return
		}
	}
	b.pipeline.OfferTracker()
	b.tracker.Run(ctx)
}
