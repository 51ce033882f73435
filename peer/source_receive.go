package peer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// assembly is a chunk whose pieces are arriving.
type assembly struct {
	// chunk and buffer are nil between chunks.
	chunk        *manifest.Chunk
	buffer       *chunkBuffer
	receivedSize int
	// relayedSize is the part of receivedSize that a TURN server has carried.
	relayedSize int
}

// readMessages handles the uploader's messages until the connection ends.
func (s *source) readMessages(conn Conn) error {
	reader := peerwire.NewReader(conn)
	var current assembly
	defer s.discardAssembly(&current)
	for {
		message, err := reader.ReadMessage()
		if err != nil {
			return s.classifyReadError(err)
		}
		if err := s.paceMessage(message); err != nil {
			return err
		}
		if piece, isPiece := message.(*peerwire.Piece); isPiece {
			err = s.receivePiece(conn, piece, &current)
		} else {
			err = s.handleMessage(message, &current)
		}
		if errors.Is(err, errKept) {
			return s.kept.waitForWriter(s.ctx)
		}
		if err != nil {
			return err
		}
	}
}

// classifyReadError returns errStopped for the end of a connection that follows
// the uploader's Goodbye.
func (s *source) classifyReadError(err error) error {
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	if s.finished {
		return errStopped
	}
	return err
}

func (s *source) handleMessage(message protocol.Message, current *assembly) error {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	s.heardAt = now
	switch message := message.(type) {
	case *peerwire.Heartbeat:
		return nil
	case *peerwire.Have:
		s.recordHaveLocked(message, now)
	case *peerwire.NotHeld:
		if err := s.removeRefusedLocked(message.Index, current); err != nil {
			return err
		}
		s.recordNotHeldLocked(message.Index, now)
	case *peerwire.Busy:
		if err := s.removeRefusedLocked(message.Index, current); err != nil {
			return err
		}
		delay := decodeMillis(message.DelayMillis)
		s.delay = min(max(s.delay, delay), maxDelay)
		s.backoffUntil = now.Add(min(max(delay/3, tickInterval/2), maxBusyBackoff))
		p.statistics.BusyCount++
	case *peerwire.Handle:
		if s.nonce = message.Nonce; s.plan.Payer != nil {
			s.plan.Payer.SetPayee(payword.Handle{Account: s.account, Nonce: s.nonce})
			s.sendCommitmentsLocked(now)
		}
	case *peerwire.Status:
		if s.recordStatusLocked(message, now); s.state == pairConnecting {
			s.markConnectedLocked(payword.Handle{Account: s.account, Nonce: s.nonce}, message.Peer, now)
		} else if s.plan.Payer != nil {
			s.plan.Payer.SetPeer(message.Peer)
		}
		s.updateMatchLocked(now)
	case *peerwire.Neighbours:
		s.addIntroductionsLocked(message, now)
		p.downloader.updatePairsLocked(now)
	case *peerwire.SealedOffer:
		s.handleSealedOfferLocked(message, now)
	case *peerwire.SealedAnswer:
		s.routeAnswerLocked(message)
	case *peerwire.PathLimited:
		s.offerSubflowLocked(now)
	case *peerwire.SubflowAnswer:
		s.recordSubflowAnswerLocked(message)
	case *peerwire.Probe:
		s.answerProbeLocked(message, now)
		return nil
	case *peerwire.Echo:
		s.recordEchoLocked(message, now)
		return nil
	case *peerwire.Keep:
		if s.kept == nil {
			return fmt.Errorf("%w: Keep that was not asked for", peerwire.ErrViolation)
		}
		s.kept.isConfirmed = true
	case *peerwire.Goodbye:
		if current.chunk != nil {
			return fmt.Errorf("%w: Goodbye within chunk %d", peerwire.ErrViolation, current.chunk.ID.Index)
		}
		s.beginDrainLocked(now)
		s.requests, s.finished = nil, true
		s.sendLocked(&peerwire.Settled{})
		p.downloader.planner.Remove(s.plan, now)
		p.downloader.updatePairsLocked(now)
	case *peerwire.Settled:
		if !s.finished {
			return fmt.Errorf("%w: Settled before Goodbye", peerwire.ErrViolation)
		}
		if s.isSettled = true; s.kept != nil && s.kept.isConfirmed {
			return errKept
		}
		return errStopped
	default:
		return fmt.Errorf("%w: uploader sent message type %d", peerwire.ErrViolation, message.Type())
	}
	p.scheduler.scheduleLocked(now)
	return nil
}

func (s *source) recordHaveLocked(have *peerwire.Have, now time.Time) {
	if have.Track != s.track || s.state != pairActive {
		return // It answers an earlier subscription.
	}
	s.have.Start, s.have.Bitmap = have.Start, append(slices.Grow(s.have.Bitmap[:0], 1), have.Bitmap...)
	if s.isSwitching {
		s.updateMatchLocked(now)
		s.peer.downloader.updatePairsLocked(now)
	}
}

func (s *source) recordNotHeldLocked(index uint32, now time.Time) {
	id := peerwire.DecodeIndex(index)
	if s.isWithdrawn(id.Track) {
		return
	}
	if id.Track == s.track {
		s.have.Set(id.Index, false)
	}
	s.notHeldIndex, s.backoffUntil = index, now.Add(tickInterval)
}

func (s *source) removeRefusedLocked(index uint32, current *assembly) error {
	position := s.findRequest(index)
	if position < 0 || s.requests[position].chunk == current.chunk {
		return fmt.Errorf("%w: refusal of chunk %d, which is not requested or has begun", peerwire.ErrViolation, index)
	}
	s.requests = slices.Delete(s.requests, position, position+1)
	if !s.isWithdrawn(peerwire.DecodeIndex(index).Track) {
		s.recordRefusalLocked(time.Now())
	}
	return nil
}

// receivePiece reads the bytes of piece, and completes the chunk if it is the last.
func (s *source) receivePiece(conn Conn, piece *peerwire.Piece, current *assembly) error {
	if current.chunk == nil {
		chunk := s.findRequestedChunk(piece.Index)
		if chunk == nil {
			return fmt.Errorf("%w: piece of chunk %d, which is not requested", peerwire.ErrViolation, piece.Index)
		}
		*current = assembly{chunk: chunk, buffer: acquireChunkBuffer()}
	}
	chunk, data := current.chunk, current.buffer.getData(current.chunk.Size)
	remaining := data[current.receivedSize:]
	if piece.Index != s.encodeIndex(chunk.ID) || piece.Offset != uint32(current.receivedSize) || piece.Size == 0 || piece.Size > uint32(len(remaining)) {
		return fmt.Errorf("%w: piece %+v, expected 1 to %d bytes at offset %d of chunk %d",
			peerwire.ErrViolation, *piece, len(remaining), current.receivedSize, chunk.ID.Index)
	}
	conn, err := s.findPieceConn(conn, piece)
	if err != nil {
		return err
	}
	size, err := io.ReadFull(conn, remaining[:piece.Size])
	s.recordPiece(size)
	if usesTURN(conn) {
		current.relayedSize += size
	}
	if current.receivedSize += size; err != nil || current.receivedSize < chunk.Size {
		return err
	}
	if err := chunk.Verify(data); err != nil {
		return fmt.Errorf("%w: %w", peerwire.ErrViolation, err)
	}
	s.peer.storeChunk(chunk.ID, data, SourcePeer, func(now time.Time) {
		s.countReceivedLocked(current)
		err = s.payLocked(chunk, now)
	})
	current.buffer.release()
	*current = assembly{}
	return err
}

func (s *source) recordPiece(size int) {
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	now := time.Now()
	if !s.isReceiving {
		s.receivedSize, s.receivingSince = 0, now
	}
	s.receivedSize += size
	s.pieceAt, s.heardAt, s.isReceiving = now, now, true
	s.peer.origin.bandwidth.recordPeerBytes(size, now)
}

func (s *source) findRequestedChunk(index uint32) *manifest.Chunk {
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	if position := s.findRequest(index); position >= 0 {
		return s.requests[position].chunk
	}
	return nil
}

// discardAssembly accounts for an incomplete or corrupt chunk.
func (s *source) discardAssembly(current *assembly) {
	if current.chunk != nil {
		current.buffer.release()
		s.peer.mutex.Lock()
		defer s.peer.mutex.Unlock()
		s.countReceivedLocked(current)
	}
}

// payLocked completes the request for a verified chunk and sends its token. The
// chunk is paid for even if the origin has supplied it meanwhile.
func (s *source) payLocked(chunk *manifest.Chunk, now time.Time) error {
	position := s.findRequest(s.encodeIndex(chunk.ID))
	// Small chunks of alternate audio do not count towards the source's delay or usefulness.
	if chunk.ID.Track == s.track {
		s.delay = min((s.delay+now.Sub(s.requests[position].sentAt))/2, maxDelay)
		s.deliveredAt, s.usefulAt, s.peer.election.seeding = now, now, false
	}
	s.requests, s.isReceiving = slices.Delete(s.requests, position, position+1), false
	s.recentBytes += float64(chunk.Size)

	payments, err := s.plan.Payer.Pay(chunk.Size)
	if err != nil {
		return fmt.Errorf("pay for chunk %d: %w", chunk.ID.Index, err)
	}
	s.recordDeliveryLocked()
	for _, payment := range payments {
		if observe := s.peer.observer.TokenSent; observe != nil {
			observe(payment)
		}
		s.sendLocked(&peerwire.Token{Payment: payment})
	}
	return nil
}
