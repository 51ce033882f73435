package gateway

import (
	"errors"
	"net"
	"time"
)

const (
	// acceptRetryDelay is the pause after accept fails, for example for lack of files.
	acceptRetryDelay = 100 * time.Millisecond
	// maxPendingHandshakes limits the connections that wait for their handshake.
	maxPendingHandshakes = 1 << 15
	// maxHandshakeWait is the wait after which a client is likely to give up before
	// its login completes. Serving such connections would starve those behind them.
	maxHandshakeWait = 6 * time.Second
)

// pendingConn is an accepted connection whose handshake has not started.
type pendingConn struct {
	socket     *acceptedConn
	acceptedAt time.Time
}

// acceptConnections returns when the listener is closed.
func (s *Server) acceptConnections() {
	// In a burst, connections wait here rather than in the kernel's short backlog,
	// whose overflow costs a client seconds, or in goroutines, which cost 20 KB each.
	pending := make(chan pendingConn, min(s.listener.limit, maxPendingHandshakes))
	defer close(pending)
	go s.startHandshakes(pending)
	for {
		connection, err := s.listener.acceptWithinLimit()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		pending <- pendingConn{connection, time.Now()}
	}
}

// startHandshakes starts each handshake once those before it have released their permits.
func (s *Server) startHandshakes(pending <-chan pendingConn) {
	for next := range pending {
		if len(pending) > 0 {
			next.socket.acquirePermit()
			next.socket.releasePermit()
		}
		if time.Since(next.acceptedAt) > maxHandshakeWait {
			s.metrics.refusedConnections.Inc()
			next.socket.Close()
		} else {
			go s.serveConnection(next.socket)
		}
	}
}
