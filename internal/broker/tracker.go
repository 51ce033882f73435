package broker

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// A broker also runs a tracker, which shares nothing with the ledger but the connections
// of gateways and their writes. journal/trackers.md compares that with separate processes.

const catchUpPollInterval = 20 * time.Millisecond

func newTracker(cluster *config.Cluster) *tracker.Service {
	offers := cluster.Gateway.Offers
	return tracker.NewService(ratelimit.NewLimit(int64(offers.PerMinute), int64(offers.Burst)), cluster.Broker.BatchWindow)
}

// runTracker offers the tracker once the replicas have caught up. Until then they need the
// broker's cores, and searches would wait for seconds.
func (b *broker) runTracker(ctx context.Context) {
	for !b.offersTracker.Load() && b.node.IsCatchingUp() {
		if sleep.For(ctx, catchUpPollInterval) != nil {
			return
		}
	}
	b.offerTracker()
	b.tracker.Run(ctx)
}

// offerTracker lasts until the broker stops, since each change moves titles.
func (b *broker) offerTracker() {
	if !b.offersTracker.Swap(true) {
		b.broadcast((*connection).openTracker)
	}
}

// openTracker starts the session that the gateway has asked for, if the broker offers its
// tracker. It needs broker.connectionMutex.
func (c *connection) openTracker() {
	if c.wantsTracker && c.broker.offersTracker.Load() && c.trackerSession.Load() == nil {
		c.trackerSession.Store(c.broker.tracker.Connect(trackerConnection{c}))
		c.send(wire.AppendPacket(nil, wire.PacketTrackerReady, binary.LittleEndian.AppendUint16(nil, c.broker.id)))
	}
}

func handleTrackerPacket(session *tracker.Session, kind wire.PacketKind, payload []byte) error {
	if session == nil {
		return errors.New("tracker packet precedes the offer of the tracker")
	}
	return session.HandleItems(payload, kind == wire.PacketUrgentTracker)
}

// trackerConnection implements tracker.Connection.
type trackerConnection struct{ connection *connection }

func (t trackerConnection) Flush() { t.connection.wakeWriter() }

func (t trackerConnection) Close() { t.connection.stop() }
