package broker

import (
	"encoding/binary"
	"errors"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/ratelimit"
	"github.com/novellastream/chunkpay/internal/tracker"
	"github.com/novellastream/chunkpay/internal/wire"
)

// A broker also runs a tracker, which shares nothing with the ledger but the connections
// of gateways and their writes. journal/trackers.md compares that with separate processes.

func newTracker(cluster *config.Cluster) *tracker.Service {
	offers := cluster.Gateway.Offers
	return tracker.NewService(ratelimit.NewLimit(int64(offers.PerMinute), int64(offers.Burst)), cluster.Broker.BatchWindow)
}

// openTracker offers the tracker to the gateway. The caller closes the session.
func (c *connection) openTracker() *tracker.Session {
	session := c.broker.tracker.Connect(trackerConnection{c})
	c.send(wire.AppendPacket(nil, wire.PacketTrackerReady, binary.LittleEndian.AppendUint16(nil, c.broker.id)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.trackerSession = session
	return session
}

func handleTrackerPacket(session *tracker.Session, kind wire.PacketKind, payload []byte) error {
	if session == nil {
		return errors.New("tracker packet follows a hello that did not ask for the tracker")
	}
	return session.HandleItems(payload, kind == wire.PacketUrgentTracker)
}

// trackerConnection implements tracker.Connection.
type trackerConnection struct{ connection *connection }

func (t trackerConnection) Flush() { t.connection.wakeWriter() }

func (t trackerConnection) Close() { t.connection.stop() }
