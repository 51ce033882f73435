package protocol

import "github.com/novellastream/chunkpay/internal/base/codec"

// Types of the messages with which a viewer gets the ticket for a title that it need not have announced.
const (
	TypeIssueTitleTicket Type = iota + 22
	TypeTitleTicketIssued
)

// TitleGenerator is an X25519 point that a gateway reveals only with a ticket for its title. Two viewers that
// use it as the base of a key exchange get the same key only if they have it for the same title.
// Only gateways know the discrete logarithm of one title's generator to another's.
type TitleGenerator [32]byte

// IssueTitleTicket asks for a Ticket for Title, which the login must allow. Premium needs an
// unexpired entitlement that an Announce has shown on this connection.
type IssueTitleTicket struct {
	Key     PeerKey
	Title   string
	Premium bool
}

// Type implements Message.
func (*IssueTitleTicket) Type() Type { return TypeIssueTitleTicket }

// Transcode implements Message.
func (m *IssueTitleTicket) Transcode(c *codec.Codec) {
	c.Array(m.Key[:])
	c.String("title", &m.Title, MaxTitleLength)
	c.Bool(&m.Premium)
}

// TitleTicketIssued answers IssueTitleTicket.
type TitleTicketIssued struct {
	TicketIssued
	Generator TitleGenerator
}

// Type implements Message.
func (*TitleTicketIssued) Type() Type { return TypeTitleTicketIssued }

// Transcode implements Message.
func (m *TitleTicketIssued) Transcode(c *codec.Codec) {
	m.TicketIssued.Transcode(c)
	c.Array(m.Generator[:])
}
