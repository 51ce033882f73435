package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
)

// This file is the downloader's side of signalling, and answer.go the uploader's.

// Causes of the end of a pair before its answer.
var (
	errDeclined    = errors.New("offer was declined")
	errUndelivered = errors.New("the neighbour did not deliver the offer or its answer")
)

// offerState is the signalling of a source.
type offerState struct {
	// answer has capacity 1.
	answer chan []byte
	// relay is the pair that carries the offer, from its sending until its answer. It is
	// nil for an offer through the gateway.
	relay     *pair
	offerID   peerwire.Nonce
	sharedKey *peerwire.SharedKey
	// hasReachedUploader is set once a failure would be the uploader's and not a relay's.
	hasReachedUploader bool
}

func (s *source) connect(transport Transport) (Conn, error) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	payload, connect, err := transport.Offer(ctx)
	if err == nil {
		err = s.sendOffer(transport.Kind(), payload)
	}
	if err != nil {
		return nil, err
	}
	select {
	case answer := <-s.answer:
		conn, err := connect(answer)
		s.recordConnection(err)
		s.countAttempt(conn, err)
		return conn, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (s *source) sendOffer(kind TransportKind, payload []byte) (err error) {
	p := s.peer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	now := time.Now()
	s.reachability, s.proximity = s.plan.Reachability, s.plan.Proximity
	offer := s.buildOfferLocked(now)
	offer.Transport, offer.Payload = uint8(kind), payload
	if s.plan.IsRelayed() {
		err = s.sealOfferLocked(offer, now)
	} else {
		err = p.downloader.planner.SendOffer(s.plan, codec.Append(nil, offer))
		s.hasReachedUploader = err == nil
	}
	if err == nil {
		p.statistics.OfferCount++
	}
	return err
}

// buildOfferLocked returns an offer without a transport.
func (s *source) buildOfferLocked(now time.Time) *peerwire.Offer {
	p := s.peer
	return &peerwire.Offer{
		TitleID: p.title.ID(), Track: s.track, Ticket: p.credentials.ticket.Ticket, SentAt: p.credentials.ticket.ServiceTime(now).Unix(),
		Standby: !s.plan.HasSlot(), Reachability: p.getReachabilityLocked(now),
	}
}

// sealOfferLocked sends offer through the neighbour that introduced the uploader.
func (s *source) sealOfferLocked(offer *peerwire.Offer, now time.Time) error {
	p, relay, ticket := s.peer, s.plan.Relay.Link.(*source), s.plan.Ticket
	if err := p.credentials.checkTicketLocked(ticket, s.account, s.track, now); err != nil {
		return fmt.Errorf("introduction: %w", err)
	}
	if !relay.isConnected() {
		return errUndelivered
	}
	sharedKey, err := p.credentials.keyPair.DeriveSharedKey(ticket.Key)
	if err != nil {
		return fmt.Errorf("introduction: %w", err)
	}
	s.sharedKey = sharedKey
	s.setTicketLocked(ticket)
	sealed := &peerwire.SealedOffer{Sender: p.credentials.keyPair.Public, Receiver: ticket.Key, Envelope: s.sharedKey.Seal(offer)}
	s.relay, s.offerID = &relay.pair, sealed.Nonce
	relay.sendLocked(sealed)
	return nil
}

func (s *source) openAnswerLocked(sealed *peerwire.SealedAnswer) {
	s.relay = nil
	var answer peerwire.Answer
	if s.sharedKey.Open(&sealed.Envelope, &answer) != nil || answer.OfferID != s.offerID {
		s.cancel(errUndelivered)
		return
	}
	s.hasReachedUploader = true
	s.handleAnswerLocked(answer.Accepted, answer.Payload)
}

func (s *source) handleAnswerLocked(isAccepted bool, payload []byte) {
	if !isAccepted {
		s.cancel(fmt.Errorf("%w: %q", errDeclined, payload[:min(len(payload), maxDeclineLength)]))
		return
	}
	select {
	case s.answer <- slices.Clone(payload):
	default:
	}
}

// handleSignal dispatches a signal from the gateway.
func (p *Peer) handleSignal(signal client.Signal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if signal.Kind == client.SignalOffer {
		p.handleGatewayOfferLocked(signal, time.Now())
		return
	}
	for _, s := range p.downloader.sources {
		if s.state == pairConnecting && !s.plan.IsRelayed() && s.plan.Peer == signal.Peer {
			s.handleAnswerLocked(signal.Kind == client.SignalAnswer, signal.Payload)
		}
	}
}
