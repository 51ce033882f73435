package wire

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Each broker runs a tracker, which gateways reach over their batch connection. A
// PacketTracker is a sequence of items, each a peer ID of 8 bytes and one message. A
// viewer's request, such as protocol.FindPeers, passes unchanged under the viewer's ID,
// and a tracker answers the requests of a gateway in order.

// Types of the messages that pass only between gateways and trackers.
const (
	TypeRegister protocol.Type = iota + 96
	TypeRouteConflict
	TypeMember
	TypeLeave
	TypeRelay
	TypeSeedOffer
	// TypeFrozenPage is sent only by a broker of release 0.5; see package freezes.
	TypeFrozenPage
	// A gateway of release 0.5.0 ignores these types, as it ignores a late reply. See split.go.
	TypeSwarmPlan
	TypeSwarmSample
	TypeBacklog
)

// A protocol.PeerID consists of the route of its gateway, a serial number, and the slot of
// the connection within that gateway.
const (
	routeBits = 22
	// SerialBits is the size of the serial number.
	SerialBits = 22
	// MaxSlotCount is the limit on the connections of one gateway.
	MaxSlotCount = 1 << 20
)

// Route identifies a gateway process, which chooses it at random.
type Route uint32

// MaxRoute is the highest Route.
const MaxRoute Route = 1<<routeBits - 1

// PayeeOfRelease is the receiver of a Relay that goes to every connection of the payee of its
// protocol.SignalRelease, on any gateway. No connection has this ID.
const PayeeOfRelease protocol.PeerID = math.MaxUint64

// BuildPeerID returns the ID of a connection. It uses the low SerialBits of serial.
func BuildPeerID(route Route, slot uint32, serial uint64) protocol.PeerID {
	return protocol.PeerID(uint64(route)<<(64-routeBits) | serial%(1<<SerialBits)*MaxSlotCount | uint64(slot))
}

// FindRoute returns the route of the gateway that peer is connected to.
func FindRoute(peer protocol.PeerID) Route { return Route(peer >> (64 - routeBits)) }

// FindSlot returns the index of peer among the connections of its gateway.
func FindSlot(peer protocol.PeerID) int { return int(peer & (MaxSlotCount - 1)) }

const peerIDSize = 8

// BeginItem appends the peer ID of an item to output. The caller appends one message.
func BeginItem(output []byte, peer protocol.PeerID) []byte {
	return binary.LittleEndian.AppendUint64(output, uint64(peer))
}

// SplitItem returns the first item of items and the bytes after it.
func SplitItem(items []byte) (peer protocol.PeerID, message protocol.RawMessage, rest []byte, err error) {
	if len(items) < peerIDSize {
		return 0, nil, nil, fmt.Errorf("tracker item has %d bytes, fewer than a peer ID", len(items))
	}
	message, rest, refusal := protocol.SplitMessage(items[peerIDSize:])
	if refusal != nil {
		return 0, nil, nil, fmt.Errorf("tracker item: %w", refusal)
	}
	return protocol.PeerID(binary.LittleEndian.Uint64(items)), message, rest, nil
}

// Register is the first item of a gateway. The tracker drops the members that the
// gateway has sent before, and from then on passes it the signals for Route. If another
// instance has that route, the tracker answers with an empty TypeRouteConflict.
type Register struct {
	Route Route
	// Instance is random, and constant for a process.
	Instance uint64
}

// Type implements protocol.Message.
func (*Register) Type() protocol.Type { return TypeRegister }

// Transcode implements protocol.Message.
func (m *Register) Transcode(c *codec.Codec) {
	c.Uint32((*uint32)(&m.Route))
	c.Uint64(&m.Instance)
}

// Member is the state of the item's viewer, whose access the gateway has checked. It
// lasts until the next Member, an empty TypeLeave, or the end of the connection.
type Member struct {
	Account payword.AccountID
	// Announce is encoded without its entitlement.
	Announce protocol.Announce
	// AgeMillis is the time since the viewer sent Announce.
	AgeMillis uint32
	// OriginKiB is what the viewer has reported from the origin since the last Member.
	OriginKiB uint32
	// Locality is in the extension. Its labels are the same for all titles, and never reach a viewer.
	Locality protocol.Locality
	// Partition is in the extension. It is 0 unless the swarm has a SwarmPlan.
	Partition uint8
}

// Type implements protocol.Message.
func (*Member) Type() protocol.Type { return TypeMember }

// Transcode implements protocol.Message.
func (m *Member) Transcode(c *codec.Codec) {
	premium := m.Announce.Premium
	m.Announce.Premium = false
	m.Announce.Transcode(c)
	c.Bool(&premium)
	m.Announce.Premium = premium
	c.Fields(24).Array16((*[16]byte)(&m.Account)).Uint32(&m.AgeMillis).Uint32(&m.OriginKiB).End()
}

// TranscodeExtension implements protocol.ExtendedMessage.
func (m *Member) TranscodeExtension(c *codec.Codec) {
	if c.HasSuffix(true) {
		m.Locality.Transcode(c)
		m.Announce.Reachability.Transcode(c)
		c.Uint16(&m.Announce.ReclaimableKbps)
	}
	if c.HasSuffix(m.Partition != 0) {
		c.Uint8(&m.Partition)
	}
	if m.Partition >= MaxPartitionCount {
		c.Fail(fmt.Errorf("partition is %d, maximum %d", m.Partition, MaxPartitionCount-1))
	}
}

// SeedOffer is the protocol.FindSeedRange of the item's viewer, which need not be a member.
type SeedOffer struct {
	protocol.FindSeedRange
	Account payword.AccountID
	// Locality is as in Member.
	Locality protocol.Locality
}

// Type implements protocol.Message.
func (*SeedOffer) Type() protocol.Type { return TypeSeedOffer }

// Transcode implements protocol.Message.
func (m *SeedOffer) Transcode(c *codec.Codec) {
	m.FindSeedRange.Transcode(c)
	c.Array(m.Account[:])
}

// TranscodeExtension implements protocol.ExtendedMessage.
func (m *SeedOffer) TranscodeExtension(c *codec.Codec) {
	if c.HasSuffix(true) {
		m.Locality.Transcode(c)
		m.Reachability.Transcode(c)
	}
}

// Relay carries a signal to the item's viewer. Any tracker passes it on.
type Relay struct {
	// Signal names the sender, as the receiver will see it.
	Signal protocol.Signal
	// Title and Premium are the sender's swarm, in an offer.
	Title   []byte
	Premium bool
}

// Type implements protocol.Message.
func (*Relay) Type() protocol.Type { return TypeRelay }

// Transcode implements protocol.Message.
func (m *Relay) Transcode(c *codec.Codec) {
	m.Signal.Transcode(c)
	c.Bytes("title", &m.Title, protocol.MaxTitleLength)
	c.Bool(&m.Premium)
}

// AppendRelay is protocol.AppendMessage without its allocations.
func AppendRelay(output []byte, relay *Relay) []byte {
	encoder := codec.NewEncoder(protocol.BeginMessage(output, TypeRelay, 0))
	relay.Transcode(&encoder)
	return protocol.FinishMessage(encoder.Buffer(), len(output))
}

// DecodeRelay returns the body of message, whose bytes it aliases.
func DecodeRelay(message protocol.RawMessage) (relay Relay, err error) {
	decoder := codec.NewDecoder(message.Body())
	relay.Transcode(&decoder)
	return relay, decoder.Finish()
}

// BuildGone returns what tells the sender of a signal that receiver did not get it.
func BuildGone(receiver protocol.PeerID) *Relay {
	return &Relay{Signal: protocol.Signal{Peer: receiver, Kind: protocol.SignalGone}}
}
