package network

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// SegmentCounter counts the TCP segments that its sockets send, as on a path with an
// MTU of 1,500 bytes. The zero value is ready, and it is safe for concurrent use.
type SegmentCounter struct {
	// pendingCount is the part of the count that TakeCount has not returned.
	pendingCount atomic.Int64

	mutex   sync.Mutex
	sockets map[*countedSocket]struct{}
}

type countedSocket struct {
	*net.TCPConn
	counter *SegmentCounter

	mutex sync.Mutex
	// addedCount is the part of the socket's segments that counter has received.
	addedCount int64
}

// Dial connects with dialer, which it modifies, and counts the segments of the connection.
func (c *SegmentCounter) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	limitSegmentSize(dialer)
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	socket := &countedSocket{TCPConn: connection.(*net.TCPConn), counter: c}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sockets == nil {
		c.sockets = map[*countedSocket]struct{}{}
	}
	c.sockets[socket] = struct{}{}
	return socket, nil
}

// TakeCount returns the number of segments since its last call. It is always 0 unless
// CanCountSegments is true.
func (c *SegmentCounter) TakeCount() int64 {
	c.mutex.Lock()
	sockets := slices.Collect(maps.Keys(c.sockets))
	c.mutex.Unlock()
	for _, socket := range sockets {
		socket.addSegments(false)
	}
	return c.pendingCount.Swap(0)
}

func (s *countedSocket) addSegments(isClosing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if count := countSentSegments(s.TCPConn, isClosing); count > s.addedCount {
		s.counter.pendingCount.Add(count - s.addedCount)
		s.addedCount = count
	}
}

func (s *countedSocket) Close() error {
	s.addSegments(true)
	s.counter.mutex.Lock()
	delete(s.counter.sockets, s)
	s.counter.mutex.Unlock()
	return s.TCPConn.Close()
}
