package pipeline

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/coalesce"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	readBufferSize = 64 << 10
	// fullOutputSize is the size at which replies do not wait for the rest of their round.
	fullOutputSize = 64 << 10
	// maxOutputSize limits the replies that wait for a slow router, in bytes.
	maxOutputSize = 64 << 20
	// writeTimeout ends a connection whose router does not read.
	writeTimeout = 10 * time.Second
	// finalWriteTimeout limits the write of the last replies of a connection.
	finalWriteTimeout = 200 * time.Millisecond
	// maxGatewaySilence is several heartbeats of a gateway.
	maxGatewaySilence = 2 * time.Second
	// maxViewerSilence is the time without a viewer's request after which a broker assumes an outage in front of the gateways.
	maxViewerSilence = 10 * time.Minute
)

// connection serves the batch protocol to one router.
type connection struct {
	pipeline *Pipeline
	stream   net.Conn
	// trusted is true for a broker, to which per-account limits do not apply.
	trusted bool
	// kind is constant after the hello.
	kind           connectionKind
	lastCredential *credential
	// writeSignal tells the writer that output is not empty.
	writeSignal chan struct{}
	// stop ends the connection.
	stop context.CancelFunc
	// dividesWindow and acceptsExtensions are constant after the hello.
	dividesWindow, acceptsExtensions bool
	// requestsTracker is constant after the hello. trackerSession is nil until the tracker is offered.
	requestsTracker bool
	trackerSession  atomic.Pointer[tracker.Session]
	// receivedAt is the time from the start of the process to the last packet, if requestsTracker.
	receivedAt atomic.Int64
	// withdrawnUntil is maxGatewaySilence after the last wire.PingWithdrawn, on the same scale.
	withdrawnUntil atomic.Int64

	mutex  sync.Mutex
	output []byte
	closed bool
}

// ServeBatches returns when the connection has ended.
func (p *Pipeline) ServeBatches(ctx context.Context, stream net.Conn, peer config.Identity) {
	c := &connection{pipeline: p, stream: stream, trusted: peer.Role == config.RoleBroker, writeSignal: make(chan struct{}, 1)}
	ctx, stop := context.WithCancel(ctx)
	c.stop = stop
	context.AfterFunc(ctx, func() {
		_ = stream.SetReadDeadline(time.Unix(1, 0))
		time.AfterFunc(finalWriteTimeout, func() { stream.Close() })
	})
	var writer sync.WaitGroup
	writer.Go(func() {
		defer stop()
		c.writePackets(ctx)
	})
	err := c.readPackets(bufio.NewReaderSize(stream, readBufferSize))
	if _, isNetworkError := errors.AsType[net.Error](err); !isNetworkError && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		p.Logger.Warn("batch connection refused", "peer", peer.String(), "error", err)
		c.send(wire.AppendPacket(nil, wire.PacketRefusal, []byte(err.Error())))
	}
	stop()
	writer.Wait()
}

// broadcast calls send for every router that has completed its hello.
func (p *Pipeline) broadcast(send func(*connection)) {
	p.connectionMutex.Lock()
	defer p.connectionMutex.Unlock()
	for c := range p.connections {
		send(c)
	}
}

var processStart = time.Now()

// isReachableByViewers reports whether a connection could carry a redemption. A gateway that uses
// the tracker sends a packet several times a second, so a silent one has hung or is cut off.
// Nothing tells a failed load balancer from a time without viewers, so neither counts for long.
func (p *Pipeline) isReachableByViewers(now time.Time) bool {
	return now.Sub(processStart)-time.Duration(p.viewerRequestAt.Load()) <= maxViewerSilence && p.HasGateway(now)
}

// HasGateway reports whether a gateway is connected, accepted and not silent, and has not withdrawn from its viewers.
func (p *Pipeline) HasGateway(now time.Time) bool {
	p.connectionMutex.Lock()
	defer p.connectionMutex.Unlock()
	for c := range p.connections {
		isSilent := c.requestsTracker && now.Sub(processStart)-time.Duration(c.receivedAt.Load()) > maxGatewaySilence
		isWithdrawn := now.Sub(processStart) < time.Duration(c.withdrawnUntil.Load())
		if c.kind == kindUndeclared || c.kind == kindGateway && !isSilent && !isWithdrawn && p.acceptsGateways.Load() {
			return true
		}
	}
	return false
}

// BroadcastMetadata sends the active settings to every router.
func (p *Pipeline) BroadcastMetadata() { p.broadcast((*connection).sendMetadata) }

// AcceptGateways lets gateways send requests from now on.
func (p *Pipeline) AcceptGateways() {
	if !p.acceptsGateways.Swap(true) {
		p.broadcast((*connection).sendLeadership)
	}
}

// SetServing records whether the broker leads shard, and tells the routers. Calls for one shard must not be concurrent.
func (p *Pipeline) SetServing(shard uint16, isServing, isHandover bool) {
	if p.shards[shard].isHandover.Store(isHandover); isServing {
		p.OfferTracker()
	}
	if p.shards[shard].SetServing(isServing) {
		p.broadcast((*connection).sendLeadership)
	}
}

func (c *connection) register() (unregister func()) {
	p := c.pipeline
	p.connectionMutex.Lock()
	defer p.connectionMutex.Unlock()
	p.connections[c] = struct{}{}
	c.sendMetadata()
	c.sendWindowDivisor()
	p.updateWindowDivisor()
	c.openTracker()
	return func() {
		p.connectionMutex.Lock()
		delete(p.connections, c)
		p.updateWindowDivisor()
		p.connectionMutex.Unlock()
		if session := c.trackerSession.Load(); session != nil {
			session.Close()
		}
	}
}

func (c *connection) readPackets(reader io.Reader) error {
	kind, payload, err := wire.ReadPacket(reader, nil, wire.MaxRequestsSize)
	if err == nil {
		err = wire.CheckBatchHello(kind, payload, c.pipeline.Cluster.ShardCount)
	}
	if err != nil {
		return err
	}
	c.dividesWindow = wire.HasHelloFlag(payload, wire.HelloDividesWindow)
	c.acceptsExtensions = wire.HasHelloFlag(payload, wire.HelloAcceptsExtensions)
	c.requestsTracker = wire.HasHelloFlag(payload, wire.HelloRequestsTracker)
	c.kind = classifyConnection(c.trusted, payload)
	defer c.register()()
	for {
		batch := newInboundBatch(c)
		if kind, batch.packet, err = wire.ReadPacket(reader, batch.packet, wire.MaxRequestsSize); err != nil {
			return err
		}
		session := c.trackerSession.Load()
		if session != nil {
			session.RecordPacket()
			c.receivedAt.Store(int64(time.Since(processStart)))
		}
		switch kind {
		case wire.PacketTracker, wire.PacketUrgentTracker:
			err := handleTrackerPacket(session, kind, batch.packet)
			if batch.release(); err != nil {
				return err
			}
		case wire.PacketPing:
			if bytes.HasPrefix(batch.packet, []byte(wire.PingWithdrawn)) {
				c.withdrawnUntil.Store(int64(time.Since(processStart) + maxGatewaySilence))
			}
			batch.release()
			c.sendLeadership()
		case wire.PacketRequests:
			if err := batch.parse(c.pipeline.Cluster.ShardCount); err != nil {
				return err
			}
			batch.credential = c.verifyCredential(batch)
			c.pipeline.enqueue(batch)
		default:
			batch.release() // A later release has added the kind.
		}
	}
}

func (c *connection) writePackets(ctx context.Context) {
	var packets []byte
	for last := false; !last; {
		select {
		case <-ctx.Done():
			last = true
		case <-c.writeSignal:
		}
		c.mutex.Lock()
		packets, c.output = c.output, packets[:0]
		last = last || c.closed
		if session := c.trackerSession.Load(); session != nil {
			packets = session.AppendOutput(packets)
		}
		c.mutex.Unlock()
		if len(packets) > 0 {
			_ = c.stream.SetWriteDeadline(time.Now().Add(writeTimeout))
			if err := coalesce.Write(c.stream, packets); err != nil {
				break
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closed, c.output = true, nil
}

// queue appends packets to the output, and wakes the writer only if that is large.
// It reports whether the output was empty; the caller must then call wakeWriter.
func (c *connection) queue(packets []byte) (wasEmpty bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	wasEmpty = len(c.output) == 0
	if c.queueLocked(packets); len(c.output) >= fullOutputSize {
		c.wakeWriter()
	}
	return wasEmpty
}

// queueLocked ends the connection if the output is full. The router then reports
// its batches as unknown.
func (c *connection) queueLocked(packets []byte) {
	c.closed = c.closed || len(c.output)+len(packets) > maxOutputSize
	if !c.closed {
		c.output = append(c.output, packets...)
	}
}

func (c *connection) wakeWriter() {
	select {
	case c.writeSignal <- struct{}{}:
	default:
	}
}

func (c *connection) send(packets []byte) {
	c.queue(packets)
	c.wakeWriter()
}

// sendLeadership reads the state under the mutex, so that the last packet that
// a router receives is the most recent.
func (c *connection) sendLeadership() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	serving := make([]byte, len(c.pipeline.shards))
	for id, s := range c.pipeline.shards {
		if s.IsServing() && (c.trusted || c.pipeline.acceptsGateways.Load()) {
			if serving[id] = wire.ClaimElected; s.isHandover.Load() {
				serving[id] = wire.ClaimHandedOver
			}
		}
	}
	c.queueLocked(wire.AppendPacket(nil, wire.PacketLeadership, serving))
	c.wakeWriter()
}

func (c *connection) sendMetadata() {
	if settings := c.pipeline.Settings.GetActive(); settings != nil {
		c.send(settings.MetadataPacket)
	}
}

// inboundBatch is one wire.PacketRequests.
type inboundBatch struct {
	connection *connection
	packet     []byte

	id    uint32
	shard uint16
	// requests is the part of packet with requestCount complete requests.
	requests     []byte
	requestCount int
	// periodicCount is the number of those for which wire.IsPeriodic holds.
	periodicCount int
	// isUrgent is true if wire.IsUrgent holds for one of them.
	isUrgent bool
	arrival  time.Time
	// credential is nil unless the batch has an admin token.
	credential *credential
}

var inboundBatchPool = sync.Pool{New: func() any { return new(inboundBatch) }}

func newInboundBatch(c *connection) *inboundBatch {
	batch := inboundBatchPool.Get().(*inboundBatch)
	batch.connection = c
	return batch
}

func (b *inboundBatch) release() {
	b.connection = nil
	inboundBatchPool.Put(b)
}

// parse checks the framing of packet. Routers build the framing themselves, so
// an error ends the connection; a malformed body only refuses its request.
func (b *inboundBatch) parse(shardCount uint16) (err error) {
	if b.id, b.shard, b.requests, err = wire.SplitRequests(b.packet); err != nil {
		return err
	}
	b.requestCount, b.periodicCount, b.isUrgent, b.arrival = 0, 0, false, time.Now()
	for rest := b.requests; len(rest) > 0; b.requestCount++ {
		_, message, following, failure := wire.SplitRequest(rest)
		if failure != nil {
			return fmt.Errorf("request %d of batch %d: %w", b.requestCount, b.id, failure)
		}
		rest = following
		b.isUrgent = b.isUrgent || wire.IsUrgent(message)
		if wire.IsPeriodic(message.Type()) {
			b.periodicCount++
		}
	}
	if b.shard >= shardCount || b.requestCount == 0 || b.requestCount > wire.MaxBatchRequests {
		return fmt.Errorf("batch %d has shard %d and %d requests, expected a shard below %d and 1 to %d requests",
			b.id, b.shard, b.requestCount, shardCount, wire.MaxBatchRequests)
	}
	return nil
}

// fail answers all requests of the batch with code.
func (b *inboundBatch) fail(code protocol.Code) {
	var buffer [wire.PacketHeaderSize + wire.RepliesHeaderSize]byte
	b.connection.send(wire.FinishPacket(wire.BeginReplies(buffer[:0], b.id, code), 0))
	b.connection.pipeline.metrics.failedRequests.WithLabelValues(code.String()).Add(float64(b.requestCount))
}
