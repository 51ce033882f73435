package peerwire

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Version is the version of the peer protocol.
const Version = 1

// Offer is the payload of an offer signal. The payload of the answer is the
// transport's own, and that of a decline is the reason, in text.
type Offer struct {
	// TitleID ensures that both ends verify against the same manifest.
	TitleID manifest.Hash
	Track   uint16
	// Entitlement is required for a premium track.
	Entitlement *payword.Entitlement
	// Transport is the peer.TransportKind that reads Payload.
	Transport uint8
	Payload   []byte
}

// Code implements the binary encoding.
func (o *Offer) Code(c *codec.Codec) {
	version := uint8(Version)
	if c.Uint8(&version); version != Version {
		c.Fail(fmt.Errorf("%w: peer protocol version %d, expected %d", codec.ErrInvalid, version, Version))
	}
	c.Array(o.TitleID[:])
	c.Uint16(&o.Track)
	entitled := o.Entitlement != nil
	if c.Bool(&entitled); entitled {
		if c.Decoding() {
			o.Entitlement = new(payword.Entitlement)
		}
		o.Entitlement.Code(c)
	}
	c.Uint8(&o.Transport)
	c.Bytes("transport payload", &o.Payload, protocol.MaxSignalSize)
}
