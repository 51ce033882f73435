package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// keptSink is the uploader's end of a pair between two titles.
type keptSink struct {
	connection *Connection
	conn       Conn
	account    payword.AccountID
	// earlierTitle is the title that the pair has left.
	earlierTitle protocol.TitleDigest

	// The next sink continues with these fields of the earlier one.
	payee                    *client.Payee
	sentBytes, tokenCount    int64
	relayBudget, tradedCount int
	pacer                    pairPacer

	// These are set once an envelope of Resume has opened. ticket is the uploader's own for that title.
	offer     peerwire.Offer
	ticket    *client.Ticket
	sharedKey *peerwire.SharedKey
}

// agreeToKeepLocked answers the downloader's Keep. A Peer whose connection closes with it has no next title.
func (s *sink) agreeToKeepLocked() {
	if s.isFunded && s.isConnected() && !s.isKept && !s.peer.ownsConnection {
		s.isKept = true
		s.sendLocked(&peerwire.Keep{})
	}
}

// keepLocked follows the end of the sink, and reports whether a keptSink has taken its connection and its Payee.
func (s *sink) keepLocked(cause error) bool {
	p := s.peer
	if !errors.Is(cause, errKept) {
		return false
	}
	if s.isOwedTokens() || p.suspended || !p.connection.kept.addSinks(1) {
		go s.conn.Close() //nolint:errcheck // The pair has ended. A Conn is not called under the mutex.
		return false
	}
	k := &keptSink{
		connection: p.connection, conn: s.conn, account: s.account, earlierTitle: p.credentials.swarmDigest,
		payee: s.payee, sentBytes: s.sentBytes, tokenCount: s.tokenCount, relayBudget: s.relayBudget, tradedCount: s.tradedCount,
		pacer: s.pacer,
	}
	ctx, cancel := p.connection.kept.newContext()
	go func() {
		defer p.connection.kept.addSinks(-1)
		defer cancel()
		take := context.AfterFunc(ctx, k.close)
		if err := k.resume(ctx, take); err != nil {
			p.logger.Debug("kept pair ended", "account", k.account, "cause", err)
		}
	}()
	return true
}

func (k *keptSink) close() {
	_ = k.conn.Close()
	k.payee.Close()
}

// resume starts a sink once the viewer plays the downloader's title. It calls take before it does so.
func (k *keptSink) resume(ctx context.Context, take func() bool) error {
	if err := k.negotiateTitle(ctx); err != nil {
		return err
	}
	var isAnswered bool
	var refusal error
	answer := func() bool {
		isAnswered, refusal = k.startSink(take)
		return isAnswered
	}
	if answer() {
		return refusal
	}
	if err := k.writeAnswer(false); err != nil {
		return err
	}
	if err := pollUntil(ctx, answer); err != nil {
		return err
	}
	return refusal
}

// negotiateTitle returns nil if the downloader has shown a ticket for the viewer's current or next title.
func (k *keptSink) negotiateTitle(ctx context.Context) error {
	var tickets []*client.Ticket
	hasTickets := func() bool {
		tickets = slices.DeleteFunc(k.connection.client.ListGeneratorTickets(), func(ticket *client.Ticket) bool {
			return ticket.Ticket.Title == k.earlierTitle
		})
		return len(tickets) > 0
	}
	if !hasTickets() {
		if err := writeMessage(k.conn, new(peerwire.TitleShares)); err != nil {
			return err
		}
		if err := pollUntil(ctx, hasTickets); err != nil {
			return err
		}
	}
	var keyPairs []*peerwire.KeyPair
	var shares peerwire.TitleShares
	for _, ticket := range tickets {
		keyPair, err := peerwire.GenerateTitleKeyPair(ticket.Generator)
		if err != nil {
			return err
		}
		keyPairs, shares.Shares = append(keyPairs, keyPair), append(shares.Shares, keyPair.Public)
	}
	if err := writeMessage(k.conn, &shares); err != nil {
		return err
	}
	resume, err := readExpected[*peerwire.Resume](k.conn)
	if err != nil {
		return err
	}
	for index := range min(len(keyPairs), len(resume.Envelopes)) {
		if k.sharedKey, err = keyPairs[index].DeriveSharedKey(resume.Share); err != nil {
			return err
		}
		if k.sharedKey.Open(&resume.Envelopes[index], &k.offer) == nil {
			k.ticket = tickets[index]
			verifier := credentials{swarmDigest: k.ticket.Ticket.Title, ticket: k.ticket}
			return verifier.verifyTicketLocked(&k.offer.Ticket, k.account, time.Now())
		}
	}
	return errors.New("the downloader has started another title")
}

func (k *keptSink) writeAnswer(hasStarted bool) error {
	status := &peerwire.ResumeStatus{Ticket: k.ticket.Ticket, HasStarted: hasStarted}
	return writeMessage(k.conn, &peerwire.ResumeAnswer{Envelope: k.sharedKey.Seal(status)})
}

// startSink passes the offer to the Peer of its title. isAnswered is false while no such Peer plays.
func (k *keptSink) startSink(take func() bool) (isAnswered bool, refusal error) {
	p := k.connection.getPeer()
	if p == nil {
		return false, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if p.credentials.swarmDigest != k.offer.Ticket.Title || !p.canShareLocked() || !p.hasTicketLocked(now) {
		return false, nil
	}
	// The two may start at different renditions, so the Peer need not hold the track.
	if k.offer.TitleID != p.title.ID() || int(k.offer.Track) >= len(p.title.Tracks()) {
		return true, fmt.Errorf("the peer's manifest differs, or has no track %d", k.offer.Track)
	}
	if err := p.credentials.verifyTicketLocked(&k.offer.Ticket, k.account, now); err != nil {
		return true, err
	}
	// A pair for which no slot is free is still worth keeping as a standby pair.
	needsSlot := !k.offer.Standby
	k.offer.Standby = true
	if err := p.checkOfferLocked(&k.offer, k.account, now); err != nil {
		return true, err
	}
	if !take() {
		return true, context.Canceled
	}
	k.ticket = p.credentials.ticket
	s := p.addSinkLocked(&k.offer, k.account, k.payee, now)
	s.isFunded, s.sentBytes, s.tokenCount = true, k.sentBytes, k.tokenCount
	s.relayBudget, s.tradedCount, s.pacer = k.relayBudget, k.tradedCount, k.pacer
	s.start(!needsSlot, func() (Conn, error) {
		s.closeOnEnd(k.conn)
		return k.conn, k.writeAnswer(true)
	})
	return true, nil
}
