package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/sleep"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

const (
	// roundTrip is added to every exchange with a peer, a gateway or the origin.
	roundTrip             = 40 * time.Millisecond
	downlinkBitsPerSecond = 50_000_000
	// minSleep is the shortest wait for the downlink; a shorter one is carried over.
	minSleep = 5 * time.Millisecond
	// maxDelayedWrites limits the writes of one connection that are in transit.
	maxDelayedWrites = 32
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
}

func (s shapedSource) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	if path == manifest.RootPath {
		return s.memory.ReadRange(ctx, path, offset, buffer)
	}
	if err := sleep.For(ctx, roundTrip); err != nil {
		return 0, err
	}
	start := time.Now()
	size, err := s.Source.ReadRange(ctx, path, offset, buffer)
	if err != nil {
		return size, err
	}
	return size, sleep.Until(ctx, s.downlink.reserve(start, size))
}

// delayedWriter delivers each write one round trip later. Delaying only the
// direction of small messages lengthens every exchange by the same time as
// delaying both, and copies no chunk.
type delayedWriter struct {
	writes chan delayedWrite
	ctx    context.Context
	cancel context.CancelFunc
}

type delayedWrite struct {
	data  []byte
	dueAt time.Time
}

// newDelayedWriter returns a writer to output, which it closes if a write fails.
func newDelayedWriter(output io.WriteCloser) *delayedWriter {
	w := &delayedWriter{writes: make(chan delayedWrite, maxDelayedWrites)}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	go func() {
		defer w.cancel()
		for {
			select {
			case <-w.ctx.Done():
				return
			case write := <-w.writes:
				time.Sleep(time.Until(write.dueAt))
				if _, err := output.Write(write.data); err != nil {
					_ = output.Close()
					return
				}
			}
		}
	}()
	return w
}

func (w *delayedWriter) Write(data []byte) (int, error) {
	select {
	case w.writes <- delayedWrite{slices.Clone(data), time.Now().Add(roundTrip)}:
		return len(data), nil
	case <-w.ctx.Done():
		return 0, net.ErrClosed
	}
}

// shapedSocket is a connection to a gateway behind the round trip.
type shapedSocket struct {
	net.Conn
	writer *delayedWriter
}

func (s shapedSocket) Write(data []byte) (int, error) { return s.writer.Write(data) }

func (s shapedSocket) Close() error {
	s.writer.cancel()
	return s.Conn.Close()
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// shapeDial adds the round trip to dial, or to the default dialer if it is nil.
func shapeDial(dial dialFunc) dialFunc {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := sleep.For(ctx, roundTrip); err != nil {
			return nil, err
		}
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return shapedSocket{socket, newDelayedWriter(socket)}, nil
	}
}

// shapedConn is a downloader's end of a pair.
type shapedConn struct {
	peer.Conn
	writer   *delayedWriter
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
	c.writer.cancel()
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

func (t shapedTransport) canReach(other int32) bool {
	generator := rand.NewPCG(uint64(min(t.viewerIndex, other)), uint64(max(t.viewerIndex, other)))
	return rand.New(generator).Float64() >= t.options.UnreachableFraction
}

func (t shapedTransport) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	offer, connect, err := t.Transport.Offer(ctx)
	return offer, func(answer []byte) (peer.Conn, error) {
		if len(answer) < viewerIndexSize {
			return nil, errors.New("answer has no viewer index")
		}
		if !t.canReach(int32(binary.LittleEndian.Uint32(answer))) {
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
		return shapedConn{conn, newDelayedWriter(conn), t.downlink}, nil
	}, err
}

func (t shapedTransport) Answer(ctx context.Context, offer []byte) ([]byte, func() (peer.Conn, error), error) {
	answer, accept, err := t.Transport.Answer(ctx, offer)
	return append(binary.LittleEndian.AppendUint32(nil, uint32(t.viewerIndex)), answer...), accept, err
}
