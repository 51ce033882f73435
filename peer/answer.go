package peer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
)

const (
	// maxDeclineLength limits the reason in a decline, in bytes.
	maxDeclineLength = 128
	// maxOfferAgeSeconds is the largest difference between Offer.SentAt of a sealed offer
	// and the time of its arrival.
	maxOfferAgeSeconds = 30
)

// errTitleNotServed is the only reason that a viewer without a valid ticket is given. A reason that depended on the
// offer would let it test guesses of the title that the Peer plays.
var errTitleNotServed = errors.New("the peer accepts no offer for this manifest and ticket")

// responder returns an answer or a decline along the path of its offer. It requires the mutex.
type responder func(isAccepted bool, payload []byte) error

// decline is best effort: without it, the offer times out.
func (respond responder) decline(reason error) {
	text := reason.Error()
	_ = respond(false, []byte(text[:min(len(text), maxDeclineLength)]))
}

// newGatewayResponder returns the responder for an offer that sender has sent through the gateway.
func newGatewayResponder(gateway *client.Client, sender client.PeerID) responder {
	return func(isAccepted bool, payload []byte) error {
		if isAccepted {
			return gateway.SendSignal(sender, client.SignalAnswer, payload)
		}
		return gateway.SendSignal(sender, client.SignalDecline, payload)
	}
}

func (p *Peer) handleGatewayOfferLocked(signal client.Signal, now time.Time) {
	p.uploader.endLostOffersLocked(signal.Account)
	respond := newGatewayResponder(p.client, signal.Peer)
	var offer peerwire.Offer
	err := codec.Decode(slices.Clone(signal.Payload), &offer)
	if err == nil {
		err = p.acceptOfferLocked(&offer, signal.Account, respond, now)
	}
	if err != nil {
		respond.decline(err)
	}
}

// handleSealedOfferLocked handles an offer to this Peer that the neighbour r has relayed.
// An offer that opens is from the holder of the key Sender, and the ticket in it binds
// that key to an account.
func (r *pair) handleSealedOfferLocked(sealed *peerwire.SealedOffer, now time.Time) {
	p := r.peer
	if !r.limiter.AllowN(now, 1) {
		return
	}
	var offer peerwire.Offer
	offerID := sealed.Nonce
	sharedKey, err := p.credentials.keyPair.DeriveSharedKey(sealed.Sender)
	if err != nil || sharedKey.Open(&sealed.Envelope, &offer) != nil || offer.Ticket.Key != sealed.Sender ||
		!p.seenOffers.admitOffer(offerID, offer.SentAt, p.credentials.ticket.ServiceTime(now).Unix()) {
		r.sendLocked(&peerwire.SealedAnswer{OfferID: offerID})
		return
	}
	respond := responder(func(isAccepted bool, payload []byte) error {
		if !r.isConnected() {
			return errUndelivered
		}
		answer := &peerwire.Answer{OfferID: offerID, Accepted: isAccepted, Payload: payload}
		r.sendLocked(&peerwire.SealedAnswer{OfferID: offerID, Envelope: sharedKey.Seal(answer)})
		return nil
	})
	if err := p.acceptOfferLocked(&offer, offer.Ticket.Account, respond, now); err != nil {
		respond.decline(err)
	}
}

// replayFilter holds the SentAt of recent sealed offers.
type replayFilter map[peerwire.Nonce]int64

// admitOffer records an offer, and reports whether id is new and sentAt is close to serviceTime.
func (f replayFilter) admitOffer(id peerwire.Nonce, sentAt, serviceTime int64) bool {
	// A new ticket can move the service time back a little, hence the factor 2.
	maps.DeleteFunc(f, func(_ peerwire.Nonce, sentAt int64) bool { return sentAt < serviceTime-2*maxOfferAgeSeconds })
	if _, isSeen := f[id]; isSeen || sentAt < serviceTime-maxOfferAgeSeconds || sentAt > serviceTime+maxOfferAgeSeconds {
		return false
	}
	f[id] = sentAt
	return true
}

// acceptOfferLocked starts a sink for an offer from account, or returns the reason to decline it.
func (p *Peer) acceptOfferLocked(offer *peerwire.Offer, account payword.AccountID, respond responder, now time.Time) error {
	// The ticket authenticates account, so it is checked before the offer may end any pair.
	if err := p.credentials.verifyTicketLocked(&offer.Ticket, account, now); err != nil {
		p.logger.Debug("offer has an invalid ticket", "account", account, "cause", err)
		return errTitleNotServed
	}
	transport := p.findTransport(offer.Transport)
	switch {
	case p.handedOver || offer.TitleID != p.title.ID():
		return errTitleNotServed
	case !p.hasTrackLocked(offer.Track):
		return fmt.Errorf("the peer neither plays nor holds track %d of this manifest", offer.Track)
	case transport == nil:
		return fmt.Errorf("transport %d is not supported", offer.Transport)
	}
	if err := p.checkOfferLocked(offer, account, now); err != nil {
		return err
	}
	s := p.addSinkLocked(offer, account, p.client.NewPayee(account), now)
	s.start(offer.Standby, func() (Conn, error) { return s.accept(transport, offer.Payload, respond) })
	return nil
}

// checkOfferLocked returns the reason why account may not have the pair that offer asks for, if any.
// The caller has verified the offer's ticket.
func (p *Peer) checkOfferLocked(offer *peerwire.Offer, account payword.AccountID, now time.Time) error {
	if err := p.credentials.checkPremium(&offer.Ticket, offer.Track); err != nil {
		return err
	}
	// One pair that is ending is allowed, as after a seek. More would hold the slots of other accounts.
	ownSinks := slices.DeleteFunc(slices.Concat(p.uploader.sinks, p.uploader.standbySinks), func(s *sink) bool { return s.account != account })
	ownSinks = slices.DeleteFunc(ownSinks, func(s *sink) bool { return s.endIfSilentLocked(now) })
	switch {
	case p.exclusions.isBanned(account, now):
		return fmt.Errorf("account %v is banned", account)
	case len(ownSinks) > 1 || len(ownSinks) == 1 && ownSinks[0].state != pairDraining:
		return fmt.Errorf("account %v already has a pair with this peer", account)
	}
	own := p.credentials.getLocality()
	if err := checkPolicies(own, &offer.Ticket.Locality); err != nil {
		return err
	}
	remote := neighbour{reachability: offer.Reachability, proximity: own.MeasureProximity(&offer.Ticket.Locality)}
	return p.uploader.checkOfferLimitsLocked(&remote, offer.Standby, now)
}

func (p *Peer) addSinkLocked(offer *peerwire.Offer, account payword.AccountID, payee *client.Payee, now time.Time) *sink {
	s := &sink{pair: p.newPair(account, offer.Track, now), payee: payee, settled: make(chan struct{})}
	s.reachability = offer.Reachability
	s.setTicketLocked(&offer.Ticket)
	p.uploader.standbySinks = append(p.uploader.standbySinks, s)
	return s
}

// start runs the sink on the connection that connect returns.
func (s *sink) start(isStandby bool, connect func() (Conn, error)) {
	p := s.peer
	greetLocked := func(now time.Time) {
		s.greetLocked(now)
		if !isStandby && s.takeSlotLocked() {
			p.announcer.announceLocked(now)
		}
	}
	p.pairGoroutines.Go(func() {
		conn, err := connect()
		if err == nil {
			err = s.runConnection(conn, greetLocked, s.readMessages, s.writeMessages)
		}
		s.finish("uploader", err)
		s.release(err)
	})
}

func (s *sink) accept(transport Transport, offer []byte, respond responder) (Conn, error) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	answer, accept, err := transport.Answer(ctx, offer)
	s.peer.mutex.Lock()
	if err != nil {
		respond.decline(errors.New("the transport refused the offer"))
	} else {
		err = respond(true, answer)
	}
	s.peer.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	conn, err := accept()
	s.recordConnection(err)
	return conn, err
}
