package peer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// blockedTimeout is how late a piece may be before its writer counts as blocked,
	// and the next transfer starts beside it.
	blockedTimeout = 30 * time.Millisecond
	// Another transfer starts while the active ones leave more than 1/spareRateRatio of the link's rate.
	spareRateRatio = 10
	// tokenWaitTime is how long the requests of a sink that waits for a token keep their link time.
	tokenWaitTime = 500 * time.Millisecond
	// A link has minSinkSlots, and one more for each sinkSlotBitsPerSecond.
	minSinkSlots          = 2
	maxSinkSlots          = 32
	sinkSlotBitsPerSecond = 1_250_000
)

// uploadQueue shares a Peer's part of the Uplink among its sinks. It sends as few chunks
// at a time as fill the link, earliest deadline first, so a downloader with a low buffer
// precedes one that can wait or use another uploader. Relays precede both: a relay passes
// chunks on only if it receives them well before their deadline. That order applies first to
// the downloaders in the uploader's own network, and then to the others.
type uploadQueue struct {
	link *Uplink
	// queue is sorted by compareRequests.
	queue []queuedRequest
	// sendingSinks are the sinks that have a transfer.
	sendingSinks []*sink
	// timer starts another transfer if a writer is blocked, or the link's rate has risen.
	timer *time.Timer
	// usedBits is this Peer's part of the link's usage.
	usedBits decayingSum
	prober   prober
}

type queuedRequest struct {
	sink                *sink
	index               uint32
	size                int
	relayMbps           uint8
	arrivedAt, deadline time.Time
}

func compareRequests(a, b queuedRequest) int {
	return cmp.Or(compareLocality(a.sink, b.sink), cmp.Compare(b.relayMbps, a.relayMbps), a.deadline.Compare(b.deadline))
}

// transfer is a chunk that is being sent.
type transfer struct {
	index uint32
	size  int
	// limit is the last positive cap, so that switching uploads off completes the chunk.
	limit              int64
	readyAt, startedAt time.Time
	// reservedSize bytes have link time, which ends at reservedUntil.
	reservedSize  int
	reservedUntil time.Time
	// hasBegun is set once a piece is being written. Only the sink's writer sets it.
	hasBegun bool
}

func (u *uploadQueue) removeRequests(s *sink) {
	u.queue = slices.DeleteFunc(u.queue, func(r queuedRequest) bool { return r.sink == s })
	s.queuedCount = 0
}

// estimateOwnRateLocked returns the rate that the link's other Peers leave to this one.
func (u *uploader) estimateOwnRateLocked(now time.Time) int64 {
	rate, usage := u.link.getState(u.env.settings.UploadBitsPerSecond, now)
	otherUsage := max(usage-int64(u.usedBits.add(0, usageTimeConstant, now)), 0)
	return max(rate-otherUsage, rate/2, 1)
}

func (s *sink) enqueueRequestLocked(request *peerwire.Request, now time.Time) error {
	p := s.peer
	if s.queuedCount >= peerwire.MaxOutstandingRequests {
		return fmt.Errorf("%w: more than %d outstanding requests", peerwire.ErrViolation, peerwire.MaxOutstandingRequests)
	}
	if s.state != pairActive {
		return nil // Goodbye answers it.
	}
	id := peerwire.DecodeIndex(request.Index)
	entry := p.cache.find(id)
	if entry == nil || !s.canServeTrackLocked(id.Track, now) {
		s.refuseNotHeldLocked(request.Index)
		return nil
	}
	queued := queuedRequest{s, request.Index, entry.size, request.RelayMbps, now, now.Add(decodeMillis(request.TimeoutMillis))}
	position, _ := slices.BinarySearchFunc(p.uploader.queue, queued, compareRequests)
	p.uploader.queue = slices.Insert(p.uploader.queue, position, queued)
	s.queuedCount++
	p.recordUploadDemandLocked(now)
	return nil
}

func (s *sink) refuseNotHeldLocked(index uint32) {
	if id := peerwire.DecodeIndex(index); id.Track == s.track {
		s.have.Set(id.Index, false)
	}
	s.sendLocked(&peerwire.NotHeld{Index: index})
}

// dispatchUploadLocked refuses the requests that cannot be met, and starts
// transfers until the link is full.
func (u *uploader) dispatchUploadLocked(now time.Time) {
	limit := u.env.settings.UploadBitsPerSecond
	if len(u.queue) == 0 || limit == 0 {
		return
	}
	u.refuseLateRequestsLocked(now)
	rate := u.getUploadRateLocked()
	for !u.isLinkFull(rate, now) {
		if u.cache.isStalledLocked(now) || !u.startTransferLocked(limit, now) {
			return
		}
	}
	if len(u.queue) > 0 {
		u.armUplinkTimerLocked(rate, now)
	}
}

// isLinkFull reports whether the transfers that are not blocked can use linkRate.
func (u *uploadQueue) isLinkFull(linkRate int64, now time.Time) bool {
	var usedRate int64
	for _, s := range u.sendingSinks {
		if !s.transfer.isBlocked(now) {
			usedRate += s.pacer.getRate(linkRate)
		}
	}
	return usedRate >= linkRate-linkRate/spareRateRatio
}

func (t *transfer) isBlocked(now time.Time) bool { return now.Sub(t.reservedUntil) >= blockedTimeout }

// startTransferLocked starts the first request that can be served, and reports whether there was one.
func (u *uploader) startTransferLocked(limit int64, now time.Time) bool {
	for position, request := range u.queue {
		s := request.sink
		if s.transfer != nil {
			continue
		}
		if err := s.payee.Reserve(request.size); errors.Is(err, client.ErrPayerInDefault) {
			s.cancel(err)
			continue
		} else if err != nil {
			// The request waits for a token, a chain or a redemption.
			s.refusedSince = cmp.Or(s.refusedSince, now)
			continue
		}
		s.refusedSince = time.Time{}
		s.transfer = &transfer{index: request.index, size: request.size, limit: limit, readyAt: request.arrivedAt, startedAt: now, reservedUntil: now}
		s.queuedCount--
		s.notifyWriter()
		u.queue = slices.Delete(u.queue, position, position+1)
		u.sendingSinks = append(u.sendingSinks, s)
		return true
	}
	return false
}

// estimateRemainingTime returns the time until the transfer will have been sent at rate.
func (t *transfer) estimateRemainingTime(rate int64, now time.Time) time.Duration {
	return max(t.reservedUntil.Add(computeLinkTime(t.size-t.reservedSize, rate)).Sub(now), 0)
}

// estimateFreeTime returns when a link of rate will have carried the transfers that are not blocked.
func (u *uploadQueue) estimateFreeTime(rate int64, now time.Time) time.Time {
	freeAt := now
	for _, s := range u.sendingSinks {
		if !s.transfer.isBlocked(now) {
			freeAt = freeAt.Add(s.transfer.estimateRemainingTime(rate, now))
		}
	}
	return freeAt
}

func (u *uploader) armUplinkTimerLocked(rate int64, now time.Time) {
	delay := u.estimateFreeTime(rate, now).Sub(now) + blockedTimeout
	if u.timer != nil {
		u.timer.Reset(delay)
		return
	}
	u.timer = time.AfterFunc(delay, func() {
		u.env.mutex.Lock()
		defer u.env.mutex.Unlock()
		u.dispatchUploadLocked(time.Now())
	})
}

// refuseLateRequestsLocked answers Busy to each request that would miss its
// deadline or wait longer than Policy.MaxQueueDelay. The requests of a sink that
// does not pay for them delay no other sink's, whatever their priority.
func (u *uploader) refuseLateRequestsLocked(now time.Time) {
	rate := u.estimateOwnRateLocked(now)
	payingStart, unpaidTime := u.estimateFreeTime(rate, now), time.Duration(0)
	for _, request := range u.queue {
		s := request.sink
		s.plannedUntil = now
		if s.transfer != nil {
			s.plannedUntil = now.Add(s.transfer.estimateRemainingTime(s.pacer.getRate(rate), now))
		}
	}
	u.queue = slices.DeleteFunc(u.queue, func(request queuedRequest) bool {
		s, start, linkTime := request.sink, payingStart, computeLinkTime(request.size, rate)
		isPaying := s.isFunded && (s.refusedSince.IsZero() || now.Sub(s.refusedSince) < tokenWaitTime)
		if !isPaying {
			start = start.Add(unpaidTime)
		}
		start = slices.MaxFunc([]time.Time{start, s.plannedUntil}, time.Time.Compare)
		end := start.Add(computeLinkTime(request.size, s.pacer.getRate(rate)))
		if !end.After(request.deadline) && start.Sub(request.arrivedAt) <= u.env.policy.MaxQueueDelay {
			s.plannedUntil = end
			if isPaying {
				payingStart = payingStart.Add(linkTime)
			} else {
				unpaidTime += linkTime
			}
			return false
		}
		request.sink.queuedCount--
		request.sink.sendLocked(&peerwire.Busy{Index: request.index, DelayMillis: encodeMillis(end.Sub(request.arrivedAt))})
		return true
	})
}

// finishTransferLocked accounts for the current transfer and frees the link.
func (s *sink) finishTransferLocked(sent bool) {
	p, now := s.peer, time.Now()
	if size := int64(s.transfer.size); sent {
		if !s.isOwedTokens() {
			s.owedSince = now
		}
		p.statistics.UploadedBytes += size
		p.uploader.link.Counter.add(size)
		p.statistics.TokensOwed += payword.CountTokens(s.sentBytes+size) - payword.CountTokens(s.sentBytes)
		s.sentBytes += size
	} else if !s.transfer.hasBegun {
		// Otherwise a downloader could take all but the last piece of any number of chunks.
		s.payee.Cancel(s.transfer.size)
	}
	p.uploader.sendingSinks = slices.DeleteFunc(p.uploader.sendingSinks, func(other *sink) bool { return other == s })
	if p.uploader.timer != nil {
		p.uploader.timer.Stop()
	}
	s.transfer = nil
	p.uploader.dispatchUploadLocked(now)
}

// writeMessages sends the sink's messages and chunks, and finally Goodbye.
func (s *sink) writeMessages(conn Conn) error {
	var messages []byte
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return nil
		case <-s.wakeWriter:
		}
		s.peer.mutex.Lock()
		current := s.transfer
		messages = s.takeOutboxLocked(messages)
		last := s.state == pairDraining && current == nil
		s.peer.mutex.Unlock()
		if last {
			return s.writeGoodbye(conn, messages)
		}
		if err := writeQueued(conn, messages); err != nil {
			return err
		}
		if current != nil {
			if err := s.sendChunk(conn, current, timer); err != nil {
				return err
			}
			s.notifyWriter() // The pair may have begun to drain meanwhile.
		}
	}
}

// sendChunk writes each piece of a transfer at the end of the piece's link time.
func (s *sink) sendChunk(conn Conn, current *transfer, timer *time.Timer) error {
	p := s.peer
	buffer := acquireChunkBuffer()
	defer buffer.release()
	_, found := p.cache.loadChunk(s.ctx, peerwire.DecodeIndex(current.index), buffer.getData(current.size))
	for offset := 0; found && offset < current.size; {
		size, endAt := s.reservePiece(current)
		if err := s.flushUntil(conn, timer, endAt); err != nil {
			return err
		}
		current.hasBegun = true
		piece := peerwire.Piece{Index: current.index, Offset: uint32(offset), Size: uint32(size)}
		if err := s.writePiece(conn, piece, buffer); err != nil {
			return err
		}
		offset += size
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !found {
		s.refuseNotHeldLocked(current.index)
	}
	s.finishTransferLocked(found)
	return nil
}

func (s *sink) reservePiece(current *transfer) (size int, endAt time.Time) {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	current.limit = cmp.Or(p.settings.UploadBitsPerSecond, current.limit)
	size, endAt = p.uploader.link.reservePiece(s.pacer.limitPieceSize(current.size-current.reservedSize), current.limit, current.readyAt, now)
	endAt = s.pacer.reservePiece(size, p.uploader.getUploadRateLocked(), endAt)
	current.reservedSize, current.reservedUntil, s.pieceAt = current.reservedSize+size, endAt, now
	p.uploader.usedBits.add(float64(8*size), usageTimeConstant, now)
	p.recordUploadDemandLocked(now)
	tokenCount := payword.CountTokens(s.sentBytes + int64(current.size))
	if current.reservedSize == current.size && tokenCount > payword.CountTokens(s.sentBytes) && !p.uploader.link.FixedRate {
		s.pacer.recordSent(sentChunk{tokenCount, current.size, current.startedAt, endAt})
	}
	return size, endAt
}

// flushUntil writes the sink's messages as they are queued, until deadline.
func (s *sink) flushUntil(conn Conn, timer *time.Timer, deadline time.Time) error {
	timer.Reset(time.Until(deadline))
	for {
		waitingSince := time.Now() // A blocked write is no scheduling delay.
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-timer.C:
			now := time.Now()
			s.peer.uploader.link.recordLateness(min(now.Sub(deadline), now.Sub(waitingSince)), now)
			return nil
		case <-s.wakeWriter:
		}
		s.peer.mutex.Lock()
		messages := s.takeOutboxLocked(nil)
		s.peer.mutex.Unlock()
		if err := writeQueued(conn, messages); err != nil {
			return err
		}
	}
}
