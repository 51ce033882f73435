package peer

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// pieceDuration is the link time of one piece, which bounds the burst that an
	// upload adds to the viewer's own traffic.
	pieceDuration = 100 * time.Millisecond
	minPieceSize  = 16 << 10
	// pacingTolerance is the scheduling delay that the link makes up for, and thus
	// the largest burst above the cap.
	pacingTolerance = 60 * time.Millisecond
	// usageTimeConstant is the averaging time of the link's usage.
	usageTimeConstant = 2 * time.Second
	// A link has minSinkSlots, and one more for each sinkSlotBitsPerSecond.
	minSinkSlots          = 2
	maxSinkSlots          = 32
	sinkSlotBitsPerSecond = 1_250_000
)

// uplink shares the upload cap among the sinks. It sends one chunk at a time,
// earliest deadline first, so a downloader with a low buffer precedes one that
// can wait or use another uploader. Relays precede both: a relay passes chunks on
// only if it receives them well before their deadline.
type uplink struct {
	// queue is sorted by compareRequests.
	queue []queuedRequest
	// active is the last transfer started, until its writer has finished.
	active *transfer
	// freeAt is the end of the link time of the last transfer.
	freeAt time.Time
	// timer starts the next transfer if the writer of the active one is blocked.
	timer *time.Timer
	// usedBits is the sum of the transfers, decayed with usageTimeConstant to usageAt.
	usedBits float64
	usageAt  time.Time
}

type queuedRequest struct {
	sink                *sink
	index               uint32
	size                int
	relayMbps           uint8
	arrivedAt, deadline time.Time
}

func compareRequests(a, b queuedRequest) int {
	return cmp.Or(cmp.Compare(b.relayMbps, a.relayMbps), a.deadline.Compare(b.deadline))
}

// transfer is a chunk with its link time, which begins at start. It is immutable.
type transfer struct {
	index         uint32
	size          int
	start         time.Time
	bitsPerSecond int64
}

func computeLinkTime(size int, bitsPerSecond int64) time.Duration {
	return time.Duration(int64(size) * 8 * int64(time.Second) / bitsPerSecond)
}

func (u *uplink) removeRequests(s *sink) {
	u.queue = slices.DeleteFunc(u.queue, func(r queuedRequest) bool { return r.sink == s })
	s.queuedCount = 0
}

func (u *uplink) updateUsage(now time.Time) {
	u.usedBits *= math.Exp(-float64(now.Sub(u.usageAt)) / float64(usageTimeConstant))
	u.usageAt = now
}

// getMaxSinksLocked returns the number of upload slots, which is 0 while uploads are off.
func (p *Peer) getMaxSinksLocked() int {
	if !p.canShareLocked() || p.settings.UploadBitsPerSecond == 0 {
		return 0
	}
	return int(min(minSinkSlots+p.settings.UploadBitsPerSecond/sinkSlotBitsPerSecond, maxSinkSlots))
}

func (s *sink) enqueueRequestLocked(request *peerwire.Request, now time.Time) error {
	p := s.peer
	if s.queuedCount >= peerwire.MaxOutstandingRequests {
		return fmt.Errorf("%w: more than %d outstanding requests", peerwire.ErrViolation, peerwire.MaxOutstandingRequests)
	}
	if s.state != pairActive {
		return nil // Goodbye answers it.
	}
	id := peerwire.DecodeIndex(s.track, request.Index)
	entry := p.cache.find(id)
	if entry == nil || id.Track != s.track && !p.isSharedAudio(id.Track) {
		s.refuseNotHeldLocked(request.Index)
		return nil
	}
	queued := queuedRequest{s, request.Index, entry.size, request.RelayMbps, now, now.Add(decodeMillis(request.TimeoutMillis))}
	position, _ := slices.BinarySearchFunc(p.uplink.queue, queued, compareRequests)
	p.uplink.queue = slices.Insert(p.uplink.queue, position, queued)
	s.queuedCount++
	return nil
}

func (s *sink) refuseNotHeldLocked(index uint32) {
	s.have.Set(index, false)
	s.sendLocked(&peerwire.NotHeld{Index: index})
}

// dispatchUploadLocked refuses the requests that cannot be met, and starts the
// next transfer if the link is free.
func (p *Peer) dispatchUploadLocked(now time.Time) {
	u, bitsPerSecond := &p.uplink, p.settings.UploadBitsPerSecond
	if len(u.queue) == 0 || bitsPerSecond == 0 {
		return
	}
	p.refuseLateRequestsLocked(now)
	if u.active != nil && now.Sub(u.freeAt) < pacingTolerance/2 || p.isStalledLocked(now) {
		return
	}
	for position, request := range u.queue {
		s := request.sink
		if s.transfer != nil {
			continue
		}
		if err := s.payee.Reserve(request.size); errors.Is(err, client.ErrPayerInDefault) {
			s.cancel(err)
			continue
		} else if err != nil {
			continue // The request waits for a token, a chain or a redemption.
		}
		start := slices.MaxFunc([]time.Time{u.freeAt, request.arrivedAt, now.Add(-pacingTolerance)}, time.Time.Compare)
		s.transfer = &transfer{index: request.index, size: request.size, start: start, bitsPerSecond: bitsPerSecond}
		s.queuedCount--
		s.notifyWriter()
		u.queue = slices.Delete(u.queue, position, position+1)
		u.active, u.freeAt = s.transfer, start.Add(computeLinkTime(request.size, bitsPerSecond))
		u.usedBits += float64(8 * request.size)
		p.armUplinkTimerLocked(u.freeAt.Sub(now) + pacingTolerance/2)
		return
	}
}

// isStalledLocked reports whether the Peer's own player is waiting for a chunk
// that is due. Uploads then pause, which leaves the link to its requests.
func (p *Peer) isStalledLocked(now time.Time) bool {
	return len(p.waiters[p.window.cursor]) > 0 && p.measureBufferLocked(now) == 0
}

func (p *Peer) armUplinkTimerLocked(delay time.Duration) {
	if p.uplink.timer != nil {
		p.uplink.timer.Reset(delay)
		return
	}
	p.uplink.timer = time.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.dispatchUploadLocked(time.Now())
	})
}

// refuseLateRequestsLocked answers Busy to each request that would miss its
// deadline or wait longer than Policy.MaxQueueDelay.
func (p *Peer) refuseLateRequestsLocked(now time.Time) {
	start := now.Add(max(p.uplink.freeAt.Sub(now), 0))
	p.uplink.queue = slices.DeleteFunc(p.uplink.queue, func(request queuedRequest) bool {
		end := start.Add(computeLinkTime(request.size, p.settings.UploadBitsPerSecond))
		if !end.After(request.deadline) && start.Sub(request.arrivedAt) <= p.policy.MaxQueueDelay {
			start = end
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
		p.statistics.TokensOwed += payword.CountTokens(s.sentBytes+size) - payword.CountTokens(s.sentBytes)
		s.sentBytes += size
	} else {
		s.payee.Cancel(s.transfer.size)
	}
	if p.uplink.active == s.transfer {
		p.uplink.active = nil
		if !sent {
			p.uplink.freeAt = now
		}
		if p.uplink.timer != nil {
			p.uplink.timer.Stop()
		}
	}
	s.transfer = nil
	p.dispatchUploadLocked(now)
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
			_, err := conn.Write(protocol.AppendMessage(messages, 0, &peerwire.Goodbye{}))
			return err
		}
		if len(messages) > 0 {
			if _, err := conn.Write(messages); err != nil {
				return err
			}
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
	_, found := p.loadCached(s.ctx, peerwire.DecodeIndex(s.track, current.index), buffer.getData(current.size))
	pieceSize := int(min(max(current.bitsPerSecond/8/int64(time.Second/pieceDuration), minPieceSize), manifest.ChunkSize))
	pieceCount := (current.size + pieceSize - 1) / pieceSize
	for offset := 0; found && offset < current.size; pieceCount-- {
		size := (current.size - offset) / pieceCount
		timer.Reset(time.Until(current.start.Add(computeLinkTime(offset+size, current.bitsPerSecond))))
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-timer.C:
		}
		// The header overwrites bytes that have been sent, so the piece needs no copy.
		header := protocol.AppendMessage(buffer[offset:offset], 0, &peerwire.Piece{Index: current.index, Offset: uint32(offset), Size: uint32(size)})
		if _, err := conn.Write(header[:len(header)+size]); err != nil {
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
