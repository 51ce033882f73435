package router

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/rpc/coalesce"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	dialTimeout    = 3 * time.Second
	minRedialDelay = 25 * time.Millisecond
	maxRedialDelay = 400 * time.Millisecond
	readBufferSize = 64 << 10
)

// link is the router's connection to one broker, across reconnections.
type link struct {
	router  *Router
	address string
	// cancel ends the link for good.
	cancel context.CancelFunc
	// writeSignal tells the writer that output is not empty.
	writeSignal chan struct{}
	// trackerRank is that of the last wire.PacketTrackerRank on the current connection, or 0.
	trackerRank atomic.Uint32

	// Router.mutex guards the remaining fields.

	// disconnect ends the current connection.
	disconnect context.CancelFunc
	// claims[shard] is 0 unless the broker has said that it serves the shard.
	// A later claim, by any broker, has a higher value.
	claims   []uint64
	inFlight map[uint32]*batch
	limit    inFlightLimit
	pings    pingHistory
	// inFlightBytes and heldShards are scratch space for sendHeldLocked.
	inFlightBytes [flightClassCount]int
	heldShards    []*shardState
	// lastAnsweredSentAt is the latest sentAt of any answered batch.
	lastAnsweredSentAt time.Time
	// isBacklogged is true if, at the last sweep, a batch had waited maxBacklogAge for limit.
	isBacklogged bool
	// output holds the packets that the writer has not taken yet.
	output []byte
	// silentSince is when the broker last sent a packet, or began to owe one.
	silentSince time.Time
	// suspected is true from a ping, sent at suspectedAt, until the next
	// wire.PacketLeadership.
	suspected   bool
	suspectedAt time.Time
	// superseded is true if, during the suspicion, another broker has claimed one of the shards.
	superseded bool
	// metadata is the last one on the current connection, or nil.
	metadata *wire.Metadata
	// tracker is nil unless the broker has offered one on the current connection.
	tracker *trackerChannel
	// windowDivisor is that of the last wire.PacketWindowDivisor, or 0.
	windowDivisor int
	// hasWritten is true if the writer has taken output since the last heartbeat.
	hasWritten bool
}

func (r *Router) startLink(address string) *link {
	ctx, cancel := context.WithCancel(r.lifetime)
	l := &link{
		router: r, address: address, cancel: cancel, writeSignal: make(chan struct{}, 1),
		claims: make([]uint64, r.options.ShardCount), inFlight: make(map[uint32]*batch), limit: inFlightLimit{maxBytes: idleLimitBytes},
	}
	r.goroutines.Go(func() { l.maintainConnection(ctx) })
	return l
}

// reportedFailureCount is the failure in a row that is logged, once for each outage.
const reportedFailureCount = 4

func (l *link) maintainConnection(ctx context.Context) {
	for ctx.Err() == nil {
		failureCount := 0
		// Each call covers one outage, and ends after a connection that has lasted.
		_, _ = retry.Do(ctx, retry.Policy{InitialDelay: minRedialDelay, MaxDelay: maxRedialDelay * 3 / 4, Timeout: retry.NoTimeout}, func() (struct{}, error) {
			start := time.Now()
			err := l.serveConnection(ctx)
			if time.Since(start) > dialTimeout+maxRedialDelay || ctx.Err() != nil {
				return struct{}{}, nil
			}
			if failureCount++; failureCount == reportedFailureCount {
				l.router.options.Logger.Warn("broker is unreachable", "address", l.address, "error", err)
			}
			return struct{}{}, fmt.Errorf("connection to %s ended: %w", l.address, err)
		})
	}
}

// serveConnection dials the broker and returns when the connection has ended.
func (l *link) serveConnection(ctx context.Context) error {
	r := l.router
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	connection, err := r.options.Dial(dialContext, l.address)
	cancelDial()
	if err != nil {
		return err
	}
	ctx, disconnect := context.WithCancel(ctx)
	// An expired deadline interrupts the reader and the writer at once, whereas
	// closing a TLS connection first tries to write to it.
	context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Unix(1, 0)) })

	r.mutex.Lock()
	l.disconnect, l.pings = disconnect, pingHistory{}
	flags := r.options.HelloFlags | wire.HelloAcceptsExtensions
	if r.options.Trackers != nil {
		flags |= wire.HelloRequestsTracker
	}
	l.output = wire.AppendPacket(l.output[:0], wire.PacketHello, append(wire.EncodeBatchHello(r.options.ShardCount), flags))
	l.suspectLocked(time.Now())
	r.mutex.Unlock()

	var writer sync.WaitGroup
	writer.Go(func() {
		defer disconnect()
		l.writePackets(ctx, connection)
	})
	err = l.readPackets(bufio.NewReaderSize(connection, readBufferSize))
	disconnect()
	writer.Wait()

	r.mutex.Lock()
	clear(l.claims)
	l.metadata = nil
	l.suspected, l.superseded = false, false
	unanswered := l.removeInFlightLocked(nil, func(*batch) bool { return true })
	r.mutex.Unlock()
	r.failBatches(unanswered, protocol.CodeUnknown)
	_ = connection.Close()
	return err
}

func (l *link) writePackets(ctx context.Context, connection net.Conn) {
	var packets []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.writeSignal:
		}
		l.router.mutex.Lock()
		packets, l.output = l.output, packets[:0]
		l.hasWritten = l.hasWritten || len(packets) > 0
		l.router.mutex.Unlock()
		if len(packets) == 0 {
			continue
		}
		if connection.SetWriteDeadline(time.Now().Add(silenceTimeout)) != nil || ctx.Err() != nil {
			return
		}
		if coalesce.Write(connection, packets) != nil {
			return
		}
	}
}

func (l *link) sendLocked(b *batch, class flightClass) {
	l.inFlightBytes[class] += b.requestBytes()
	b.class, b.flight = class, flightState{float64(l.inFlightBytes[flightOrdinary]), l.limit.maxBytes}
	b.sentAt, b.isHandedOver = time.Now(), false
	if len(l.inFlight) == 0 {
		l.silentSince = b.sentAt
	}
	l.inFlight[b.id] = b
	l.output = append(l.output, b.packet...)
	l.wakeWriter()
}

func (l *link) wakeWriter() {
	select {
	case l.writeSignal <- struct{}{}:
	default:
	}
}

// sendPingLocked sends a ping whose answer is timed.
func (l *link) sendPingLocked() {
	l.pings.recordPing(time.Now())
	l.output = wire.AppendPacket(l.output, wire.PacketPing, nil)
	l.wakeWriter()
}

// suspectLocked pings the broker and stops sending to it until it answers.
func (l *link) suspectLocked(now time.Time) {
	if !l.suspected {
		l.suspected, l.suspectedAt = true, now
		l.sendPingLocked()
		l.router.startSweepingLocked()
	}
}

// removeInFlightLocked moves the batches that match to removed.
func (l *link) removeInFlightLocked(removed []*batch, matches func(*batch) bool) []*batch {
	for id, b := range l.inFlight {
		if matches(b) {
			delete(l.inFlight, id)
			l.router.queuedBytes -= b.requestBytes()
			removed = append(removed, b)
		}
	}
	return removed
}

func (l *link) readPackets(reader io.Reader) error {
	var buffer []byte
	var tracker *trackerChannel
	l.trackerRank.Store(0)
	defer func() {
		if tracker != nil {
			tracker.close()
		}
	}()
	for {
		kind, payload, err := wire.ReadPacket(reader, buffer, wire.MaxRepliesSize)
		if err != nil {
			return err
		}
		if buffer = payload; tracker != nil {
			tracker.recordPacket()
		}
		switch kind {
		case wire.PacketTrackerReady, wire.PacketTracker:
			tracker, err = l.handleTrackerPacket(tracker, kind, payload)
		case wire.PacketTrackerRank:
			err = l.handleTrackerRank(tracker, payload)
		case wire.PacketDelayReport:
			err = l.handleDelayReport(payload)
		case wire.PacketReplies:
			err = l.handleReplies(payload)
		case wire.PacketLeadership:
			err = l.handleLeadership(payload)
		case wire.PacketWindowDivisor:
			err = l.handleWindowDivisor(payload)
		case wire.PacketMetadata:
			err = l.handleMetadata(payload)
		case wire.PacketRefusal:
			err = fmt.Errorf("broker refused the connection: %q", payload)
		default:
			// A later release has added the kind.
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) handleLeadership(payload []byte) error {
	r, shardCount := l.router, len(l.claims)
	if len(payload) < shardCount {
		return fmt.Errorf("broker reports its leadership in %d bytes, expected 1 for each of %d shards", len(payload), shardCount)
	}
	if now := time.Now(); l.updateClaims(payload, now) {
		r.sweep(now)
	}
	return nil
}

// updateClaims reports whether a new claim has superseded another broker.
func (l *link) updateClaims(serving []byte, now time.Time) (hasSuperseded bool) {
	r := l.router
	r.mutex.Lock()
	defer r.mutex.Unlock()
	l.pings.recordPong(r.findPollDelayLocked(now), now)
	wasSuspected, hasLostClaim := l.suspected, false
	l.suspected, l.superseded, l.silentSince = false, false, now
	for shard := range r.options.ShardCount {
		isNewClaim := serving[shard] != 0 && l.claims[shard] == 0
		if serving[shard] == 0 {
			l.claims[shard], hasLostClaim = 0, hasLostClaim || l.claims[shard] != 0
		}
		if isNewClaim {
			r.lastClaim++
			l.claims[shard] = r.lastClaim
			for _, other := range r.links {
				if serving[shard] == wire.ClaimHandedOver {
					for _, b := range other.inFlight {
						b.isHandedOver = b.isHandedOver || b.shard == shard
					}
				} else if other != l && other.claims[shard] != 0 {
					other.suspectLocked(now)
					other.superseded, hasSuperseded = true, true
				}
			}
			l.sendAllLocked(&r.shards[shard], flightExempt)
		}
	}
	for _, leader := range r.links {
		// An unchanged claim sends nothing, or a broker that redirects batches
		// while it hands a shard over would receive them again without delay.
		if leader == l && wasSuspected || leader != l && hasLostClaim {
			leader.sendHeldLocked()
		}
	}
	return hasSuperseded
}

func (l *link) handleReplies(payload []byte) error {
	r := l.router
	batchID, code, replies, err := wire.SplitReplies(payload)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	l.silentSince = time.Now()
	b := l.inFlight[batchID]
	delete(l.inFlight, batchID)
	if b != nil && code == protocol.CodeNotLeader {
		r.shards[b.shard].held = append(r.shards[b.shard].held, b)
		if leader := r.findLeaderLocked(b.shard); leader != nil && leader != l {
			leader.sendHeldLocked()
		}
		b = nil
	}
	if b != nil {
		l.recordReplyLocked(b, l.silentSince)
		r.queuedBytes -= b.requestBytes()
		// Under load, held requests wait for a window, since each other write would cause a round.
		if l.limit.isReached && r.pacer.IsLight(l.silentSince) {
			l.sendHeldLocked()
		}
	}
	r.mutex.Unlock()

	switch {
	case b == nil: // Redirected, or already answered as unknown.
	case code != protocol.CodeOK:
		r.failBatches([]*batch{b}, code)
	default:
		if err = r.deliverReplies(b, replies); err != nil {
			r.failBatches([]*batch{b}, protocol.CodeUnknown)
		}
	}
	return err
}
