// Package peerwire defines the messages between two viewers: the signalling
// payloads that set up a pair, and the stream protocol on its connection.
//
// A pair has one downloader and one uploader, and concerns one title.
// Messages use the framing of package protocol, with request ID 0.
// Only Piece is followed by raw bytes. docs/swarm.md describes the exchange.
package peerwire

import (
	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Limits of the protocol.
const (
	// MaxBodySize is the limit on a message body, in bytes.
	MaxBodySize = maxBoxSize + 128
	// MaxWindowLength is the limit on Interest.Count.
	MaxWindowLength = 512
	// MaxOutstandingRequests is the limit on a pair's unanswered requests.
	MaxOutstandingRequests = 8
	// PieceHeaderSize is the encoded size of a Piece message.
	PieceHeaderSize = protocol.HeaderSize + 13
)

// Message types. The downloader sends the first five, the uploader the next
// five, and both send Goodbye and Settled.
const (
	TypeInterest protocol.Type = iota + 2
	TypeRequest
	TypeCommitment
	TypeToken
	TypeSettled
	TypeHave
	TypePiece
	TypeNotHeld
	TypeBusy
	TypeHandle
	TypeGoodbye
)

// Interest subscribes to Have messages for Count chunks of Track from index Start. It replaces the
// previous subscription. If that had another track, the uploader answers NotHeld to the requests
// for that track that have not started.
type Interest struct {
	Track uint16
	Start uint32
	Count uint16
}

// Type implements protocol.Message.
func (*Interest) Type() protocol.Type { return TypeInterest }

// Transcode implements protocol.Message.
func (m *Interest) Transcode(c *codec.Codec) {
	c.Uint16(&m.Track)
	c.Uint32(&m.Start)
	c.Uint16(&m.Count)
}

// Have lists the subscribed chunks that the uploader holds. It replaces the
// previous Have.
type Have struct {
	Track uint16
	Start uint32
	// Bitmap has bit i%8 of byte i/8 set if chunk Start+i is held.
	Bitmap []byte
}

// Type implements protocol.Message.
func (*Have) Type() protocol.Type { return TypeHave }

// Transcode implements protocol.Message.
func (m *Have) Transcode(c *codec.Codec) {
	c.Uint16(&m.Track)
	c.Uint32(&m.Start)
	c.Bytes("have bitmap", &m.Bitmap, MaxWindowLength/8)
}

// Contains reports whether the chunk at index is listed.
func (m *Have) Contains(index uint32) bool {
	offset := index - m.Start // Wraps around to a large value if index < Start.
	return offset/8 < uint32(len(m.Bitmap)) && m.Bitmap[offset/8]&(1<<(offset%8)) != 0
}

// Set lists or unlists the chunk at index, if Bitmap covers it.
func (m *Have) Set(index uint32, held bool) {
	if offset := index - m.Start; offset/8 < uint32(len(m.Bitmap)) && m.Contains(index) != held {
		m.Bitmap[offset/8] ^= 1 << (offset % 8)
	}
}

// Request asks for one chunk. Its answer is NotHeld, Busy, or the chunk's pieces.
type Request struct {
	// Index is a result of EncodeIndex, which the answer repeats.
	Index uint32
	// TimeoutMillis is the time within which the last piece must be sent.
	TimeoutMillis uint16
	// RelayMbps is the upload capacity of a downloader whose buffer is low and that
	// has downloaders of its own, or 0. Higher values are served first.
	RelayMbps uint8
}

// Type implements protocol.Message.
func (*Request) Type() protocol.Type { return TypeRequest }

// Transcode implements protocol.Message.
func (m *Request) Transcode(c *codec.Codec) {
	c.Uint32(&m.Index)
	c.Uint16(&m.TimeoutMillis)
	c.Uint8(&m.RelayMbps)
}

// Piece is followed by Size bytes of a chunk. The pieces of a chunk are in
// order, and those of two chunks never interleave.
type Piece struct {
	Index, Offset, Size uint32
	// Subflow, unless it is 0, is the number of the subflow that carries the bytes.
	Subflow uint8
}

// Type implements protocol.Message.
func (*Piece) Type() protocol.Type { return TypePiece }

// Transcode implements protocol.Message.
func (m *Piece) Transcode(c *codec.Codec) {
	c.Uint32(&m.Index)
	c.Uint32(&m.Offset)
	c.Uint32(&m.Size)
	c.Uint8(&m.Subflow)
}

// NotHeld refuses a request for a chunk that is not in the uploader's cache.
type NotHeld struct{ Index uint32 }

// Type implements protocol.Message.
func (*NotHeld) Type() protocol.Type { return TypeNotHeld }

// Transcode implements protocol.Message.
func (m *NotHeld) Transcode(c *codec.Codec) { c.Uint32(&m.Index) }

// Busy refuses a request that the uploader cannot complete in time.
type Busy struct {
	Index uint32
	// DelayMillis is the time that the request would have taken.
	DelayMillis uint16
}

// Type implements protocol.Message.
func (*Busy) Type() protocol.Type { return TypeBusy }

// Transcode implements protocol.Message.
func (m *Busy) Transcode(c *codec.Codec) {
	c.Uint32(&m.Index)
	c.Uint16(&m.DelayMillis)
}

// Commitment precedes the tokens of its chain.
type Commitment struct{ payword.Commitment }

// Type implements protocol.Message.
func (*Commitment) Type() protocol.Type { return TypeCommitment }

// Token pays for verified chunks.
type Token struct{ client.Payment }

// Type implements protocol.Message.
func (*Token) Type() protocol.Type { return TypeToken }

// Handle gives the nonce of the uploader's handle for all later chains.
type Handle struct{ Nonce payword.Nonce }

// Type implements protocol.Message.
func (*Handle) Type() protocol.Type { return TypeHandle }

// Transcode implements protocol.Message.
func (m *Handle) Transcode(c *codec.Codec) { c.Array(m.Nonce[:]) }

// Goodbye from the downloader withdraws the requests that have not started.
// From the uploader it follows the last chunk: the downloader sends the tokens that
// it owes, and then Settled.
type Goodbye struct{}

// Type implements protocol.Message.
func (*Goodbye) Type() protocol.Type { return TypeGoodbye }

// Transcode implements protocol.Message.
func (*Goodbye) Transcode(*codec.Codec) {}

// Settled is the last message of each side. The uploader's answers the downloader's, and so confirms all
// that has preceded that. The downloader then closes the connection.
type Settled struct{}

// Type implements protocol.Message.
func (*Settled) Type() protocol.Type { return TypeSettled }

// Transcode implements protocol.Message.
func (*Settled) Transcode(*codec.Codec) {}
