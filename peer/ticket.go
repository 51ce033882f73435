package peer

import (
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// credentials holds the Peer's ticket and entitlement, and verifies other viewers' tickets.
type credentials struct {
	title       *manifest.Title
	client      *client.Client
	swarmDigest protocol.TitleDigest
	keyPair     *peerwire.KeyPair

	// ticket is nil until the gateway has issued one, and entitlement until SetEntitlement.
	ticket      *client.Ticket
	entitlement *payword.Entitlement
}

// checkTicketLocked returns an error unless ticket allows account to exchange track.
func (c *credentials) checkTicketLocked(ticket *protocol.Ticket, account payword.AccountID, track uint16, now time.Time) error {
	if err := c.checkPremium(ticket, track); err != nil {
		return err
	}
	return c.verifyTicketLocked(ticket, account, now)
}

// checkPremium returns an error if track is premium and ticket is not.
func (c *credentials) checkPremium(ticket *protocol.Ticket, track uint16) error {
	if c.title.Tracks()[track].Premium && !ticket.Premium {
		return fmt.Errorf("track %d needs a premium ticket", track)
	}
	return nil
}

// verifyTicketLocked returns an error unless ticket allows account to exchange the title.
func (c *credentials) verifyTicketLocked(ticket *protocol.Ticket, account payword.AccountID, now time.Time) error {
	if c.ticket == nil {
		return errors.New("the peer has no keys for tickets yet")
	}
	// The signature is checked first, so that the time to refuse a forged ticket does not depend on its title.
	err := ticket.Verify(c.ticket.Keys, c.ticket.ServiceTime(now))
	if errors.Is(err, protocol.ErrTicketSignature) && c.client != nil {
		c.client.RenewTicket() // The gateways may have a new key.
	}
	switch {
	case err != nil:
		return err
	case ticket.Account != account:
		return fmt.Errorf("the ticket is for account %v, expected %v", ticket.Account, account)
	case ticket.Title != c.swarmDigest:
		return fmt.Errorf("the ticket is for another title: digest %x, expected %x", ticket.Title, c.swarmDigest)
	}
	return nil
}

// hasValidTicketLocked reports whether the remote viewer's last verified ticket is unexpired.
func (r *pair) hasValidTicketLocked(now time.Time) bool {
	return r.ticket != nil && r.peer.credentials.ticket.ServiceTime(now).Unix() < r.ticket.ExpiresAt
}

// isEntitledLocked reports whether the Peer has an entitlement that is unexpired by the
// gateways' clock. Before the first ticket, that clock is unknown and the gateway decides.
func (c *credentials) isEntitledLocked(now time.Time) bool {
	return c.entitlement != nil && (c.ticket == nil || c.ticket.ServiceTime(now).Unix() < c.entitlement.ExpiresAt)
}
