package peerwire

import (
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/viewer/pairing"
	"github.com/novellastream/chunkpay/protocol"
)

// Types of the messages with which neighbours introduce each other and relay offers.
const (
	TypeStatus protocol.Type = iota + 13
	TypeFindNeighbours
	TypeNeighbours
	TypeSealedOffer
	TypeSealedAnswer
)

const (
	// maxBoxSize holds an Offer with the largest transport payload.
	maxBoxSize = protocol.MaxSignalSize + 384
	// minLeadChunks is how far ahead an uploader must play to be expected to fetch
	// chunks before the requester does.
	minLeadChunks = 2
)

// Status is what a viewer tells each neighbour of itself, when a pair connects and with
// each announcement. It holds no network address.
type Status struct {
	Ticket protocol.Ticket
	// Peer is where the viewer receives releases. It is 0 in Neighbours.
	Peer  protocol.PeerID
	Track uint16
	// The remaining fields are those of protocol.Announce.
	Position              uint32
	ChunksPerMinute       uint16
	HeldBehind, HeldAhead uint32
	SpareKbps             uint32
	Transports            uint8
	Reachability          protocol.Reachability
	ReclaimableKbps       uint16
}

// Type implements protocol.Message.
func (*Status) Type() protocol.Type { return TypeStatus }

// Transcode implements protocol.Message.
func (m *Status) Transcode(c *codec.Codec) {
	m.Ticket.Transcode(c)
	c.Uint64((*uint64)(&m.Peer))
	c.Uint16(&m.Track)
	c.Uint32(&m.Position)
	c.Uint16(&m.ChunksPerMinute)
	c.Uint32(&m.HeldBehind)
	c.Uint32(&m.HeldAhead)
	c.Uint32(&m.SpareKbps)
	c.Uint8(&m.Transports)
	m.Reachability.Transcode(c)
	c.Uint16(&m.ReclaimableKbps)
}

// Extrapolate returns the status after elapsed more of playback.
func (m Status) Extrapolate(elapsed time.Duration) Status {
	m.Position += uint32(elapsed.Minutes() * float64(m.ChunksPerMinute))
	return m
}

// ComputeSpareKbps returns the capacity that the viewer has for a downloader at the given proximity.
func (m *Status) ComputeSpareKbps(downloader protocol.Reachability, proximity protocol.Proximity) uint32 {
	if protocol.CanReclaim(m.Reachability, downloader, proximity) {
		return m.SpareKbps + min(uint32(m.ReclaimableKbps), ^m.SpareKbps)
	}
	return m.SpareKbps
}

// HoldsNext reports whether the viewer holds the first chunk that requester lacks, or plays
// just ahead of it.
func (m *Status) HoldsNext(requester FindNeighbours) bool {
	position, next := int64(m.Position), int64(requester.NextChunk)
	return position-int64(m.HeldBehind) <= next &&
		(next < position+int64(m.HeldAhead) || position >= int64(requester.Position)+minLeadChunks)
}

// FindNeighbours asks an uploader for those of its other neighbours that can upload to a
// viewer that plays Position of Track and lacks NextChunk.
type FindNeighbours struct {
	Track               uint16
	Position, NextChunk uint32
}

// Type implements protocol.Message.
func (*FindNeighbours) Type() protocol.Type { return TypeFindNeighbours }

// Transcode implements protocol.Message.
func (m *FindNeighbours) Transcode(c *codec.Codec) {
	c.Uint16(&m.Track)
	c.Uint32(&m.Position)
	c.Uint32(&m.NextChunk)
}

// Neighbours answers FindNeighbours.
type Neighbours struct{ Statuses []Status }

// Type implements protocol.Message.
func (*Neighbours) Type() protocol.Type { return TypeNeighbours }

// Transcode implements protocol.Message.
func (m *Neighbours) Transcode(c *codec.Codec) {
	for index := range codec.List(c, "neighbours", &m.Statuses, pairing.MaxIntroductions) {
		m.Statuses[index].Transcode(c)
	}
}

// SealedOffer travels from a downloader to one of its uploaders, which passes it on
// unchanged to the neighbour with the key Receiver. Its Nonce identifies the offer.
type SealedOffer struct {
	Sender, Receiver protocol.PeerKey
	Envelope
}

// Type implements protocol.Message.
func (*SealedOffer) Type() protocol.Type { return TypeSealedOffer }

// Transcode implements protocol.Message.
func (m *SealedOffer) Transcode(c *codec.Codec) {
	c.Array(m.Sender[:])
	c.Array(m.Receiver[:])
	m.Envelope.Transcode(c)
}

// SealedAnswer returns along the path of the offer OfferID. With an empty Box, it is the
// relay's notice that the offer was not delivered.
type SealedAnswer struct {
	OfferID Nonce
	Envelope
}

// Type implements protocol.Message.
func (*SealedAnswer) Type() protocol.Type { return TypeSealedAnswer }

// Transcode implements protocol.Message.
func (m *SealedAnswer) Transcode(c *codec.Codec) {
	c.Array(m.OfferID[:])
	m.Envelope.Transcode(c)
}
