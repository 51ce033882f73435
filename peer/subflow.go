package peer

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/protocol"
)

// A WebRTC connection halves its congestion window at each lost packet, so a long path with some loss carries
// less than one stream, however idle both links are. A small swarm has no other uploader to make up for that.
// Such a pair therefore adds subflows, which are further connections that it signals over its first, and spreads
// its pieces over them. Every header stays on the first connection, so the pieces keep their order, and
// the pair keeps its one chain and its one rate. journal/decisions/lossy-paths.md has the measurements.

const (
	// An uploader proposes a subflow once lateChunksPerSubflow chunks have been late since the last proposal,
	// unless other pairs can use the uplink instead: they send more than maxOtherUsage of its rate, or their requests wait.
	lateChunksPerSubflow = 2
	maxOtherUsage        = 0.8
	// maxPeerSubflows limits the subflows of a Peer's sources, and those of its sinks. An uplink of 50 Mbit/s
	// that loses 0.2% of its packets needs about 25 connections.
	maxPeerSubflows = 32
)

type subflowKey struct{}

// IsSubflowAttempt reports whether ctx, as passed to a Transport, is that of a further connection between
// two viewers that are already connected. Its outcome says nothing new about their networks.
func IsSubflowAttempt(ctx context.Context) bool { return ctx.Value(subflowKey{}) != nil }

// subflowState is a pair's record of its subflows.
type subflowState struct {
	// subflows is indexed by the number of each. A nil element is not connected.
	subflows [1 + peerwire.MaxSubflows]Conn
	// subflowAttemptCount includes the attempts that have failed, so that they are not repeated without end.
	subflowAttemptCount int
	// isSubflowProposed is set in a sink from its PathLimited until the offer.
	isSubflowProposed bool
	// subflowAnswer has capacity 1. It is set in a source from its offer until the end of the attempt.
	subflowAnswer chan []byte
	// lastSubflow has carried a sink's last piece.
	lastSubflow uint8
}

// findSubflowTransportLocked returns the transport of another subflow, or nil if the pair may not have one.
// usedCount is the number of attempts by all pairs of its role.
func (r *pair) findSubflowTransportLocked(usedCount int) Transport {
	if r.probes.datagrams == nil || r.state != pairActive || !r.isProven() ||
		r.subflowAttemptCount >= peerwire.MaxSubflows || usedCount >= maxPeerSubflows {
		return nil
	}
	return r.peer.findTransport(uint8(TransportWebRTC))
}

// startSubflowLocked runs connect in the background. A failure leaves the pair as it is.
func (r *pair) startSubflowLocked(connect func(context.Context) error) {
	r.subflowAttemptCount++
	r.peer.pairGoroutines.Go(func() {
		ctx, cancel := context.WithTimeout(context.WithValue(r.ctx, subflowKey{}, true), pairing.ConnectTimeout)
		defer cancel()
		if err := connect(ctx); err != nil {
			r.peer.logger.Debug("subflow failed", "account", r.account, "error", err)
		}
	})
}

// sendWhileActive sends message unless the pair has begun to end.
func (r *pair) sendWhileActive(message protocol.Message) {
	r.peer.mutex.Lock()
	defer r.peer.mutex.Unlock()
	if r.isConnected() {
		r.sendLocked(message)
	}
}

// addSubflow makes conn the subflow with the given number, until the pair ends.
func (r *pair) addSubflow(number uint8, conn Conn) error {
	r.peer.mutex.Lock()
	defer r.peer.mutex.Unlock()
	if number == 0 || number > peerwire.MaxSubflows || r.subflows[number] != nil {
		return fmt.Errorf("subflow %d is in use, or is not within 1 to %d", number, peerwire.MaxSubflows)
	}
	r.subflows[number] = conn
	context.AfterFunc(r.ctx, func() { _ = conn.Close() })
	return nil
}

func (u *uploader) countSubflowsLocked() (count int) {
	for _, s := range slices.Concat(u.sinks, u.standbySinks) {
		count += s.subflowAttemptCount
	}
	return count
}

// proposeSubflowLocked tells the downloader if the pair's path, and not the uplink, limits its rate.
func (s *sink) proposeSubflowLocked(now time.Time) {
	u := s.peer.uploader
	if s.pacer.lateCount < lateChunksPerSubflow || s.findSubflowTransportLocked(u.countSubflowsLocked()) == nil {
		return
	}
	s.pacer.lateCount = 0
	rate, usage := u.link.getState(u.env.settings.UploadBitsPerSecond, now)
	if s.preference == localPreference {
		// Downloaders in other networks get only what the local ones leave.
		usage -= int64(u.reclaimableBits.add(0, usageTimeConstant, now))
	}
	isOtherWaiting := slices.ContainsFunc(u.queue, func(request queuedRequest) bool {
		other := request.sink
		return other != s && other.transfer == nil && other.refusedSince.IsZero() && compareLocality(other, s) <= 0
	})
	if !isOtherWaiting && float64(usage-s.pacer.getRate(rate)) < maxOtherUsage*float64(rate) {
		s.isSubflowProposed = true
		s.sendLocked(&peerwire.PathLimited{})
	}
}

// offerSubflowLocked follows the uploader's proposal, if the Peer needs a higher rate, or would
// take less from other networks with one.
func (s *source) offerSubflowLocked(now time.Time) {
	d, usedCount := s.peer.downloader, 0
	for _, other := range d.sources {
		usedCount += other.subflowAttemptCount
	}
	transport := s.findSubflowTransportLocked(usedCount)
	replacesExternal := s.proximity.IsSameNetwork() && slices.ContainsFunc(d.sources, func(other *source) bool {
		return !other.proximity.IsSameNetwork() && len(other.requests) > 0
	})
	if transport == nil || s.subflowAnswer != nil || !d.isBufferLowLocked(now) && !replacesExternal {
		return
	}
	answer, number := make(chan []byte, 1), uint8(s.subflowAttemptCount+1)
	s.subflowAnswer = answer
	s.startSubflowLocked(func(ctx context.Context) error {
		err := s.connectSubflow(ctx, transport, number, answer)
		s.peer.mutex.Lock()
		defer s.peer.mutex.Unlock()
		s.subflowAnswer = nil
		return err
	})
}

func (s *source) connectSubflow(ctx context.Context, transport Transport, number uint8, answer <-chan []byte) error {
	offer, connect, err := transport.Offer(ctx)
	if err != nil {
		return err
	}
	s.sendWhileActive(&peerwire.SubflowOffer{Payload: offer})
	var conn Conn
	select {
	case payload := <-answer:
		conn, err = connect(payload)
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil {
		err = s.addSubflow(number, conn)
	}
	if err == nil {
		_, err = conn.Write([]byte{number})
	}
	return err
}

func (s *source) recordSubflowAnswerLocked(answer *peerwire.SubflowAnswer) {
	select {
	case s.subflowAnswer <- slices.Clone(answer.Payload):
	default: // No attempt waits for it.
	}
}

// answerSubflowLocked accepts an offer that the sink has proposed.
func (s *sink) answerSubflowLocked(offer *peerwire.SubflowOffer) {
	transport := s.findSubflowTransportLocked(s.peer.uploader.countSubflowsLocked())
	if transport == nil || !s.isSubflowProposed {
		return
	}
	s.isSubflowProposed = false
	payload := slices.Clone(offer.Payload)
	s.startSubflowLocked(func(ctx context.Context) error { return s.acceptSubflow(ctx, transport, payload) })
}

func (s *sink) acceptSubflow(ctx context.Context, transport Transport, offer []byte) error {
	answer, accept, err := transport.Answer(ctx, offer)
	if err != nil {
		return err
	}
	s.sendWhileActive(&peerwire.SubflowAnswer{Payload: answer})
	conn, err := accept()
	if err != nil {
		return err
	}
	keepOpen := context.AfterFunc(ctx, func() { _ = conn.Close() })
	var number [1]byte
	if _, err := io.ReadFull(conn, number[:]); err != nil {
		return err
	}
	if !keepOpen() {
		return ctx.Err()
	}
	if err = s.addSubflow(number[0], conn); err != nil {
		_ = conn.Close()
	}
	return err
}

// writePiece writes a piece of the chunk in buffer, on the next connection in turn. Its header overwrites
// bytes that have been sent, so the piece needs no copy.
func (s *sink) writePiece(conn Conn, piece peerwire.Piece, buffer *chunkBuffer) error {
	s.peer.mutex.Lock()
	for isConnected := false; !isConnected; isConnected = s.lastSubflow == 0 || s.subflows[s.lastSubflow] != nil {
		s.lastSubflow = (s.lastSubflow + 1) % uint8(len(s.subflows))
	}
	piece.Subflow = s.lastSubflow
	subflow := s.subflows[piece.Subflow]
	s.peer.mutex.Unlock()

	header := protocol.AppendMessage(buffer[piece.Offset:piece.Offset], 0, &piece)
	message := header[:len(header)+int(piece.Size)]
	if subflow != nil {
		if _, err := conn.Write(header); err != nil {
			return err
		}
		conn, message = subflow, message[len(header):]
	}
	_, err := conn.Write(message)
	return err
}

// findPieceConn returns the connection that carries the bytes of piece, whose header has arrived on conn.
func (s *source) findPieceConn(conn Conn, piece *peerwire.Piece) (Conn, error) {
	if piece.Subflow == 0 {
		return conn, nil
	}
	s.peer.mutex.Lock()
	defer s.peer.mutex.Unlock()
	if piece.Subflow > peerwire.MaxSubflows || s.subflows[piece.Subflow] == nil {
		return nil, fmt.Errorf("%w: piece on subflow %d, which is not connected", peerwire.ErrViolation, piece.Subflow)
	}
	return s.subflows[piece.Subflow], nil
}
