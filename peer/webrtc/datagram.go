package webrtc

import (
	"context"

	"github.com/novellastream/chunkpay/peer"
)

const (
	// The second channel of a connection is unordered and has no retransmissions. It carries
	// the datagrams of peer.DatagramConn.
	datagramChannelID    = 1
	datagramChannelLabel = "chunkpay-datagrams"
	// A datagram is dropped if it exceeds maxDatagramSize, or if maxQueuedDatagrams wait before it.
	maxDatagramSize    = 64
	maxQueuedDatagrams = 16
)

var _ peer.DatagramConn = (*connection)(nil)

// datagramQueue has the capacity maxQueuedDatagrams.
type datagramQueue chan []byte

func (q datagramQueue) addDatagram(datagram []byte) {
	select {
	case q <- datagram:
	default:
	}
}

// ReceiveDatagram implements peer.DatagramConn.
func (c *connection) ReceiveDatagram(ctx context.Context) ([]byte, error) {
	select {
	case datagram := <-c.datagrams.received:
		return datagram, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
