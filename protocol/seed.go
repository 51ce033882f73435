package protocol

import "github.com/novellastream/chunkpay/internal/base/codec"

// Types of the messages of directed seeding.
const (
	TypeFindSeedRange Type = iota + 24
	TypeSeedRange
)

// FindSeedRange offers idle upload capacity, and asks which chunks to fetch from the
// origin and serve. It needs no Announce.
type FindSeedRange struct {
	SpareKbps uint32
	// OnlineSeconds is how long the device expects to stay online.
	OnlineSeconds uint16
	MaxChunkCount uint16
	// Reachability is in the extension.
	Reachability Reachability
}

// Type implements Message.
func (*FindSeedRange) Type() Type { return TypeFindSeedRange }

// Transcode implements Message.
func (m *FindSeedRange) Transcode(c *codec.Codec) {
	c.Uint32(&m.SpareKbps)
	c.Uint16(&m.OnlineSeconds)
	c.Uint16(&m.MaxChunkCount)
}

// SeedRange answers FindSeedRange. Title is empty if no range is worth its origin bytes.
type SeedRange struct {
	Title      string
	Rendition  uint16
	FirstChunk uint32
	ChunkCount uint16
}

// Type implements Message.
func (*SeedRange) Type() Type { return TypeSeedRange }

// Transcode implements Message.
func (m *SeedRange) Transcode(c *codec.Codec) {
	c.String("title", &m.Title, MaxTitleLength)
	c.Uint16(&m.Rendition)
	c.Uint32(&m.FirstChunk)
	c.Uint16(&m.ChunkCount)
}
