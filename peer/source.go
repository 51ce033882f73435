package peer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/peerwire"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	maxPipelineDepth = peerwire.MaxOutstandingRequests
	// initialDelay is the delay assumed of a source that has delivered nothing.
	initialDelay = 300 * time.Millisecond
	// maxDelay caps the estimate, so that a source remains eligible for the far
	// end of the window.
	maxDelay = 4 * time.Second
	// slowDelay is the delay above which a deep pipeline only adds queueing.
	slowDelay = 400 * time.Millisecond
	// maxBusyBackoff limits the pause in requests after Busy.
	maxBusyBackoff = time.Second
	// responseTimeout is how long past its deadline a request may stay unanswered.
	responseTimeout = 3 * time.Second
)

// source is a pair in which this Peer downloads and pays.
type source struct {
	pair
	remote client.PeerID
	// answer has capacity 1.
	answer chan []byte

	// payer is nil until the offer is sent.
	payer *client.Payer
	// price is that of the latest chain.
	price uint32
	// have.Bitmap is nil until the first Have.
	have          peerwire.Have
	interestStart uint32
	// notHeldIndex is the Index of the last NotHeld.
	notHeldIndex uint32
	requests     []request
	// delay estimates the time from a request to its last piece. It decays while
	// the source is idle, so that one slow period does not exclude a source for good.
	delay        time.Duration
	backoffUntil time.Time
	// deliveredAt is the time of the last verified chunk, and usefulAt the last
	// time at which the source held a chunk that this Peer lacked.
	deliveredAt, usefulAt time.Time
	hasDelivered          bool
	// stoppedBySeek is true if a seek or a change of track ended the pair. Its
	// account may then get an offer at once, since it may hold the new position too.
	stoppedBySeek bool
	// recentBytes is an exponentially decaying sum of verified bytes.
	recentBytes float64
	// finished is set by the uploader's Goodbye.
	finished bool
}

type request struct {
	chunk            *manifest.Chunk
	sentAt, deadline time.Time
}

func (s *source) encodeIndex(id manifest.ChunkID) uint32 { return peerwire.EncodeIndex(s.track, id) }

// findRequest returns the position in requests of the chunk that a message names by index, or -1.
func (s *source) findRequest(index uint32) int {
	return slices.IndexFunc(s.requests, func(r request) bool { return s.encodeIndex(r.chunk.ID) == index })
}

func (s *source) estimateDelay() time.Duration {
	return s.delay + s.delay*time.Duration(len(s.requests))/2
}

func (s *source) canRequestLocked(size int, now time.Time) bool {
	depth := s.peer.policy.PipelineDepth
	if s.delay > slowDelay {
		depth = min(depth, 2)
	}
	if s.state != pairActive || len(s.requests) >= depth || now.Before(s.backoffUntil) {
		return false
	}
	for _, outstanding := range s.requests {
		size += outstanding.chunk.Size
	}
	return s.payer.FundedBytes() >= int64(size)
}

func (s *source) requestLocked(chunk *manifest.Chunk, timeout time.Duration, now time.Time) {
	s.requests = append(s.requests, request{chunk: chunk, sentAt: now, deadline: now.Add(timeout)})
	message := peerwire.Request{Index: s.encodeIndex(chunk.ID), TimeoutMillis: encodeMillis(timeout)}
	if p := s.peer; len(p.sinks) > 0 && p.isBufferLowLocked(now) {
		message.RelayMbps = uint8(min(p.settings.UploadBitsPerSecond/1e6, math.MaxUint8))
	}
	s.sendLocked(&message)
}

func encodeMillis(duration time.Duration) uint16 {
	return uint16(min(max(duration.Milliseconds(), 0), math.MaxUint16))
}

func decodeMillis(millis uint16) time.Duration { return time.Duration(millis) * time.Millisecond }

// stopLocked ends the pair in order.
func (s *source) stopLocked(now time.Time) {
	if s.beginDrainLocked(now) {
		s.sendLocked(&peerwire.Goodbye{})
	}
}

func (s *source) subscribeLocked() {
	window := &s.peer.window
	s.interestStart = window.cursor.Index
	s.sendLocked(&peerwire.Interest{Start: s.interestStart, Count: uint16(window.length + interestStep)})
}

func (s *source) sendCommitmentsLocked() {
	for _, commitment := range s.payer.TakeCommitments() {
		s.price = commitment.Terms.Price
		s.sendLocked(&peerwire.Commitment{Commitment: *commitment})
	}
}

// handlePayerEvent runs when a chain has been opened or refused.
func (s *source) handlePayerEvent() {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if s.state == pairActive {
		s.sendCommitmentsLocked()
		p.scheduleLocked(now)
	}
	if refusal, refused := errors.AsType[*client.Error](s.payer.Err()); refused && !refusal.Reason.Retryable() {
		p.discovery.unfundedUntil = now.Add(unfundedBackoff)
	}
}

func (s *source) handleSignalLocked(signal client.Signal) {
	if signal.Kind != client.SignalAnswer {
		s.cancel(fmt.Errorf("%w: %q", errDeclined, signal.Payload[:min(len(signal.Payload), maxDeclineLength)]))
		return
	}
	select {
	case s.answer <- slices.Clone(signal.Payload):
	default:
	}
}

// startSourceLocked offers a pair to candidate.
func (p *Peer) startSourceLocked(candidate client.Candidate, transport Transport, now time.Time) {
	s := &source{
		pair:   p.newPair(candidate.Handle.Account, p.window.cursor.Track, now),
		remote: candidate.Peer, answer: make(chan []byte, 1), delay: initialDelay,
	}
	p.sources = append(p.sources, s)
	p.pairGoroutines.Go(func() {
		conn, err := s.connect(candidate, transport)
		if err == nil {
			err = s.runConnection(conn, s.activateLocked, s.readMessages, s.writeMessages)
		}
		s.finish("downloader", err)
		s.release(err)
	})
}

func (s *source) connect(candidate client.Candidate, transport Transport) (Conn, error) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	payload, connect, err := transport.Offer(ctx)
	if err == nil {
		err = s.sendOffer(candidate, transport.Kind(), payload)
	}
	if err != nil {
		return nil, err
	}
	select {
	case answer := <-s.answer:
		return connect(answer)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (s *source) sendOffer(candidate client.Candidate, kind TransportKind, payload []byte) error {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	offer := peerwire.Offer{TitleID: p.title.ID(), Track: s.track, Transport: uint8(kind), Payload: payload}
	if p.title.Tracks()[s.track].Premium {
		offer.Entitlement = p.entitlement
	}
	payer, err := p.client.Offer(candidate, codec.Append(nil, &offer), 0, s.handlePayerEvent)
	if err == nil {
		s.payer = payer
		p.statistics.OfferCount++
	}
	return err
}

func (s *source) activateLocked(now time.Time) {
	s.deliveredAt, s.usefulAt = now, now
	s.peer.statistics.PairCount++
	s.subscribeLocked()
}

// release removes the ended pair from the Peer and settles its chains.
func (s *source) release(cause error) {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	orderly := errors.Is(cause, errStopped) || errors.Is(cause, errDeclined)
	s.state = pairDraining
	p.sources = slices.DeleteFunc(p.sources, func(other *source) bool { return other == s })
	if s.payer != nil && (!orderly || !s.stoppedBySeek) && !errors.Is(cause, errSuspended) {
		p.exclusions.recordPairEnd(s.account, orderly, s.hasDelivered, now)
	}
	switch {
	case s.payer == nil:
	case orderly:
		s.payer.Close()
	default:
		s.payer.Abandon()
	}
	p.searchLocked(now)
	p.scheduleLocked(now)
}

func (s *source) writeMessages(conn Conn) error {
	var messages []byte
	for {
		select {
		case <-s.ctx.Done():
			return nil
		case <-s.wakeWriter:
		}
		s.peer.mutex.Lock()
		messages = s.takeOutboxLocked(messages)
		finished := s.finished
		s.peer.mutex.Unlock()
		if len(messages) > 0 {
			if _, err := conn.Write(messages); err != nil {
				return err
			}
		}
		if finished {
			return nil
		}
	}
}

// maintainSourcesLocked applies the timeouts of each source, and drops those
// that contribute nothing.
func (p *Peer) maintainSourcesLocked(now time.Time) {
	allowed := p.canDownloadLocked()
	bufferLow := p.trackBufferLocked(now)
	for _, s := range p.sources {
		s.checkTimeoutLocked(now)
		if !allowed || p.exclusions.isBanned(s.account, now) {
			s.stopLocked(now)
		}
		if s.state == pairActive {
			s.maintainLocked(bufferLow, now)
		}
	}
}

func (s *source) maintainLocked(bufferLow bool, now time.Time) {
	p := s.peer
	s.recentBytes *= recentDecay
	if len(s.requests) == 0 {
		s.delay -= s.delay / 20
	}
	for _, outstanding := range s.requests {
		if now.Sub(outstanding.deadline) > responseTimeout {
			s.cancel(fmt.Errorf("request for chunk %d is unanswered after %v", outstanding.chunk.ID.Index, now.Sub(outstanding.sentAt)))
		}
	}
	if !bufferLow || s.holdsMissingChunkLocked() {
		s.usefulAt = now
	}
	if now.Sub(s.deliveredAt) > p.policy.IdleTimeout || now.Sub(s.usefulAt) > p.policy.IdleTimeout/4 {
		s.stopLocked(now)
	} else if p.window.cursor.Index-s.interestStart >= interestStep {
		s.subscribeLocked()
	}
}

func (s *source) holdsMissingChunkLocked() bool {
	p := s.peer
	for id := p.window.cursor; p.window.contains(id); id.Index++ {
		if s.have.Contains(id.Index) && !p.cache.contains(id) {
			return true
		}
	}
	return false
}
