package wire

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// Types of the ledger request that a gateway makes for a protocol.Join, and of its reply.
const (
	TypeOpenAssigned protocol.Type = iota + 84
	TypeAssignedOpened
)

// Assignment says where the viewers of a join's chains are connected.
type Assignment struct {
	Payer protocol.PeerID
	// Payees has an element for each of the first chains. The other chains are not opened.
	Payees []protocol.PeerID
}

func (a *Assignment) transcode(c *codec.Codec) {
	c.Uint64((*uint64)(&a.Payer))
	protocol.TranscodePeerIDs(c, &a.Payees, protocol.MaxChainsPerJoin)
}

// OpenAssigned is the Open of a protocol.Join, with the payees that a gateway has chosen. A
// repeat may have other payees and lengths, which the ledger then ignores.
type OpenAssigned struct {
	// Open comes first, so its fields have the offsets of a protocol.Open.
	Open protocol.Open
	Assignment
}

// Type implements protocol.Message.
func (*OpenAssigned) Type() protocol.Type { return TypeOpenAssigned }

// Transcode implements protocol.Message.
func (m *OpenAssigned) Transcode(c *codec.Codec) {
	m.Open.Transcode(c)
	m.transcode(c)
}

// TypeOpenUnproven is the type of OpenUnproven, whose reply is AssignedOpened.
const TypeOpenUnproven protocol.Type = 90

// OpenUnproven is the OpenAssigned of a sealed login before its protocol.Proof. Anybody may have sent a copy of
// that login to each gateway, so a broker charges it to a separate budget. One of release 0.5.0 refuses it as malformed.
type OpenUnproven struct{ OpenAssigned }

// Type implements protocol.Message.
func (*OpenUnproven) Type() protocol.Type { return TypeOpenUnproven }

// AssignedOpened answers OpenAssigned with the outcome of its first attempt.
type AssignedOpened struct {
	Opened protocol.Opened
	Assignment
}

// Type implements protocol.Message.
func (*AssignedOpened) Type() protocol.Type { return TypeAssignedOpened }

// Transcode implements protocol.Message.
func (m *AssignedOpened) Transcode(c *codec.Codec) {
	m.Opened.Transcode(c)
	m.transcode(c)
}
