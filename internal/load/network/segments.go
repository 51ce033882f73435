package network

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

// Segments is a number of TCP segments in each direction.
type Segments struct{ SentCount, ReceivedCount int64 }

// SegmentCounter counts the TCP segments that its sockets send and receive, as on a path with an
// MTU of 1,500 bytes. The zero value is ready, and it is safe for concurrent use.
type SegmentCounter struct {
	// These are the part of the counts that TakeCounts has not returned.
	pendingSentCount, pendingReceivedCount atomic.Int64

	mutex   sync.Mutex
	sockets map[*socketCounter]struct{}
}

// socketCounter follows one socket from before its SYN, since a dial that fails sends segments too.
type socketCounter struct {
	socket syscall.RawConn
	total  *SegmentCounter

	mutex sync.Mutex
	// added is the part of the socket's segments that total has received.
	added Segments
}

type countedSocket struct {
	*net.TCPConn
	counter *socketCounter
}

// Dial connects with dialer, which it modifies, and counts the segments of the connection.
// Of a name with several IP addresses, it counts the last attempt.
func (c *SegmentCounter) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	limitSegmentSize(dialer)
	dialer.FallbackDelay = -1 // With parallel attempts, the last one need not be the one that connects.
	counter := &socketCounter{total: c}
	addControl(dialer, func(socket syscall.RawConn) error {
		counter.start(socket)
		return nil
	})
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		counter.stop(countFailedDial(err))
		return nil, err
	}
	return countedSocket{connection.(*net.TCPConn), counter}, nil
}

// addControl makes dialer call control for each socket, after its earlier ones.
func addControl(dialer *net.Dialer, control func(syscall.RawConn) error) {
	earlierControl := dialer.Control
	dialer.Control = func(network, address string, socket syscall.RawConn) error {
		if earlierControl != nil {
			if err := earlierControl(network, address, socket); err != nil {
				return err
			}
		}
		return control(socket)
	}
}

// TakeCounts returns the segments since its last call. They are always 0 unless
// CanCountSegments is true.
func (c *SegmentCounter) TakeCounts() Segments {
	c.mutex.Lock()
	counters := slices.Collect(maps.Keys(c.sockets))
	c.mutex.Unlock()
	for _, counter := range counters {
		counter.raiseCounts(countSegments(counter.getSocket(), false))
	}
	return Segments{c.pendingSentCount.Swap(0), c.pendingReceivedCount.Swap(0)}
}

func (s *socketCounter) start(socket syscall.RawConn) {
	s.mutex.Lock()
	s.socket = socket
	s.mutex.Unlock()
	s.total.mutex.Lock()
	defer s.total.mutex.Unlock()
	if s.total.sockets == nil {
		s.total.sockets = map[*socketCounter]struct{}{}
	}
	s.total.sockets[s] = struct{}{}
}

// getSocket returns nil before start.
func (s *socketCounter) getSocket() syscall.RawConn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.socket
}

// raiseCounts records that the socket has had at least the segments in current.
func (s *socketCounter) raiseCounts(current Segments) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.added
	s.added = Segments{max(previous.SentCount, current.SentCount), max(previous.ReceivedCount, current.ReceivedCount)}
	s.total.pendingSentCount.Add(s.added.SentCount - previous.SentCount)
	s.total.pendingReceivedCount.Add(s.added.ReceivedCount - previous.ReceivedCount)
}

func (s *socketCounter) stop(final Segments) {
	if s.getSocket() == nil {
		return // The dial ended before it had a socket.
	}
	s.raiseCounts(final)
	s.total.mutex.Lock()
	defer s.total.mutex.Unlock()
	delete(s.total.sockets, s)
}

func (s countedSocket) Close() error {
	s.counter.stop(countSegments(s.counter.getSocket(), true))
	return s.TCPConn.Close()
}
