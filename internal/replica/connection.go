package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/rpc/coalesce"
)

// A connection carries frames in one direction: a 4-byte little-endian length,
// then that many bytes. The first frame is a hello.
const (
	protocolVersion = 1
	frameHeaderSize = 4
	// maxFrameSize exceeds targetFrameSize plus the largest message.
	maxFrameSize    = 16 << 20
	targetFrameSize = 256 << 10
	maxHelloSize    = 64

	dialTimeout = 2 * time.Second
)

type hello struct {
	version   uint16
	clusterID uint64
	from, to  NodeID
	// snapshot is set if the connection carries one snapshot instead of messages.
	snapshot bool
}

func (h *hello) Transcode(c *codec.Codec) {
	if c.Uint16(&h.version); c.Err() == nil && h.version != protocolVersion {
		c.Fail(fmt.Errorf("replication protocol version %d, this build speaks version %d", h.version, protocolVersion))
	}
	c.Uint64(&h.clusterID)
	c.Uint16((*uint16)(&h.from))
	c.Uint16((*uint16)(&h.to))
	c.Bool(&h.snapshot)
}

// connection is a net.Conn on which each read and write has a timeout, and
// which closes when the node stops.
type connection struct {
	net.Conn
	timeout      time.Duration
	stopWatching func() bool
}

func (n *Node) wrapConn(conn net.Conn, timeout time.Duration) *connection {
	return &connection{Conn: conn, timeout: timeout, stopWatching: context.AfterFunc(n.lifetime, func() { closeNow(conn) })}
}

// closeNow closes conn without the delay of a TLS close alert to a silent peer.
func closeNow(conn net.Conn) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = wrapper.NetConn()
	}
	_ = conn.Close() // the protocol tolerates the loss of unsent data
}

func (c *connection) close() {
	c.stopWatching()
	closeNow(c.Conn)
}

func (c *connection) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c *connection) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	if err := coalesce.Write(c.Conn, data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// startFrame returns buffer, emptied, with room for the frame header.
func startFrame(buffer []byte) []byte { return append(buffer[:0], 0, 0, 0, 0) }

func writeFrame(output io.Writer, frame []byte) error {
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderSize))
	_, err := output.Write(frame)
	return err
}

// readFrame returns the body of the next frame, reusing buffer.
func readFrame(input io.Reader, buffer []byte, limit uint32) ([]byte, error) {
	header := startFrame(buffer)
	if _, err := io.ReadFull(input, header); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header)
	if size > limit {
		return nil, fmt.Errorf("%w: frame has %d bytes, maximum %d", codec.ErrLimit, size, limit)
	}
	body := slices.Grow(header[:0], int(size))[:size]
	_, err := io.ReadFull(input, body)
	return body, err
}

func readValue(input io.Reader, value codec.Value, limit uint32) error {
	body, err := readFrame(input, nil, limit)
	if err != nil {
		return err
	}
	return codec.Decode(body, value)
}

func (n *Node) dialPeer(peer NodeID, snapshot bool, timeout time.Duration) (*connection, error) {
	ctx, cancel := context.WithTimeout(n.lifetime, dialTimeout)
	defer cancel()
	dialed, err := n.config.Dial(ctx, peer)
	if err != nil {
		return nil, err
	}
	conn := n.wrapConn(dialed, timeout)
	handshake := hello{version: protocolVersion, clusterID: n.config.Layout.ClusterID, from: n.config.ID, to: peer, snapshot: snapshot}
	if err := writeFrame(conn, codec.Append(startFrame(nil), &handshake)); err != nil {
		conn.close()
		return nil, err
	}
	return conn, nil
}

// ServeConn serves one connection from a peer until it ends, and closes it. The
// caller must have authenticated the peer as a node of this cluster.
func (n *Node) ServeConn(accepted net.Conn) {
	conn := n.wrapConn(accepted, messageTimeout)
	defer conn.close()
	if !n.step(func() { n.goroutines.Add(1) }) {
		return
	}
	defer n.goroutines.Done()
	var handshake hello
	err := readValue(conn, &handshake, maxHelloSize)
	switch {
	case err != nil:
	case handshake.clusterID != n.config.Layout.ClusterID || handshake.to != n.config.ID || handshake.from == 0 || handshake.from == n.config.ID:
		err = fmt.Errorf("node %d of cluster %x dialed node %d, but this is node %d of cluster %x",
			handshake.from, handshake.clusterID, handshake.to, n.config.ID, n.config.Layout.ClusterID)
	case handshake.snapshot:
		err = n.receiveSnapshot(conn)
	default:
		err = n.receiveMessages(conn, handshake.from)
	}
	if err != nil && n.lifetime.Err() == nil {
		n.config.Logger.Info("replication connection ended", "peer", handshake.from, "error", err)
	}
}
