package peerwire

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
)

// Version is the version of the peer protocol.
const Version = 3

// Offer asks an uploader for a pair. It is the payload of an offer signal, or the
// content of a SealedOffer. Through a gateway, the payload of the answer is the
// transport's own, and that of a decline is the reason, in text.
type Offer struct {
	// TitleID ensures that both ends verify against the same manifest.
	TitleID manifest.Hash
	Track   uint16
	// Ticket is the downloader's.
	Ticket protocol.Ticket
	// SentAt is in Unix seconds, by the gateways' clock. It limits the time for which an
	// uploader must remember a sealed offer in order to detect its replay.
	SentAt int64
	// Standby asks for no upload slot until the pair's first Interest.
	Standby bool
	// Reachability is the downloader's.
	Reachability protocol.Reachability
	// Transport is the peer.TransportKind that reads Payload.
	Transport uint8
	Payload   []byte
}

// Transcode implements the binary encoding.
func (o *Offer) Transcode(c *codec.Codec) {
	version := uint8(Version)
	if c.Uint8(&version); version != Version {
		c.Fail(fmt.Errorf("%w: peer protocol version %d, expected %d", codec.ErrInvalid, version, Version))
	}
	c.Array(o.TitleID[:])
	c.Uint16(&o.Track)
	o.Ticket.Transcode(c)
	c.Int64(&o.SentAt)
	c.Bool(&o.Standby)
	o.Reachability.Transcode(c)
	c.Uint8(&o.Transport)
	c.Bytes("transport payload", &o.Payload, protocol.MaxSignalSize)
}

// Answer is the content of a SealedAnswer.
type Answer struct {
	// OfferID is repeated here so that a relay cannot pass it off as the answer to another offer.
	OfferID Nonce
	// Payload is the transport's if Accepted is set, and otherwise the reason, in text.
	Accepted bool
	Payload  []byte
}

// Transcode implements the binary encoding.
func (a *Answer) Transcode(c *codec.Codec) {
	c.Array(a.OfferID[:])
	c.Bool(&a.Accepted)
	c.Bytes("transport payload", &a.Payload, protocol.MaxSignalSize)
}
