package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

const (
	// roundTrip is added to every exchange with a peer, a gateway or the origin.
	roundTrip             = 40 * time.Millisecond
	downlinkBitsPerSecond = 50_000_000
	// minSleep is the shortest wait for the downlink; a shorter one is carried over.
	minSleep = 5 * time.Millisecond
)

// downlink is the capacity that all of one viewer's downloads share.
type downlink struct {
	mutex  sync.Mutex
	freeAt time.Time
}

func computeDownlinkTime(size int) time.Duration {
	return time.Duration(size) * 8 * time.Second / downlinkBitsPerSecond
}

// reserve returns the time at which size bytes that began to arrive at start
// have passed the link.
func (l *downlink) reserve(start time.Time, size int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if start.After(l.freeAt) {
		l.freeAt = start
	}
	l.freeAt = l.freeAt.Add(computeDownlinkTime(size))
	return l.freeAt
}

// shapedSource is an origin behind a viewer's round trip and downlink.
type shapedSource struct {
	manifest.Source
	downlink *downlink
	// memory supplies the manifest's root, so that starting a viewer does not block.
	// The player waits for that round trip instead.
	memory manifest.Source
	// recordSent receives the size of each of the origin's responses.
	recordSent func(size int)
}

func (s shapedSource) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	if path == manifest.RootPath {
		return s.memory.ReadRange(ctx, path, offset, buffer)
	}
	if err := sleep.For(ctx, roundTrip); err != nil {
		return 0, err
	}
	start := time.Now()
	// A request that has reached the origin is answered in full, even if it is cancelled.
	size, err := s.Source.ReadRange(context.WithoutCancel(ctx), path, offset, buffer)
	s.recordSent(size)
	if err != nil {
		return size, err
	}
	return size, sleep.Until(ctx, s.downlink.reserve(start, size))
}

// shapedConn is a downloader's end of a pair.
type shapedConn struct {
	peer.Conn
	writer   *network.DelayedWriter
	downlink *downlink
}

// Read treats the bytes as having arrived during the link time of the last
// chunk, because the uploader writes a piece at the end of its transmission.
func (c shapedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	now := time.Now()
	if wait := c.downlink.reserve(now.Add(-computeDownlinkTime(manifest.ChunkSize)), size).Sub(now); wait > minSleep {
		time.Sleep(wait)
	}
	return size, err
}

func (c shapedConn) Write(data []byte) (int, error) { return c.writer.Write(data) }

func (c shapedConn) Close() error {
	_ = c.writer.Close() // Closing the connection next discards the pending writes, as a reset does.
	return c.Conn.Close()
}

// shapedTransport is one viewer's access to the generator's TLS transport. It
// prefixes each answer with the viewer's index, so that reachability is a fixed
// property of two viewers.
type shapedTransport struct {
	peer.Transport
	options     *Options
	viewerIndex int32
	downlink    *downlink
}

const viewerIndexSize = 4

func (t shapedTransport) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	offer, connect, err := t.Transport.Offer(ctx)
	return offer, func(answer []byte) (peer.Conn, error) {
		if len(answer) < viewerIndexSize {
			return nil, errors.New("answer has no viewer index")
		}
		if !t.options.CanConnect(t.viewerIndex, int32(binary.LittleEndian.Uint32(answer))) {
			<-ctx.Done() // Behind a NAT, the failure shows only as a timeout.
			return nil, ctx.Err()
		}
		// The TCP and TLS handshakes take one round trip each.
		if err := sleep.For(ctx, max(2*roundTrip, t.options.ConnectDelay)); err != nil {
			return nil, err
		}
		conn, err := connect(answer[viewerIndexSize:])
		if err != nil {
			return nil, err
		}
		return shapedConn{conn, network.NewDelayedWriter(conn, roundTrip), t.downlink}, nil
	}, err
}

func (t shapedTransport) Answer(ctx context.Context, offer []byte) ([]byte, func() (peer.Conn, error), error) {
	answer, accept, err := t.Transport.Answer(ctx, offer)
	return append(binary.LittleEndian.AppendUint32(nil, uint32(t.viewerIndex)), answer...), accept, err
}
