package hub

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"github.com/novellastream/chunkpay/internal/gateway/locality"
	"github.com/novellastream/chunkpay/protocol"
)

// DerivePeerTicketKey returns the key with which all gateways sign a protocol.Ticket.
// It can create no credit.
func DerivePeerTicketKey(ticketSecret []byte) (ed25519.PrivateKey, error) {
	seed, err := hkdf.Key(sha256.New, ticketSecret, nil, "chunkpay peer ticket key 1", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// ticketIssuer signs tickets, in batches where that delays none.
type ticketIssuer struct {
	hub             *Hub
	unsignedTickets []unsignedTicket
	// deferredRequests wait for accessPolicy.awaitsFrozenList to become false.
	deferredRequests []ticketRequest
	generators       generatorCache
	// labeler is nil until the first ticket.
	labeler *locality.Labeler
}

// ticketRequest has an empty Title if it is a protocol.IssueTicket.
type ticketRequest struct {
	protocol.IssueTitleTicket
	viewer *viewer
	id     uint32
}

func (t *ticketIssuer) handleIssueTicket(v *viewer, message protocol.RawMessage) *protocol.Error {
	var request protocol.IssueTicket
	if refusal := message.Decode(&request); refusal != nil {
		return refusal
	}
	return t.issueTicket(ticketRequest{protocol.IssueTitleTicket{Key: request.Key}, v, message.RequestID()})
}

func (t *ticketIssuer) retryDeferredRequests() {
	requests := t.deferredRequests
	t.deferredRequests = nil
	for _, request := range requests {
		if request.viewer.closed {
			continue
		}
		if refusal := t.issueTicket(request); refusal != nil {
			t.hub.refuseRequest(request.viewer, request.id, refusal)
		}
	}
}

// issueTicket signs what the gateway has checked of the viewer. The ticket expires no later
// than the viewer's login or entitlement.
func (t *ticketIssuer) issueTicket(request ticketRequest) *protocol.Error {
	v := request.viewer
	title, isPremium, refusal := request.resolveTitle()
	if refusal != nil {
		return refusal
	}
	if t.hub.access.awaitsFrozenList(v.account.ID) {
		t.deferredRequests = append(t.deferredRequests, request)
		return nil
	}
	if !t.hub.access.hasFrozenList(v.account.ID) {
		return &protocol.Error{
			Reason: protocol.CodeUnavailable, RetryAfterMillis: 1000,
			Message: "the account's shard has had no leader since the gateway started, so the account may be frozen",
		}
	}
	ticket := protocol.Ticket{
		Account: v.account.ID, Key: request.Key, Title: protocol.DigestTitle(title), Premium: isPremium,
		ExpiresAt: min(t.hub.wallTime.Add(protocol.MaxTicketLifetime).Unix(), v.loginExpiresAt),
	}
	if ticket.Premium {
		if t.hub.hasEntitlementExpired(v) {
			return newEntitlementExpiredError(v)
		}
		ticket.ExpiresAt = min(ticket.ExpiresAt, v.entitlementExpiresAt)
	}
	if v.acceptsExtensions {
		t.getLabeler().LabelTicket(&ticket, v.locality.Locality, t.hub.wallTime.Unix())
	}
	unsigned := unsignedTicket{v, request.id, ticket, request.Title != ""}
	if v.awaitsTicket, t.unsignedTickets = true, append(t.unsignedTickets, unsigned); len(t.unsignedTickets) == protocol.MaxTicketsPerSignature {
		t.flushTickets()
	}
	return nil
}

func (t *ticketIssuer) getLabeler() *locality.Labeler {
	if t.labeler == nil {
		t.labeler = locality.NewLabeler(t.hub.PeerTicketKey.Seed())
	}
	return t.labeler
}

// unsignedTicket is a ticket that waits to be signed in a batch. The batch is signed before any other
// output to viewer, or when its output is due, so batching adds no latency.
type unsignedTicket struct {
	viewer    *viewer
	requestID uint32
	ticket    protocol.Ticket
	// needsGenerator selects the reply protocol.TitleTicketIssued.
	needsGenerator bool
}

// flushDueTickets calls flushTickets if a ticket has no other reply to wait for.
func (t *ticketIssuer) flushDueTickets() {
	if slices.ContainsFunc(t.unsignedTickets, func(unsigned unsignedTicket) bool { return !t.hub.outbox.mustHoldOutput(unsigned.viewer) }) {
		t.flushTickets()
	}
}

func (t *ticketIssuer) flushTickets() {
	batch := t.unsignedTickets
	t.unsignedTickets = batch[:0]
	for index := range batch {
		batch[index].viewer.awaitsTicket = false
	}
	t.sendTickets(batch)
	clear(batch)
}

func (t *ticketIssuer) sendTickets(batch []unsignedTicket) {
	tickets := make([]*protocol.Ticket, len(batch))
	for index := range batch {
		tickets[index] = &batch[index].ticket
	}
	protocol.SignTickets(t.hub.PeerTicketKey, tickets...)
	keys := []protocol.TicketKey{protocol.TicketKey(t.hub.PeerTicketKey.Public().(ed25519.PublicKey))}
	for _, signed := range batch {
		issued := &protocol.TicketIssued{Ticket: signed.ticket, IssuedAt: t.hub.wallTime.Unix(), Peer: signed.viewer.peer, Keys: keys}
		var reply protocol.Message = issued
		if signed.needsGenerator {
			generator := t.generators.getGenerator(t.hub.PeerTicketKey, signed.ticket.Title)
			reply = &protocol.TitleTicketIssued{TicketIssued: *issued, Generator: generator}
		}
		t.hub.outbox.sendMessage(signed.viewer, signed.requestID, reply)
	}
}
