package internet

import (
	"context"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/network/packet"
)

// originRoundTrip is the round trip between an access link and the CDN.
const originRoundTrip = 10 * time.Millisecond

// originConn is a kept-alive connection to the origin, which carries one response at a time.
type originConn struct {
	flow *packet.Flow
	// delivered has capacity 1.
	delivered chan struct{}
}

// HandleSent implements packet.Handler.
func (*originConn) HandleSent(int) {}

// HandleDelivery implements packet.Handler.
func (c *originConn) HandleDelivery(time.Duration) { c.delivered <- struct{}{} }

// WaitForRequest returns when a request that is sent now has reached the origin.
func (h *Host) WaitForRequest(ctx context.Context) error {
	return sleep.For(ctx, (h.Profile.RoundTrip.Duration()+originRoundTrip)/2)
}

// WaitForResponse returns when size bytes from the origin have passed the host's downlink. The
// simulation cannot go back to the time at which the origin began to answer, so it sends them from
// now on. If ctx ends first, the origin stops sending.
func (h *Host) WaitForResponse(ctx context.Context, _ time.Time, size int) error {
	conn := h.takeOriginConn()
	h.shard.submitCommand(conn.flow, max(size, 1))
	select {
	case <-conn.delivered:
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.idleOriginConns = append(h.idleOriginConns, conn)
		return nil
	case <-ctx.Done():
		h.shard.submitCommand(conn.flow, abortSize)
		return ctx.Err()
	}
}

func (h *Host) takeOriginConn() (conn *originConn) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if last := len(h.idleOriginConns) - 1; last >= 0 {
		conn, h.idleOriginConns = h.idleOriginConns[last], h.idleOriginConns[:last]
		return conn
	}
	conn = &originConn{delivered: make(chan struct{}, 1)}
	path := packet.Path{Sender: new(packet.Host), Receiver: &h.links, CoreDelay: originRoundTrip / 2}
	conn.flow = packet.NewFlow(h.shard.network, path, packet.NewOriginProtocol(path), conn)
	return conn
}
