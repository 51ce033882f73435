package peer

import (
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// handleTicket receives each of the Peer's own tickets.
func (p *Peer) handleTicket(ticket *client.Ticket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.ticket = ticket
	p.broadcastStatusLocked(now)
	p.updatePairsLocked(now)
}

// hasTicketLocked reports whether other viewers would accept the Peer's offers for the
// track that it plays.
func (p *Peer) hasTicketLocked(now time.Time) bool {
	return p.ticket.Covers(p.swarmDigest, p.getTrackLocked().Premium, now)
}

// checkTicketLocked returns an error unless ticket allows account to exchange track.
func (p *Peer) checkTicketLocked(ticket *protocol.Ticket, account payword.AccountID, track uint16, now time.Time) error {
	switch {
	case p.ticket == nil:
		return errors.New("the peer has no keys for tickets yet")
	case ticket.Account != account:
		return fmt.Errorf("the ticket is for account %v, expected %v", ticket.Account, account)
	case ticket.Title != p.swarmDigest:
		return errors.New("the ticket is for another title")
	case p.title.Tracks()[track].Premium && !ticket.Premium:
		return fmt.Errorf("track %d needs a premium ticket", track)
	}
	err := ticket.Verify(p.ticket.Keys, p.ticket.ServiceTime(now))
	if errors.Is(err, protocol.ErrTicketSignature) && p.client != nil {
		p.client.RenewTicket() // The gateways may have a new key.
	}
	return err
}

// hasValidTicketLocked reports whether the remote viewer's last verified ticket is unexpired.
func (r *pair) hasValidTicketLocked(now time.Time) bool {
	return r.ticket != nil && r.peer.ticket.ServiceTime(now).Unix() < r.ticket.ExpiresAt
}

// isEntitledLocked reports whether the Peer has an entitlement that is unexpired by the
// gateways' clock. Before the first ticket, that clock is unknown and the gateway decides.
func (p *Peer) isEntitledLocked(now time.Time) bool {
	return p.entitlement != nil && (p.ticket == nil || p.ticket.ServiceTime(now).Unix() < p.entitlement.ExpiresAt)
}
