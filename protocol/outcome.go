package protocol

import (
	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// TypeOutcomes is the type of Outcomes.
const TypeOutcomes Type = 16

const (
	// MaxOutcomes is the limit on Outcomes.Outcomes.
	MaxOutcomes = 32
	// ProofChunkCount is the number of verified chunks after which a pair counts as served.
	ProofChunkCount = 8
	// UnprovenChainLength limits the chains of a join to candidates without StandingProven,
	// in tokens.
	UnprovenChainLength = 64
)

// Standing summarizes the outcomes that viewers have reported of an account.
type Standing uint8

// The values of Standing. A tracker that keeps no outcomes sends only StandingUnknown.
const (
	StandingUnknown Standing = iota
	// StandingProven means that the account has mostly served the viewers that were sent to it.
	StandingProven
	// StandingSuspect means that it has mostly failed to.
	StandingSuspect
)

// Candidate.Standing is encoded in the two high bits of Candidate.Transports, which
// name no transport.
const (
	standingShift = 6
	// TransportMask holds the bits of Announce.Transports that can name a transport.
	TransportMask = 1<<standingShift - 1
)

// PairResult is what became of an offer.
type PairResult uint8

// The values of PairResult. A tracker ignores others.
const (
	// PairServed means that the uploader delivered ProofChunkCount chunks.
	PairServed PairResult = iota + 1
	// PairUnused means that the pair ended earlier, as an honest one may: it was declined,
	// did not connect, or the uploader was busy or lacked the chunks.
	PairUnused
	// PairFailed means that the uploader left a request unanswered, or broke the peer protocol.
	PairFailed
)

// Outcome is the result of an offer to a Candidate.
type Outcome struct {
	Uploader payword.AccountID
	Result   PairResult
}

// Outcomes tells the tracker of the announced title what became of its candidates. It has
// no reply. A later outcome of an uploader replaces the sender's earlier one.
type Outcomes struct{ Outcomes []Outcome }

// Type implements Message.
func (*Outcomes) Type() Type { return TypeOutcomes }

// Transcode implements Message.
func (m *Outcomes) Transcode(c *codec.Codec) {
	for index := range codec.List(c, "outcomes", &m.Outcomes, MaxOutcomes) {
		c.Array(m.Outcomes[index].Uploader[:])
		c.Uint8((*uint8)(&m.Outcomes[index].Result))
	}
}
