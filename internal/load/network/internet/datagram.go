package internet

import (
	"context"
	"slices"
)

// maxQueuedDatagrams limits the datagrams in transit, and those that wait for their reader.
const maxQueuedDatagrams = 32

// datagramQueue holds the datagrams of a stream, whose mutex guards it.
type datagramQueue struct {
	// sent holds the datagrams in transit, and the last has lastTag. A link never reorders
	// packets, so an arrival discards the earlier ones as lost.
	sent    [][]byte
	lastTag int64
	arrived chan []byte
}

// SendDatagram implements peer.DatagramConn.
func (c *conn) SendDatagram(datagram []byte) {
	s := c.output
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isWriteClosed {
		return
	}
	queue := &s.datagrams
	queue.sent = append(slices.Delete(queue.sent, 0, max(len(queue.sent)+1-maxQueuedDatagrams, 0)), datagram)
	queue.lastTag++
	s.shard.submitDatagram(s.flow, len(datagram), queue.lastTag)
}

// HandleDatagram implements packet.DatagramHandler.
func (s *stream) HandleDatagram(tag int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := &s.datagrams
	index := len(queue.sent) - 1 - int(queue.lastTag-tag)
	if index < 0 {
		return
	}
	select {
	case queue.arrived <- queue.sent[index]:
	default:
	}
	queue.sent = slices.Delete(queue.sent, 0, index+1)
}

// ReceiveDatagram implements peer.DatagramConn.
func (c *conn) ReceiveDatagram(ctx context.Context) ([]byte, error) {
	select {
	case datagram := <-c.input.datagrams.arrived:
		return datagram, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
