package pipeline

import (
	"encoding/binary"
	"errors"

	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// OfferTracker lasts until the broker stops, since each change moves titles.
func (p *Pipeline) OfferTracker() {
	if !p.offersTracker.Swap(true) {
		p.broadcast((*connection).openTracker)
	}
}

// openTracker starts the session that the gateway has asked for, if the broker offers its
// tracker. It needs Pipeline.connectionMutex.
func (c *connection) openTracker() {
	if c.requestsTracker && c.pipeline.offersTracker.Load() && c.trackerSession.Load() == nil {
		c.trackerSession.Store(c.pipeline.Tracker.Connect(trackerConnection{c}))
		c.sendTrackerRank()
		payload := binary.LittleEndian.AppendUint16(nil, c.pipeline.BrokerID)
		if c.acceptsExtensions {
			payload = append(payload, wire.TrackerAcceptsExtensions)
		}
		c.send(wire.AppendPacket(nil, wire.PacketTrackerReady, payload))
	}
}

func handleTrackerPacket(session *tracker.Session, kind wire.PacketKind, payload []byte) error {
	if session == nil {
		return errors.New("tracker packet precedes the offer of the tracker")
	}
	return session.QueueItems(payload, kind == wire.PacketUrgentTracker)
}

// trackerConnection implements tracker.Connection.
type trackerConnection struct{ connection *connection }

func (t trackerConnection) Flush() { t.connection.wakeWriter() }

func (t trackerConnection) Close(cause error) {
	c := t.connection
	c.pipeline.Logger.Warn("the tracker ends a connection", "address", c.stream.RemoteAddr(), "error", cause)
	c.stop()
}

// IsTrackerOffered reports whether OfferTracker has been called.
func (p *Pipeline) IsTrackerOffered() bool { return p.offersTracker.Load() }
