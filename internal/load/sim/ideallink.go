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
	// roundTrip is added to every exchange with a gateway, and on an idealLink to those with a
	// peer or the origin.
	roundTrip = 40 * time.Millisecond
	// minSleep is the shortest wait for the downlink; a shorter one is carried over.
	minSleep = 5 * time.Millisecond
)

// downlink is the capacity that all of one viewer's downloads share.
type downlink struct {
	bitsPerSecond float64

	mutex  sync.Mutex
	freeAt time.Time
}

func (l *downlink) computeLinkTime(size int) time.Duration {
	return time.Duration(float64(size) * 8 * float64(time.Second) / l.bitsPerSecond)
}

// reserve returns the time at which size bytes that began to arrive at start
// have passed the link.
func (l *downlink) reserve(start time.Time, size int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if start.After(l.freeAt) {
		l.freeAt = start
	}
	l.freeAt = l.freeAt.Add(l.computeLinkTime(size))
	return l.freeAt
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
	if wait := c.downlink.reserve(now.Add(-c.downlink.computeLinkTime(manifest.ChunkSize)), size).Sub(now); wait > minSleep {
		time.Sleep(wait)
	}
	return size, err
}

func (c shapedConn) Write(data []byte) (int, error) { return c.writer.Write(data) }

func (c shapedConn) Close() error {
	_ = c.writer.Close() // Closing the connection next discards the pending writes, as a reset does.
	return c.Conn.Close()
}

// idealLink is the link of a workload without a network. It has no loss and no upload queue, and
// its pairs use the generator's TLS transport. It prefixes each answer with the viewer's index, so
// that reachability is a fixed property of two viewers.
type idealLink struct {
	peer.Transport
	pairs       network.Pairs
	viewerIndex int32
	downlink    downlink
}

const viewerIndexSize = 4

func (l *idealLink) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	offer, connect, err := l.Transport.Offer(ctx)
	return offer, func(answer []byte) (peer.Conn, error) {
		if len(answer) < viewerIndexSize {
			return nil, errors.New("answer has no viewer index")
		}
		if !l.pairs.CanConnect(l.viewerIndex, int32(binary.LittleEndian.Uint32(answer))) {
			<-ctx.Done() // Behind a NAT, the failure shows only as a timeout.
			return nil, ctx.Err()
		}
		// The TCP and TLS handshakes take one round trip each.
		if err := sleep.For(ctx, max(2*roundTrip, l.pairs.ConnectDelay)); err != nil {
			return nil, err
		}
		conn, err := connect(answer[viewerIndexSize:])
		if err != nil {
			return nil, err
		}
		return shapedConn{conn, network.NewDelayedWriter(conn, roundTrip), &l.downlink}, nil
	}, err
}

func (l *idealLink) Answer(ctx context.Context, offer []byte) ([]byte, func() (peer.Conn, error), error) {
	answer, accept, err := l.Transport.Answer(ctx, offer)
	return append(binary.LittleEndian.AppendUint32(nil, uint32(l.viewerIndex)), answer...), accept, err
}

func (*idealLink) WaitForRequest(ctx context.Context) error { return sleep.For(ctx, roundTrip) }

func (l *idealLink) WaitForResponse(ctx context.Context, start time.Time, size int) error {
	return sleep.Until(ctx, l.downlink.reserve(start, size))
}
