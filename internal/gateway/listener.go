package gateway

import (
	"net"
	"sync/atomic"
)

// reservedFileCount is the part of the open-file limit that is kept for brokers,
// the admin address and key files.
const reservedFileCount = 256

// computeConnectionLimit returns the number of viewer connections that fit both
// configuredLimit and an open-file limit of fileLimit.
func computeConnectionLimit(configuredLimit, fileLimit int) int {
	return min(configuredLimit, fileLimit-min(reservedFileCount, fileLimit/2))
}

// limitListener resets connections beyond a limit before they cost a TLS
// handshake, so that their viewers try the next gateway at once.
type limitListener struct {
	*net.TCPListener
	metrics   *metrics
	limit     int64
	openCount atomic.Int64
}

func (l *limitListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		if l.openCount.Load() < l.limit {
			l.openCount.Add(1)
			return &countedConn{TCPConn: connection, listener: l}, nil
		}
		l.metrics.refusedConnections.Inc()
		// If this fails, the connection ends with a FIN instead of a reset.
		_ = connection.SetLinger(0)
		connection.Close()
	}
}

// countedConn counts against the limit of listener until it is closed.
type countedConn struct {
	*net.TCPConn
	listener *limitListener
	closed   atomic.Bool
}

func (c *countedConn) Close() error {
	err := c.TCPConn.Close()
	if !c.closed.Swap(true) {
		c.listener.openCount.Add(-1)
	}
	return err
}
