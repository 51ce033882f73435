package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// paymentTimeout is how long a sent chunk may stay unpaid.
	paymentTimeout = 5 * time.Second
	// sinkIdleTimeout is how long a downloader may hold a slot without paying for a chunk.
	sinkIdleTimeout = 30 * time.Second
	// maxDeclineLength limits the reason in a decline signal, in bytes.
	maxDeclineLength = 128
)

// sink is a pair in which this Peer uploads and earns.
type sink struct {
	pair
	payee *client.Payee

	// have is the subscribed range, and haveChanged whether it must be sent again.
	have        peerwire.Have
	haveChanged bool
	// queuedCount is the number of this sink's requests in uplink.queue.
	queuedCount int
	// transfer is the chunk being sent, or nil.
	transfer              *transfer
	sentBytes, tokenCount int64
	probes                probeState
	// paidAt is the time of the last new token, and owedSince that from which the
	// next one has been due. owedSince is meaningful only while tokens are owed.
	paidAt, owedSince time.Time
}

// acceptOfferLocked starts a sink for an offer, or returns the reason to decline it.
func (p *Peer) acceptOfferLocked(signal client.Signal, now time.Time) error {
	var offer peerwire.Offer
	if err := codec.Decode(slices.Clone(signal.Payload), &offer); err != nil {
		return err
	}
	transport := p.findTransport(offer.Transport)
	switch {
	case len(p.sinks) >= p.getMaxSinksLocked():
		return errors.New("no upload slot is free")
	case offer.TitleID != p.title.ID() || offer.Track != p.window.cursor.Track:
		return fmt.Errorf("the peer does not play track %d of this manifest", offer.Track)
	case transport == nil:
		return fmt.Errorf("transport %d is not supported", offer.Transport)
	case p.exclusions.isBanned(signal.Account, now):
		return errors.New("the account is banned")
	case slices.ContainsFunc(p.sinks, func(s *sink) bool { return s.account == signal.Account && s.state != pairDraining }):
		return errors.New("the account already has a pair with this peer")
	}
	if p.getTrackLocked().Premium {
		if err := checkEntitlement(offer.Entitlement, signal.Account, p.client.Parameters(), now); err != nil {
			return err
		}
	}
	s := &sink{pair: p.newPair(signal.Account, offer.Track, now), payee: p.client.NewPayee(signal.Account)}
	p.sinks = append(p.sinks, s)
	p.announceLocked(now) // A change of the spare capacity shares the frame of the answer.
	p.pairGoroutines.Go(func() {
		conn, err := s.accept(signal.Peer, transport, offer.Payload)
		if err == nil {
			err = s.runConnection(conn, s.activateLocked, s.readMessages, s.writeMessages)
		}
		s.finish("uploader", err)
		s.release()
	})
	return nil
}

func checkEntitlement(entitlement *payword.Entitlement, account payword.AccountID, parameters client.Parameters, now time.Time) error {
	if entitlement == nil || entitlement.Account != account {
		return errors.New("the track needs an entitlement of the offering account")
	}
	key := parameters.FindPublicKey(entitlement.KeyID)
	if key == nil {
		return fmt.Errorf("the entitlement has unknown key ID %d", entitlement.KeyID)
	}
	return entitlement.Verify(key, now)
}

// declineOffer is best effort: without the signal, the offer times out.
func (p *Peer) declineOffer(remote client.PeerID, reason error) {
	text := reason.Error()
	_ = p.client.SendSignal(remote, client.SignalDecline, []byte(text[:min(len(text), maxDeclineLength)]))
}

func (s *sink) accept(remote client.PeerID, transport Transport, offer []byte) (Conn, error) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	answer, accept, err := transport.Answer(ctx, offer)
	if err != nil {
		s.peer.declineOffer(remote, errors.New("the transport refused the offer"))
		return nil, err
	}
	if err := s.peer.client.SendSignal(remote, client.SignalAnswer, answer); err != nil {
		return nil, err
	}
	return accept()
}

func (s *sink) activateLocked(now time.Time) {
	s.paidAt = now
	s.sendLocked(&peerwire.Handle{Nonce: s.peer.client.Handle().Nonce})
}

func (p *Peer) broadcastHandle(handle payword.Handle) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.sinks {
		if s.state == pairActive {
			s.sendLocked(&peerwire.Handle{Nonce: handle.Nonce})
		}
	}
}

// stopLocked ends the pair in order. The writer sends Goodbye after the current chunk.
func (s *sink) stopLocked(now time.Time) {
	if s.beginDrainLocked(now) {
		s.peer.uplink.removeRequests(s)
		s.notifyWriter()
	}
}

// release removes the ended pair from the Peer and finalizes its chains.
func (s *sink) release() {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sinks = slices.DeleteFunc(p.sinks, func(other *sink) bool { return other == s })
	p.uplink.removeRequests(s)
	if s.transfer != nil {
		s.finishTransferLocked(false)
	}
	s.payee.Close()
}

// readMessages handles the downloader's messages until the connection ends.
func (s *sink) readMessages(conn Conn) error {
	reader := peerwire.NewReader(conn)
	for {
		message, err := reader.ReadMessage()
		if err == nil {
			err = s.handleMessage(message)
		}
		if err != nil {
			return err
		}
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
	switch message := message.(type) {
	case *peerwire.Commitment:
		// The chain may fund a waiting request.
	case *peerwire.Token:
		s.recordTokensLocked(newTokenCount, now)
	case *peerwire.Interest:
		err = s.subscribeLocked(message)
	case *peerwire.Request:
		err = s.enqueueRequestLocked(message, now)
	case *peerwire.Echo:
		s.recordEchoLocked(message.RequestID, now)
	case *peerwire.Goodbye:
		s.stopLocked(now)
	case *peerwire.Settled:
		err = errStopped
	default:
		err = fmt.Errorf("%w: downloader sent message type %d", peerwire.ErrViolation, message.Type())
	}
	p.dispatchUploadLocked(now)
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
		s.tokenCount += int64(count)
		s.paidAt, s.owedSince = now, now
	}
}

func (s *sink) isOwedTokens() bool { return payword.CountTokens(s.sentBytes) > s.tokenCount }

func (s *sink) subscribeLocked(interest *peerwire.Interest) error {
	if interest.Count > peerwire.MaxWindowLength {
		return fmt.Errorf("%w: interest in %d chunks, maximum %d", peerwire.ErrViolation, interest.Count, peerwire.MaxWindowLength)
	}
	s.have = peerwire.Have{Start: interest.Start, Bitmap: make([]byte, (interest.Count+7)/8)}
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

// maintainSinksLocked applies the timeouts of each sink, and the upload settings.
func (p *Peer) maintainSinksLocked(now time.Time) {
	maxSinks := p.getMaxSinksLocked()
	for index, s := range p.sinks {
		s.checkTimeoutLocked(now)
		switch {
		case index >= maxSinks || p.exclusions.isBanned(s.account, now):
			s.stopLocked(now)
		case s.state != pairActive:
		case s.isOwedTokens() && now.Sub(s.owedSince) > paymentTimeout:
			s.cancel(fmt.Errorf("%d tokens are unpaid after %v", payword.CountTokens(s.sentBytes)-s.tokenCount, paymentTimeout))
		case now.Sub(s.paidAt) > sinkIdleTimeout:
			s.stopLocked(now)
		case s.haveChanged:
			s.sendHaveLocked()
		}
	}
	p.dispatchUploadLocked(now)
}
