package gateway

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"

	"github.com/novellastream/chunkpay/protocol"
)

// derivePeerTicketKey returns the key with which all gateways sign a protocol.Ticket.
// It can create no credit.
func derivePeerTicketKey(ticketSecret []byte) (ed25519.PrivateKey, error) {
	seed, err := hkdf.Key(sha256.New, ticketSecret, nil, "chunkpay peer ticket key 1", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// handleIssueTicket signs what the gateway has checked of v. The ticket expires no later
// than the login or the entitlement on which it rests.
func (h *hub) handleIssueTicket(v *viewer, message protocol.RawMessage) *protocol.Error {
	var request protocol.IssueTicket
	if refusal := cmp.Or(message.Decode(&request), v.checkMembership()); refusal != nil {
		return refusal
	}
	ticket := protocol.Ticket{
		Account: v.account.id, Key: request.Key, Title: protocol.DigestTitle(v.membership.announce.Title), Premium: v.membership.announce.Premium,
		ExpiresAt: min(h.wallTime.Add(protocol.MaxTicketLifetime).Unix(), v.loginExpiresAt),
	}
	if ticket.Premium {
		if h.hasEntitlementExpired(v) {
			return protocol.Errorf(protocol.CodeNotEntitled, "the entitlement has expired")
		}
		ticket.ExpiresAt = min(ticket.ExpiresAt, v.entitlementExpiresAt)
	}
	ticket.Sign(h.peerTicketKey)
	h.sendMessage(v, message.RequestID(), &protocol.TicketIssued{
		Ticket: ticket, IssuedAt: h.wallTime.Unix(), Peer: v.peer,
		Keys: []protocol.TicketKey{protocol.TicketKey(h.peerTicketKey.Public().(ed25519.PublicKey))},
	})
	return nil
}
