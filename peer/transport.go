package peer

import (
	"context"
	"io"

	"github.com/novellastream/chunkpay/protocol"
)

// TransportKind identifies a Transport. Each kind is one bit of the set that a
// peer announces to the tracker.
type TransportKind uint8

// The transport kinds. The bits up to 8 belong to earlier formats, so the
// tracker never matches viewers that could not pair.
const (
	TransportTLS    TransportKind = 32
	TransportWebRTC TransportKind = 16
)

// Conn is an ordered, reliable, encrypted byte stream to another peer. One
// goroutine reads and one writes. Write blocks while the transport's send buffer
// is full, and Close, which may be called repeatedly, unblocks both without
// waiting for the remote peer.
type Conn = io.ReadWriteCloser

// DatagramConn is a Conn that also carries small datagrams, which may be lost or reordered. They
// wait neither for the stream's unsent bytes nor for its retransmissions, so their delay is that of the path.
type DatagramConn interface {
	Conn
	// SendDatagram takes ownership of datagram. It never blocks, and is safe for concurrent use.
	SendDatagram(datagram []byte)
	// ReceiveDatagram waits for the next datagram. It fails only when ctx ends.
	ReceiveDatagram(ctx context.Context) ([]byte, error)
}

// Transport establishes connections from one offer and one answer, which a
// gateway or a neighbour relays between authenticated accounts. A Transport must ensure that
// the remote end of a Conn is the author of the payload.
//
// The ctx of each method bounds the whole attempt. When it ends, the Transport
// releases an attempt that has not returned a Conn; a returned Conn is not
// affected. Implementations are safe for concurrent use.
type Transport interface {
	Kind() TransportKind
	// Offer starts an attempt on the downloader's side. The caller passes the
	// uploader's answer to connect, at most once.
	Offer(ctx context.Context) (offer []byte, connect func(answer []byte) (Conn, error), err error)
	// Answer starts an attempt on the uploader's side. The caller sends answer
	// and then calls accept, at most once.
	Answer(ctx context.Context, offer []byte) (answer []byte, accept func() (Conn, error), err error)
}

// ReachabilityReporter is a Transport that learns which viewers can reach this one. The Peer
// announces the result, and is then matched only with viewers to which it can connect.
type ReachabilityReporter interface {
	Transport
	// Reachability returns the latest result, or the zero value while there is none. The Peer
	// polls it with its mutex held, so it must not block. It may start a discovery in the background.
	Reachability() protocol.Reachability
}
