package protocol

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// Types of the messages with which a payee leaves.
const (
	TypeRetireHandles Type = iota + 60
	TypeHandlesRetired
)

// Limits on the lists of RetireHandles.
const (
	MaxRetiredNonces = 4
	MaxKeptChains    = 256
)

// RetireHandles states that the sender will never again accept a token under its
// handles with Nonces. For about a minute, the payer of a chain under one of them may
// then finalize it, which frees the escrow of a commitment that the sender never saw.
type RetireHandles struct {
	Nonces []payword.Nonce
	// Kept must list every chain that the sender accepted and whose final redemption is
	// not yet acknowledged. No payer may finalize those.
	Kept []payword.ChainID
}

// Type implements Message.
func (*RetireHandles) Type() Type { return TypeRetireHandles }

// Transcode implements Message.
func (m *RetireHandles) Transcode(c *codec.Codec) {
	for index := range codec.List(c, "nonces", &m.Nonces, MaxRetiredNonces) {
		c.Array(m.Nonces[index][:])
	}
	for index := range codec.List(c, "kept", &m.Kept, MaxKeptChains) {
		m.Kept[index].Transcode(c)
	}
}

// HandlesRetired answers RetireHandles.
type HandlesRetired struct{}

// Type implements Message.
func (*HandlesRetired) Type() Type { return TypeHandlesRetired }

// Transcode implements Message.
func (*HandlesRetired) Transcode(*codec.Codec) {}

// TypeReleaseOpen is the type of ReleaseOpen, which a gateway handles itself.
const TypeReleaseOpen Type = 28

// ReleaseOpen is sent by a viewer that leaves before the reply to Open. The gateway repeats
// Open, sends each commitment to its payee in a SignalRelease, and answers with Opened.
type ReleaseOpen struct {
	Open Open
	// Peers holds the address of the payee of each chain of Open.
	Peers []PeerID
}

// Type implements Message.
func (*ReleaseOpen) Type() Type { return TypeReleaseOpen }

// Transcode implements Message.
func (m *ReleaseOpen) Transcode(c *codec.Codec) {
	m.Open.Transcode(c)
	TranscodePeerIDs(c, &m.Peers, MaxChainsPerOpen)
}
