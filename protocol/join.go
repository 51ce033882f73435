package protocol

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// Types of the messages of a join, which a gateway handles itself. Type 13 is retired.
const (
	TypeJoin Type = iota + 14
	TypeJoined
)

// MaxChainsPerJoin is the limit on the chains of a Join.
const MaxChainsPerJoin = 4

// MaxPairingDelay is the limit on Joined.PairingDelay.
const MaxPairingDelay = 55 * time.Second

// Join is a FindPeers and an Open in one exchange, for a viewer that starts to play or has
// sought. The gateway chooses the payees among the candidates.
//
// A Join uses one sequence of its session. It may be repeated through any gateway, since the
// ledger keeps the payees of the first attempt that reaches it.
type Join struct {
	CandidateCount uint8
	// Release marks the repeat by a viewer that leaves before the reply, or whose reply had Recovered. It
	// opens no chain, and the gateway releases those of earlier attempts as for ReleaseOpen.
	Release bool
	// Open is encoded without its payees.
	Open Open
}

// Type implements Message.
func (*Join) Type() Type { return TypeJoin }

// Transcode implements Message.
func (m *Join) Transcode(c *codec.Codec) {
	c.Uint8(&m.CandidateCount)
	c.Bool(&m.Release)
	m.Open.transcodeHeader(c)
	for index := range codec.List(c, "chains", &m.Open.Chains, MaxChainsPerJoin) {
		c.Array(m.Open.Chains[index].Root[:])
		c.Uint16(&m.Open.Chains[index].Length)
	}
}

// Joined answers Join.
type Joined struct {
	Peers Peers
	// Recovered reports that the chains were opened for an earlier connection, whose gateway
	// may have released them. The viewer must not pay with them, and repeats the Join with Release.
	Recovered bool
	// Payees and Opened.Results describe the first chains of the Join. The others got no payee.
	Payees []PeerID
	Opened Opened
	// PairingDelayMillis is the time for which the viewer offers no pair, during a surge of joiners. It is in the extension.
	PairingDelayMillis uint16
}

// PairingDelay returns PairingDelayMillis as a duration.
func (m *Joined) PairingDelay() time.Duration {
	return time.Duration(m.PairingDelayMillis) * time.Millisecond
}

// Type implements Message.
func (*Joined) Type() Type { return TypeJoined }

// Transcode implements Message.
func (m *Joined) Transcode(c *codec.Codec) {
	m.transcodeAssignment(c)
	m.Opened.Transcode(c)
}

// transcodeAssignment codes the fields before Opened.
func (m *Joined) transcodeAssignment(c *codec.Codec) {
	m.Peers.Transcode(c)
	c.Bool(&m.Recovered)
	TranscodePeerIDs(c, &m.Payees, MaxChainsPerJoin)
}

// TranscodePeerIDs implements the binary encoding of a list of at most maxCount peer IDs.
func TranscodePeerIDs(c *codec.Codec, peers *[]PeerID, maxCount int) {
	for index := range codec.List(c, "peers", peers, maxCount) {
		c.Uint64((*uint64)(&(*peers)[index]))
	}
}
