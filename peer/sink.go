package peer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// paymentTimeout is how long a sent chunk may stay unpaid.
	paymentTimeout = 5 * time.Second
	// A downloader may hold a slot without paying for a chunk for sinkIdleTimeout, and for maxSinkIdleTime while
	// another slot is free. It then uses capacity as soon as others leave some.
	sinkIdleTimeout, maxSinkIdleTime = 30 * time.Second, 2 * time.Minute
	// ticketGracePeriod is how long an active pair on a free track outlasts the downloader's
	// ticket. It covers a new login, and the outage for which chains are funded.
	ticketGracePeriod = time.Minute
)

// sink is a pair in which this Peer uploads and earns.
type sink struct {
	pair
	payee *client.Payee
	// isFunded is set by the first commitment. Each one adds to relayBudget, the number of
	// offers that the Peer will still relay for the downloader.
	isFunded    bool
	relayBudget int

	// have is the subscribed range, and haveChanged whether it must be sent again.
	have        peerwire.Have
	haveChanged bool
	// queuedCount is the number of this sink's requests in the uploadQueue.
	queuedCount int
	// transfer is the chunk being sent, or nil.
	transfer              *transfer
	sentBytes, tokenCount int64
	pacer                 pairPacer
	// plannedUntil is when the requests that refuseLateRequestsLocked has kept so far will have been sent.
	plannedUntil time.Time
	// paidAt is the time of the last new token, and owedSince that from which the
	// next one has been due. owedSince is meaningful only while tokens are owed.
	paidAt, owedSince time.Time
	// unpaidSlotTime is how long the downloader had held its slot without paying when it last released
	// it. That time counts as idle time in its next slot.
	unpaidSlotTime time.Duration
	// refusedSince is when the payee first refused a reservation since the last token or transfer, or zero.
	refusedSince time.Time
	// isKept is set once the Peer has agreed to the downloader's Keep. Only the reader writes it, before settled is closed.
	isKept bool
	// settled is closed by the downloader's Settled.
	settled chan struct{}
}

func (s *sink) greetLocked(now time.Time) {
	s.state, s.stateSince = pairStandby, now
	s.sendLocked(&peerwire.Handle{Nonce: s.peer.client.Handle().Nonce})
	s.sendStatusLocked(now)
}

// stopLocked ends the pair in order. The writer sends Goodbye after the current chunk.
func (s *sink) stopLocked(now time.Time) {
	if s.beginDrainLocked(now) {
		s.peer.uploader.removeRequests(s)
		s.notifyWriter()
	}
}

// release removes the ended pair from the Peer and finalizes its chains.
func (s *sink) release(cause error) {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isReleased := func(other *sink) bool { return other == s }
	p.uploader.sinks, p.uploader.standbySinks = slices.DeleteFunc(p.uploader.sinks, isReleased), slices.DeleteFunc(p.uploader.standbySinks, isReleased)
	p.uploader.removeRequests(s)
	if s.transfer != nil {
		s.finishTransferLocked(false)
	}
	if !s.keepLocked(cause) {
		s.payee.Close()
	}
}

// readMessages handles the downloader's messages until the connection ends.
func (s *sink) readMessages(conn Conn) error {
	reader := peerwire.NewReader(conn)
	for {
		message, err := reader.ReadMessage()
		if err == nil {
			err = s.paceMessage(message)
		}
		if err == nil {
			err = s.handleMessage(message)
		}
		if err != nil {
			return err
		}
		if message.Type() == peerwire.TypeSettled {
			// The downloader closes the connection once it has the confirmation, which a close here could discard.
			if close(s.settled); s.isKept {
				return nil
			}
			_, _ = io.Copy(io.Discard, conn) // The drain has a timeout.
			return errStopped
		}
	}
}

// writeGoodbye sends the last messages, and then confirms the downloader's Settled.
func (s *sink) writeGoodbye(conn Conn, messages []byte) error {
	if _, err := conn.Write(protocol.AppendMessage(messages, 0, &peerwire.Goodbye{})); err != nil {
		return err
	}
	select {
	case <-s.ctx.Done():
		return nil
	case <-s.settled:
		_, err := conn.Write(protocol.AppendMessage(nil, 0, &peerwire.Settled{}))
		if err == nil && s.isKept {
			return errKept
		}
		return err
	}
}

func (s *sink) handleMessage(message protocol.Message) (err error) {
	// The signature check and the hashing run without the lock.
	var newTokenCount int
	switch message := message.(type) {
	case *peerwire.Commitment:
		commitment := message.Commitment
		commitment.Proof = slices.Clone(commitment.Proof)
		err = s.payee.AcceptCommitment(&commitment)
		if observe := s.peer.observer.CommitmentAccepted; err == nil && observe != nil {
			observe(&commitment.Terms)
		}
	case *peerwire.Token:
		newTokenCount, err = s.payee.AcceptPayment(message.Payment)
		if observe := s.peer.observer.TokenAccepted; newTokenCount > 0 && observe != nil {
			observe(message.Payment)
		}
	}
	if err != nil {
		return classifyPaymentError(err)
	}

	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	s.heardAt = now
	switch message := message.(type) {
	case *peerwire.Heartbeat:
		return nil
	case *peerwire.Commitment:
		s.isFunded, s.relayBudget = true, s.relayBudget+pairing.OffersPerCommitment
	case *peerwire.Status:
		s.recordStatusLocked(message, now)
	case *peerwire.FindNeighbours:
		s.introduceNeighboursLocked(*message, now)
	case *peerwire.SealedOffer:
		if message.Receiver == p.credentials.keyPair.Public {
			s.handleSealedOfferLocked(message, now)
		} else {
			err = s.relayOfferLocked(message, now)
		}
	case *peerwire.SealedAnswer:
		s.routeAnswerLocked(message)
	case *peerwire.Token:
		s.recordTokensLocked(newTokenCount, now)
	case *peerwire.Interest:
		s.grantSlotLocked(now)
		err = s.subscribeLocked(message, now)
	case *peerwire.Keep:
		s.agreeToKeepLocked()
	case *peerwire.ReleaseSlot:
		s.releaseSlotLocked(now)
	case *peerwire.Request:
		if s.grantSlotLocked(now); !s.isAuthorizedLocked(now) {
			s.stopLocked(now)
		}
		err = s.enqueueRequestLocked(message, now)
	case *peerwire.SubflowOffer:
		s.answerSubflowLocked(message)
	case *peerwire.Probe:
		s.answerProbeLocked(message, now)
	case *peerwire.Echo:
		s.recordEchoLocked(message, now)
	case *peerwire.Goodbye, *peerwire.Settled:
		s.stopLocked(now)
	default:
		err = fmt.Errorf("%w: downloader sent message type %d", peerwire.ErrViolation, message.Type())
	}
	p.uploader.dispatchUploadLocked(now)
	return err
}

// classifyPaymentError marks the refusals that an honest payer cannot cause. A
// stale handle, key or price only ends the pair, as does a repeated commitment:
// its release through the gateway may have overtaken it.
func classifyPaymentError(err error) error {
	for _, forgery := range []error{payword.ErrBadSignature, payword.ErrBadToken, client.ErrWrongPayer} {
		if errors.Is(err, forgery) {
			return fmt.Errorf("%w: %w", peerwire.ErrViolation, err)
		}
	}
	return err
}

func (s *sink) recordTokensLocked(count int, now time.Time) {
	if count > 0 {
		s.tokenCount, s.refusedSince = s.tokenCount+int64(count), time.Time{}
		s.paidAt, s.owedSince, s.tradedCount = now, now, s.tradedCount+1
		s.pacer.recordTokens(s.tokenCount, s.probes.minRoundTrip, s.peer.uploader.getUploadRateLocked(), now)
		s.proposeSubflowLocked(now)
	}
}

// isAuthorizedLocked reports whether the downloader's last ticket still allows the subscribed track.
func (s *sink) isAuthorizedLocked(now time.Time) bool {
	return s.canServeTrackLocked(s.track, now) && s.hasValidTicketLocked(now.Add(-ticketGracePeriod))
}

func (s *sink) isOwedTokens() bool { return payword.CountTokens(s.sentBytes) > s.tokenCount }

func (s *sink) subscribeLocked(interest *peerwire.Interest, now time.Time) error {
	if interest.Count > peerwire.MaxWindowLength {
		return fmt.Errorf("%w: interest in %d chunks, maximum %d", peerwire.ErrViolation, interest.Count, peerwire.MaxWindowLength)
	}
	if !s.canServeTrackLocked(interest.Track, now) {
		s.stopLocked(now)
		return nil
	}
	if previous := s.track; interest.Track != previous {
		s.withdrawRequestsLocked(func(track uint16) bool { return track == previous })
		s.track = interest.Track
	}
	s.have = peerwire.Have{Track: s.track, Start: interest.Start, Bitmap: make([]byte, (interest.Count+7)/8)}
	for offset := range uint32(8 * len(s.have.Bitmap)) {
		id := manifest.ChunkID{Track: s.track, Index: interest.Start + offset}
		s.have.Set(id.Index, s.peer.cache.contains(id))
	}
	s.sendHaveLocked()
	return nil
}

// recordCachedLocked adds a chunk to the next Have, if the downloader subscribed to it.
func (s *sink) recordCachedLocked(id manifest.ChunkID) {
	if id.Track == s.track {
		s.have.Set(id.Index, true)
		s.haveChanged = s.haveChanged || s.have.Contains(id.Index)
	}
}

func (s *sink) sendHaveLocked() {
	if s.haveChanged = false; s.state == pairActive {
		s.sendLocked(&s.have)
	}
}
