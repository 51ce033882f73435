package gateway

import (
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// acceptRetryDelay is the pause after accept fails, for example for lack of files.
	acceptRetryDelay = 100 * time.Millisecond
	// maxHandshakeWait is the wait after which a client is likely to time out before
	// its login completes.
	maxHandshakeWait = 6 * time.Second
)

// pendingConn is an accepted connection whose handshake has not started.
type pendingConn struct {
	socket     *acceptedConn
	acceptedAt time.Time
}

// pendingStack holds the connections of a burst, rather than the kernel's short
// backlog, whose overflow costs a client seconds, or goroutines, which cost 20 KB each.
//
// The newest is served first. In a lasting overload, a queue would serve each client
// just as it times out, so that every handshake would be wasted.
type pendingStack struct {
	mutex sync.Mutex
	// connections is ordered by acceptedAt, and bounded by the listener's limit.
	connections []pendingConn
	// draining is true while a goroutine runs startHandshakes.
	draining bool
}

// push adds connection, and reports whether the caller must start draining p.
func (p *pendingStack) push(connection pendingConn) (mustDrain bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections = append(p.connections, connection)
	mustDrain, p.draining = !p.draining, true
	return mustDrain
}

// pop removes the oldest connection if it has expired, and otherwise the newest. A
// nil result ends the draining.
func (p *pendingStack) pop(now time.Time) (socket *acceptedConn, expired bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch lastIndex := len(p.connections) - 1; {
	case lastIndex < 0:
		p.connections, p.draining = nil, false
	case now.Sub(p.connections[0].acceptedAt) > maxHandshakeWait:
		socket, expired, p.connections = p.connections[0].socket, true, p.connections[1:]
	default:
		socket, p.connections = p.connections[lastIndex].socket, p.connections[:lastIndex]
	}
	return socket, expired
}

// acceptConnections returns when the listener is closed.
func (s *Server) acceptConnections() {
	pending := new(pendingStack)
	for {
		connection, err := s.listener.acceptWithinLimit()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
		} else if pending.push(pendingConn{connection, time.Now()}) {
			go s.startHandshakes(pending)
		}
	}
}

// startHandshakes drains pending. It starts each handshake once those before it have
// released their permits.
func (s *Server) startHandshakes(pending *pendingStack) {
	for {
		releaseLease := s.listener.acquireLease()
		socket, expired := pending.pop(time.Now())
		switch {
		case socket == nil:
			releaseLease()
			return
		case expired:
			releaseLease()
			s.metrics.refusedConnections.Inc()
			socket.Close()
		default:
			go s.serveConnection(socket, releaseLease)
			s.listener.acquirePermit()
			s.listener.releasePermit()
		}
	}
}
