package protocol

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// Types of the ticket messages, which a gateway handles itself.
const (
	TypeIssueTicket Type = iota + 11
	TypeTicketIssued
)

const (
	// MaxTicketLifetime is the longest time from the issue of a Ticket to its expiry.
	MaxTicketLifetime = 10 * time.Minute
	// MaxTicketKeys is the limit on TicketIssued.Keys.
	MaxTicketKeys = 4
)

// Refusals of Ticket.Verify.
var (
	ErrTicketSignature = errors.New("ticket is not signed with a known key")
	ErrTicketExpired   = errors.New("ticket has expired")
)

// PeerKey is the X25519 public key of one viewer process.
type PeerKey [32]byte

// TitleDigest stands for the title of an Announce.
type TitleDigest [16]byte

// DigestTitle returns the first 16 bytes of the SHA-256 of title.
func DigestTitle(title string) TitleDigest {
	digest := sha256.Sum256([]byte(title))
	return TitleDigest(digest[:])
}

// Ticket is a gateway's statement that the holder of Key is logged in as Account,
// and may exchange Title with other viewers. It lets two viewers authenticate each
// other with no gateway between them. A ticket is public: it grants nothing
// without the private half of Key, and no CDN accepts it.
type Ticket struct {
	Account payword.AccountID
	Key     PeerKey
	Title   TitleDigest
	// Premium states that the account is entitled to premium renditions until ExpiresAt.
	Premium bool
	// ExpiresAt is in Unix seconds, by the gateways' clock.
	ExpiresAt int64
	// Locality is zero for a connection that has not sent AcceptExtensions.
	Locality  TicketLocality
	proof     ticketProof
	Signature payword.Signature
}

// Transcode implements the binary encoding, which ends with Signature.
func (t *Ticket) Transcode(c *codec.Codec) {
	c.Array(t.Account[:])
	c.Array(t.Key[:])
	c.Array(t.Title[:])
	hasLocality := t.transcodeFlags(c)
	c.Int64(&t.ExpiresAt)
	if hasLocality {
		t.Locality.transcode(c)
	}
	for level := range t.proof.depth {
		c.Array(t.proof.siblings[level][:])
	}
	c.Array(t.Signature[:])
}

// Sign is SignTickets for t alone.
func (t *Ticket) Sign(privateKey ed25519.PrivateKey) { SignTickets(privateKey, t) }

// Verify checks the expiry against now, a time by the gateways' clock, and the
// signature against keys.
func (t *Ticket) Verify(keys []TicketKey, now time.Time) error {
	if now.Unix() >= t.ExpiresAt {
		return ErrTicketExpired
	}
	message := t.encodeRoot()
	if !slices.ContainsFunc(keys, func(key TicketKey) bool { return ed25519.Verify(key[:], message, t.Signature[:]) }) {
		return ErrTicketSignature
	}
	return nil
}

// TicketKey is an Ed25519 public key with which gateways sign tickets.
type TicketKey [ed25519.PublicKeySize]byte

// IssueTicket asks for a Ticket for the title of the connection's last accepted
// Announce. The ticket is premium if that announcement was, and may share its signature with others.
type IssueTicket struct{ Key PeerKey }

// Type implements Message.
func (*IssueTicket) Type() Type { return TypeIssueTicket }

// Transcode implements Message.
func (m *IssueTicket) Transcode(c *codec.Codec) {
	c.Array(m.Key[:])
	transcodeFormatByte(c)
}

// TicketIssued answers IssueTicket.
type TicketIssued struct {
	Ticket Ticket
	// IssuedAt is the gateway's time in Unix seconds. Viewers judge expiry from it,
	// since a device's own clock may be wrong.
	IssuedAt int64
	// Peer is the address at which this connection receives signals.
	Peer PeerID
	// Keys verifies the tickets of other viewers, the most likely key first.
	Keys []TicketKey
}

// Type implements Message.
func (*TicketIssued) Type() Type { return TypeTicketIssued }

// Transcode implements Message.
func (m *TicketIssued) Transcode(c *codec.Codec) {
	m.Ticket.Transcode(c)
	c.Int64(&m.IssuedAt)
	c.Uint64((*uint64)(&m.Peer))
	for index := range codec.List(c, "ticket keys", &m.Keys, MaxTicketKeys) {
		c.Array(m.Keys[index][:])
	}
}
