package peer

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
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
	// scarceIdleFactor multiplies Policy.IdleTimeout for a Peer with few sources.
	scarceIdleFactor = 8
	// upcomingTimeout exceeds the lead with which a tracker names a range.
	upcomingTimeout = client.ExchangeInterval + 15*time.Second
	// maxBusyBackoff limits the pause in requests after Busy.
	maxBusyBackoff = time.Second
	// responseTimeout is how long past its deadline a request may stay unanswered, and
	// how long after the last piece. Policy.IdleTimeout bounds a chunk that keeps arriving.
	responseTimeout = 3 * time.Second
)

// source is a pair in which this Peer downloads and pays.
type source struct {
	pair
	offerState
	// plan has the Payer, once the pair is funded with its offer or has connected.
	plan *pairing.Pair
	// nonce is that of the uploader's last Handle.
	nonce payword.Nonce
	// price is the highest of the pair's chains, since tokens are paid from the oldest.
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
	// staysEligible is true if the end of the pair says nothing of the uploader, as after a
	// seek. Its account may then get an offer at once.
	staysEligible bool
	// recentBytes is an exponentially decaying sum of verified bytes.
	recentBytes float64
	// introducer is the nearest uploader in the line of introductions to this one that was proven
	// or came from the tracker. It is zero for the tracker's candidates.
	introducer payword.AccountID
	// refusedCount is the number of requests that were answered with NotHeld or Busy.
	refusedCount int
	refusalRun   refusalRun
	// isSwitching is true from a change of the Peer's track until it is known whether the uploader suits the new one.
	isSwitching bool
	// awaitsNextTitle marks a mismatched source of a Peer that has all of its title.
	awaitsNextTitle bool
	// kept is nil unless the source is draining for a HandOver.
	kept *keptSource
	// isStalled is true once endIfStalledLocked has ended the pair.
	isStalled bool
	// isReceiving is true from the first piece of a chunk until its payment.
	isReceiving bool
	// While isReceiving, receivedSize bytes of the chunk have arrived, the first at receivingSince.
	receivedSize   int
	receivingSince time.Time
	// finished is set by the uploader's Goodbye.
	finished bool
	// isSettled is set by the uploader's Settled, which confirms every commitment and token.
	isSettled bool
}

type request struct {
	chunk            *manifest.Chunk
	sentAt, deadline time.Time
}

func (s *source) encodeIndex(id manifest.ChunkID) uint32 { return peerwire.EncodeIndex(id) }

// findRequest returns the position in requests of the chunk that a message names by index, or -1.
func (s *source) findRequest(index uint32) int {
	return slices.IndexFunc(s.requests, func(r request) bool { return s.encodeIndex(r.chunk.ID) == index })
}

func (s *source) estimateDelay() time.Duration {
	return s.delay + s.delay*time.Duration(len(s.requests))/2
}

func (s *source) canRequestLocked(size int, now time.Time) bool {
	// An uploader that has answered nothing can hold back only one chunk.
	depth := min(s.peer.policy.PipelineDepth, 1+s.tradedCount+s.refusedCount)
	if s.delay > slowDelay {
		depth = min(depth, 2)
	}
	return len(s.requests) < depth && s.canAddRequestLocked(size, now)
}

// canAddRequestLocked is canRequestLocked up to the protocol's limit on outstanding requests.
func (s *source) canAddRequestLocked(size int, now time.Time) bool {
	if s.state != pairActive || len(s.requests) >= maxPipelineDepth || now.Before(s.backoffUntil) {
		return false
	}
	for _, outstanding := range s.requests {
		size += outstanding.chunk.Size
	}
	return s.plan.Payer.FundedBytes() >= int64(size)
}

func (s *source) requestLocked(chunk *manifest.Chunk, timeout time.Duration, now time.Time) {
	s.requests = append(s.requests, request{chunk: chunk, sentAt: now, deadline: now.Add(timeout)})
	message := peerwire.Request{Index: s.encodeIndex(chunk.ID), TimeoutMillis: encodeMillis(timeout)}
	if p := s.peer; len(p.uploader.sinks) > 0 && p.downloader.isBufferLowLocked(now) {
		message.RelayMbps = uint8(min(p.uploader.getUploadRateLocked()/1e6, math.MaxUint8))
	}
	s.sendLocked(&message)
}

func encodeMillis(duration time.Duration) uint16 {
	return uint16(min(max(duration.Milliseconds(), 0), math.MaxUint16))
}

func decodeMillis(millis uint16) time.Duration { return time.Duration(millis) * time.Millisecond }

// stopLocked ends the pair in order.
func (s *source) stopLocked(now time.Time) {
	s.peer.downloader.planner.Remove(s.plan, now)
	if s.beginDrainLocked(now) {
		s.sendLocked(&peerwire.Goodbye{})
	}
}

func (s *source) subscribeLocked() {
	window := &s.peer.window
	s.interestStart = window.cursor.Index
	s.sendLocked(&peerwire.Interest{Track: s.track, Start: s.interestStart, Count: uint16(window.length + interestStep)})
}

func (s *source) sendCommitmentsLocked(now time.Time) {
	if s.state == pairDraining || s.ctx.Err() != nil {
		return
	}
	for _, commitment := range s.peer.downloader.planner.HandleFunding(s.plan, now) {
		s.price = max(s.price, commitment.Terms.Price)
		s.sendLocked(&peerwire.Commitment{Commitment: *commitment})
	}
}

// handlePayerEvent runs when a chain has been opened or refused.
func (s *source) handlePayerEvent() {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	s.sendCommitmentsLocked(now)
	p.downloader.updatePairsLocked(now)
	p.scheduler.scheduleLocked(now)
}

// startSourceLocked offers the pair that the planner has chosen.
func (p *Peer) startSourceLocked(plan *pairing.Pair, now time.Time) {
	s := &source{
		pair:       p.newPair(plan.Handle.Account, p.window.cursor.Track, now),
		offerState: offerState{answer: make(chan []byte, 1)}, plan: plan, delay: initialDelay, introducer: findIntroducer(plan),
	}
	transport := p.findTransport(plan.Transports)
	connect := func() (Conn, error) { return s.connect(transport) }
	if kept, isKept := plan.Link.(*keptSource); isKept {
		s.isResuming, connect = true, func() (Conn, error) { return s.resume(kept) }
	}
	plan.Link, p.downloader.sources = s, append(p.downloader.sources, s)
	p.pairGoroutines.Go(func() {
		conn, err := connect()
		if err == nil {
			err = s.runConnection(conn, s.greetLocked, s.readMessages, s.writeMessages)
		}
		s.finish("downloader", err)
		s.release(err)
	})
}

// greetLocked follows the transport's connection. An introduced uploader has yet to name its
// handle, so that pair is complete only with its first Status.
func (s *source) greetLocked(now time.Time) {
	s.sendStatusLocked(now)
	if !s.plan.IsRelayed() {
		s.markConnectedLocked(s.plan.Handle, s.plan.Peer, now)
	}
}

func (s *source) markConnectedLocked(handle payword.Handle, address client.PeerID, now time.Time) {
	s.state, s.stateSince, s.usefulAt = pairStandby, now, now
	s.peer.downloader.planner.MarkConnected(s.plan, handle, address)
	s.sendCommitmentsLocked(now)
	s.peer.downloader.updatePairsLocked(now)
}

// activateLocked asks for an upload slot.
func (s *source) activateLocked(now time.Time) {
	s.state, s.stateSince, s.deliveredAt, s.usefulAt = pairActive, now, now, now
	s.peer.downloader.progressAt = now
	if s.peer.statistics.PairCount++; s.plan.IsRelayed() {
		s.peer.statistics.RelayedPairCount++
	}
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
	p.downloader.sources = slices.DeleteFunc(p.downloader.sources, func(other *source) bool { return other == s })
	p.downloader.planner.Remove(s.plan, now)
	if s.hasReachedUploader && (!orderly || !s.staysEligible) && !isOwnFault(cause) {
		s.recordExclusionLocked(cause, orderly, now)
	}
	s.handleOutcomeLocked(cause, now)
	switch {
	case s.kept != nil && s.kept.finishDrainLocked(s, cause), s.plan.Payer == nil:
	case s.isSettled || orderly && !s.finished:
		s.plan.Payer.Close()
	default:
		s.plan.Payer.Abandon()
	}
	p.downloader.updatePairsLocked(now)
	p.scheduler.scheduleLocked(now)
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
		finished, kept := s.finished, s.kept
		s.peer.mutex.Unlock()
		if err := writeQueued(conn, messages); err != nil {
			return err
		}
		if finished && kept != nil {
			close(kept.settledSent)
		}
		if finished {
			return nil
		}
	}
}

func (s *source) maintainLocked(bufferLow bool, now time.Time) {
	p := s.peer
	s.recentBytes *= recentDecay
	if len(s.requests) == 0 {
		s.delay -= s.delay / 20
	}
	s.recordContentionLocked()
	if s.checkRequestsLocked(now); s.ctx.Err() != nil || s.endIfStalledLocked(bufferLow, now) {
		return
	}
	if s.updateMatchLocked(now); s.state != pairActive {
		return
	}
	if s.isRangeUpcomingLocked(now) {
		s.usefulAt, s.deliveredAt = now, now
	}
	if !bufferLow || s.holdsMissingChunkLocked() {
		s.usefulAt = now
	}
	if now.Sub(s.deliveredAt) > s.getIdleTimeoutLocked(now) || now.Sub(s.usefulAt) > p.policy.IdleTimeout/4 {
		s.stopIdleLocked(now)
	} else if p.window.cursor.Index-s.interestStart >= interestStep {
		s.subscribeLocked()
	}
}

// getIdleTimeoutLocked returns how long the source may deliver nothing. The replacement of a saturated uploader would
// be as busy, and would cost two frames and a chain. So a Peer with few sources keeps such a one, and a proven one.
func (s *source) getIdleTimeoutLocked(now time.Time) time.Duration {
	p := s.peer
	isSaturated := !s.statusAt.IsZero() && s.status.SpareKbps < usefulSpareKbps
	hasFewSources := p.downloader.planner.CountSlots(now) <= p.policy.MinSources
	if (s.isProven() || isSaturated) && hasFewSources && p.downloader.canOfferLocked(now) {
		return scarceIdleFactor * p.policy.IdleTimeout
	}
	return p.policy.IdleTimeout
}

// isRangeUpcomingLocked reports whether the tracker has named the uploader for a range that the Peer has yet to reach.
// The range is the uploader's claim, so the wait has a timeout.
func (s *source) isRangeUpcomingLocked(now time.Time) bool {
	if s.statusAt.IsZero() || s.status.ChunksPerMinute > 0 || s.plan.IsRelayed() || now.Sub(s.stateSince) > upcomingTimeout {
		return false
	}
	window := &s.peer.window
	distance := int64(s.status.Position) - int64(s.status.HeldBehind) - int64(window.cursor.Index)
	return s.status.Track == s.track && distance > 0 && time.Duration(distance) <= upcomingTimeout/window.chunkDuration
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
