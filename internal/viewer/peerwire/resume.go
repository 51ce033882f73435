package peerwire

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// Types of the messages with which a pair moves to another title, in the order in which they are sent:
//
//	downloader: Keep, Goodbye               uploader: Keep, Goodbye
//	downloader: Settled                     uploader: Settled, TitleShares
//	downloader: Resume                      uploader: ResumeAnswer, and then the messages of a new pair
//
// An uploader refuses by closing the connection.
const (
	TypeKeep protocol.Type = iota + 41
	TypeTitleShares
	TypeResume
	TypeResumeAnswer
)

// MaxTitleShares is the number of titles that an uploader can offer: its current one and its next one.
const MaxTitleShares = 2

// Keep precedes the Goodbye of a downloader that changes its title, and asks that the connection and the
// chains outlast Settled. An uploader that agrees repeats it before its own Goodbye.
type Keep struct{}

// Type implements protocol.Message.
func (*Keep) Type() protocol.Type { return TypeKeep }

// Transcode implements protocol.Message.
func (*Keep) Transcode(*codec.Codec) {}

// TitleShares has a public key from GenerateTitleKeyPair for each title that the uploader has
// started or expects to start. An empty list says that it has none yet, and another list may follow.
type TitleShares struct{ Shares []protocol.PeerKey }

// Type implements protocol.Message.
func (*TitleShares) Type() protocol.Type { return TypeTitleShares }

// Transcode implements protocol.Message.
func (m *TitleShares) Transcode(c *codec.Codec) {
	for index := range codec.List(c, "title shares", &m.Shares, MaxTitleShares) {
		c.Array(m.Shares[index][:])
	}
}

// Resume answers TitleShares. Share is from GenerateTitleKeyPair for the downloader's new title. Each envelope has
// an Offer without a payload, sealed to the share with the same index, and opens only if both are of one title.
type Resume struct {
	Share     protocol.PeerKey
	Envelopes []Envelope
}

// Type implements protocol.Message.
func (*Resume) Type() protocol.Type { return TypeResume }

// Transcode implements protocol.Message.
func (m *Resume) Transcode(c *codec.Codec) {
	c.Array(m.Share[:])
	for index := range codec.List(c, "envelopes", &m.Envelopes, MaxTitleShares) {
		m.Envelopes[index].Transcode(c)
	}
}

// ResumeAnswer has a ResumeStatus, sealed with the key that has opened an envelope of Resume.
type ResumeAnswer struct{ Envelope }

// Type implements protocol.Message.
func (*ResumeAnswer) Type() protocol.Type { return TypeResumeAnswer }

// ResumeStatus shows the uploader's ticket for the title of a Resume.
type ResumeStatus struct {
	Ticket protocol.Ticket
	// HasStarted accepts the offer. Without it, the uploader expects to start the title, and then answers again.
	HasStarted bool
}

// Transcode implements the binary encoding.
func (s *ResumeStatus) Transcode(c *codec.Codec) {
	s.Ticket.Transcode(c)
	c.Bool(&s.HasStarted)
}
