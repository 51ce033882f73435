package conn

import (
	"net"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/locality"
	"github.com/novellastream/chunkpay/internal/gateway/tlsrecord"
	"github.com/novellastream/chunkpay/internal/rpc/router"
)

const (
	// goroutineFlushDelay is how long ledger requests wait for others to join their batch.
	goroutineFlushDelay = 5 * time.Millisecond
	// readBufferSize is small because every connection holds one.
	readBufferSize = 1 << 10
	// closeTimeout limits the last writes of a closed connection.
	closeTimeout = 2 * time.Second
)

// goroutineDriver is the portable I/O layer. Each connection has a goroutine
// that reads, and a second one for as long as it has data to write.
type goroutineDriver struct {
	hub        *hub.Hub
	scratch    hub.WebSocketScratch
	goroutines sync.WaitGroup
}

func (d *goroutineDriver) start(*router.Router, func() bool) {}

func (d *goroutineDriver) wrapListener(listener *net.TCPListener) (net.Listener, error) {
	return listener, nil
}

func (d *goroutineDriver) wrapBrokerSocket(socket net.Conn) net.Conn { return socket }

func (d *goroutineDriver) scheduleFlush() { d.hub.FlushOutput() }

func (d *goroutineDriver) attach(connection *tlsrecord.Conn, accepted upgrade) {
	c := &goroutineStream{hub: d.hub, connection: connection}
	d.hub.Update(func() {
		c.webSocket.Attach(d.hub, &d.scratch, c, findSocket(connection).isFromProxy)
		c.webSocket.SetLocality(locality.NewLookup(findSocket(connection).viewerAddress))
		accepted.startWebSocket(&c.webSocket)
		if !c.webSocket.IsClosed() {
			d.goroutines.Go(c.readInput)
		}
	})
}

func (d *goroutineDriver) stop() { d.goroutines.Wait() }

// goroutineStream is a stream over a blocking connection.
type goroutineStream struct {
	hub        *hub.Hub
	connection *tlsrecord.Conn
	webSocket  hub.WebSocket

	mutex sync.Mutex
	queue []byte
	// queuedBytes includes the data of the write in progress.
	queuedBytes int
	// writing is true while the writing goroutine runs, and stays true once it has closed the connection.
	writing bool
	closed  bool
}

func (c *goroutineStream) readInput() {
	buffer := make([]byte, readBufferSize)
	for open := true; open; {
		size, err := c.connection.Read(buffer)
		open = err == nil
		c.hub.Update(func() {
			if c.webSocket.ChargeInput(budget.ParseCost + findSocket(c.connection).takeUnchargedCost()) {
				c.webSocket.ReceiveBytes(buffer[:size])
			}
			if !open {
				c.webSocket.Disconnect(hub.CauseDisconnected)
			}
		})
	}
}

func (c *goroutineStream) Send(data []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed || c.queuedBytes+len(data) > hub.MaxQueuedBytes {
		return false
	}
	c.queue = append(c.queue, data...)
	c.queuedBytes += len(data)
	c.startWritingLocked()
	return true
}

func (c *goroutineStream) ReadInputAge() time.Duration { return 0 }

func (c *goroutineStream) CountQueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queuedBytes
}

func (c *goroutineStream) PrefetchWrite() {}

func (c *goroutineStream) ReleaseLease() { findSocket(c.connection).ReleaseLease() }

func (c *goroutineStream) SendAndClose(lastData []byte) {
	c.Send(lastData)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closed = true
	// The only error is that the connection is already closed.
	_ = c.connection.SetWriteDeadline(time.Now().Add(closeTimeout))
	c.startWritingLocked()
}

func (c *goroutineStream) startWritingLocked() {
	if !c.writing {
		c.writing = true
		go c.writeQueue()
	}
}

// writeQueue writes until the queue is empty, and then closes the connection if
// it is marked as closed.
func (c *goroutineStream) writeQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queue != nil {
		data := c.queue
		c.queue = nil
		c.mutex.Unlock()
		_, err := c.connection.Write(data)
		c.mutex.Lock()
		c.queuedBytes -= len(data)
		if err != nil {
			c.closed, c.queue = true, nil
		}
	}
	if c.writing = c.closed; c.closed {
		// The WebSocket close frame marks the end; a TLS alert could block.
		c.connection.Conn.Close()
	}
}
