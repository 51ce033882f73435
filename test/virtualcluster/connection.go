package virtualcluster

import (
	"bytes"
	"context"
	"io"
	"iter"
	"net"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/protocol"
)

// DefaultDelay is the one-way delay between a viewer and its gateway.
const DefaultDelay = 20 * time.Millisecond

// Frame is a frame of the viewer protocol, at the moment at which it is sent.
type Frame struct {
	Connection   *Connection
	IsFromViewer bool
	Data         []byte
}

// ListMessages yields the messages of f.
func (f Frame) ListMessages() iter.Seq[protocol.RawMessage] {
	return func(yield func(protocol.RawMessage) bool) {
		for rest := f.Data; len(rest) > 0; {
			message, next, refusal := protocol.SplitMessage(rest)
			if refusal != nil || !yield(message) {
				return
			}
			rest = next
		}
	}
}

// Filter returns the delay of each copy of frame that arrives: none if it is lost, and several if it is repeated.
// No frame overtakes an earlier one. A Filter is called concurrently, also with a hub or a client locked, so it
// must not block or call either.
type Filter func(frame Frame) (delays []time.Duration)

// Dialer is the client.Dialer of one viewer. Each dial goes to the next gateway.
type Dialer struct {
	cluster *Cluster

	mutex        sync.Mutex
	gatewayIndex int
	last         *Connection
}

// NewDialer returns a Dialer whose first dial goes to the gateway with index.
func (c *Cluster) NewDialer(gatewayIndex int) *Dialer {
	return &Dialer{cluster: c, gatewayIndex: gatewayIndex}
}

// GetLastConnection returns the result of the last successful dial, or nil.
func (d *Dialer) GetLastConnection() *Connection {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.last
}

// Dial implements client.Dialer.
func (d *Dialer) Dial(ctx context.Context, _ string) (client.Conn, error) {
	if err := sleep.For(ctx, 2*DefaultDelay); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	gateway := d.cluster.getGateway(d.gatewayIndex % GatewayCount)
	d.gatewayIndex++
	d.mutex.Unlock()
	if gateway.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	c := &Connection{Dialer: d, gateway: gateway, filter: d.cluster.filter, received: make(chan []byte)}
	c.viewerContext, c.closeViewerEnd = context.WithCancel(gateway.ctx)
	c.toGateway.ctx, c.toViewer.ctx = gateway.ctx, c.viewerContext
	gateway.hub.Update(func() { c.webSocket.Attach(gateway.hub, &gateway.scratch, gatewayEnd{c}, false) })
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.last = c
	return c, nil
}

// Connection is the WebSocket of a viewer. It implements client.Conn.
type Connection struct {
	Dialer *Dialer

	gateway             *gateway
	filter              Filter
	webSocket           hub.WebSocket
	toGateway, toViewer delayQueue
	received            chan []byte
	// viewerContext ends when the viewer's end is closed, after which it sends nothing.
	viewerContext  context.Context
	closeViewerEnd context.CancelFunc
}

// LeaveHalfOpen closes only the viewer's end, as a change of its network does.
// The gateway still receives the frames in transit, and is never told.
func (c *Connection) LeaveHalfOpen() { c.closeViewerEnd() }

// Close implements client.Conn. The gateway receives the frames in transit, and then the close.
func (c *Connection) Close() error {
	if c.viewerContext.Err() == nil {
		c.closeViewerEnd()
		c.toGateway.addAction(DefaultDelay, func() {
			c.gateway.hub.Update(func() { c.webSocket.Disconnect(hub.CauseDisconnected) })
		})
	}
	return nil
}

// ReadFrame implements client.Conn.
func (c *Connection) ReadFrame() ([]byte, error) {
	select {
	case frame := <-c.received:
		return frame, nil
	case <-c.viewerContext.Done():
		return nil, io.EOF
	}
}

// WriteFrame implements client.Conn.
func (c *Connection) WriteFrame(data []byte) error {
	if c.viewerContext.Err() != nil {
		return net.ErrClosed
	}
	data = bytes.Clone(data)
	for _, delay := range c.filterFrame(Frame{Connection: c, IsFromViewer: true, Data: data}) {
		c.sendToGateway(delay, ws.NewBinaryFrame(data))
	}
	return nil
}

func (c *Connection) filterFrame(frame Frame) []time.Duration {
	if c.filter == nil {
		return []time.Duration{DefaultDelay}
	}
	return c.filter(frame)
}

func (c *Connection) sendToGateway(delay time.Duration, frame ws.Frame) {
	encoded := ws.MustCompileFrame(ws.MaskFrame(frame))
	c.toGateway.addAction(delay, func() {
		c.gateway.hub.Update(func() { c.webSocket.ReceiveBytes(encoded) })
	})
}

func (c *Connection) deliverToViewer(data []byte) {
	select {
	case c.received <- bytes.Clone(data):
	case <-c.viewerContext.Done():
	}
}

// gatewayEnd is the hub.Stream of a Connection.
type gatewayEnd struct{ *Connection }

// Send receives one WebSocket frame.
func (e gatewayEnd) Send(data []byte) bool {
	input := bytes.NewBuffer(bytes.Clone(data))
	header := testutil.Must(ws.ReadHeader(input))
	frame := ws.Frame{Header: header, Payload: input.Bytes()}
	switch {
	case e.gateway.ctx.Err() != nil:
	case frame.Header.OpCode == ws.OpPing:
		e.toViewer.addAction(DefaultDelay, func() { e.sendToGateway(DefaultDelay, ws.NewPongFrame(frame.Payload)) })
	case frame.Header.OpCode == ws.OpBinary:
		for _, delay := range e.filterFrame(Frame{Connection: e.Connection, Data: frame.Payload}) {
			e.toViewer.addAction(delay, func() { e.deliverToViewer(frame.Payload) })
		}
	}
	return true
}

func (e gatewayEnd) SendAndClose([]byte) { e.toViewer.addAction(DefaultDelay, e.closeViewerEnd) }

func (gatewayEnd) CountQueuedBytes() int { return 0 }

func (gatewayEnd) ReadInputAge() time.Duration { return 0 }

func (gatewayEnd) PrefetchWrite() {}

func (gatewayEnd) ReleaseLease() {}
