package protocol

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// Types of the replies that a gateway sends after AcceptExtensions.PackedReplies.
const (
	TypePackedJoined Type = 26
	TypePackedOpened Type = 53
)

// PackedOpened is a shorter encoding of Reply. A commitment has up to 423 bytes, so four would exceed a
// TCP segment. This encoding omits what the request has stated, and has one signature and one proof for
// all the commitments of a batch. The decoder restores each commitment in full.
type PackedOpened struct {
	Reply *Opened
	// Request is the Open that Reply answers. Only a decoder needs it.
	Request *Open
}

// Type implements Message.
func (*PackedOpened) Type() Type { return TypePackedOpened }

// Transcode implements Message.
func (m *PackedOpened) Transcode(c *codec.Codec) { m.transcode(c, false) }

// transcode encodes the payees only if hasPayees, since the request has them otherwise.
func (m *PackedOpened) transcode(c *codec.Codec, hasPayees bool) {
	limit := MaxChainsPerOpen
	if c.Decoding() {
		limit = min(limit, len(m.Request.Chains))
	}
	granted := make([]*payword.Commitment, 0, MaxChainsPerOpen)
	for index := range codec.List(c, "results", &m.Reply.Results, limit) {
		result := &m.Reply.Results[index]
		c.Uint8((*uint8)(&result.Code))
		if result.Code != CodeOK {
			continue
		}
		commitment := &result.Commitment
		if c.Decoding() {
			*commitment = m.Request.buildPartialCommitment(index)
		}
		terms := &commitment.Terms
		c.Fields(29).Uint16(&terms.Chain.PayeeShard).Uint64(&terms.Chain.Sequence).Uint16(&terms.Length).
			Uint8((*uint8)(&terms.Class)).Array16((*[16]byte)(&commitment.Anchor.Tag)).End()
		if hasPayees {
			terms.Payee.Transcode(c)
		}
		granted = append(granted, commitment)
	}
	for len(granted) > 0 && c.Err() == nil {
		granted = transcodeRange(c, granted)
	}
	m.Reply.Balance.Transcode(c)
}

// buildPartialCommitment returns the fields of the commitment on the chain at index that m determines.
func (m *Open) buildPartialCommitment(index int) payword.Commitment {
	chain := &m.Chains[index]
	return payword.Commitment{
		Terms:  payword.Terms{Salt: payword.DeriveSalt(m.Session, m.Sequence, uint8(index)), Payee: chain.Payee},
		Anchor: payword.Anchor{Token: chain.Root},
	}
}

// rangeTerms are the terms that all commitments of a range share.
type rangeTerms struct {
	payerShard, generation, keyID uint16
	price, fee                    uint32
	payer                         payword.AccountID
}

func readRangeTerms(t *payword.Terms) rangeTerms {
	return rangeTerms{t.Chain.PayerShard, t.Chain.Generation, t.KeyID, t.Price, t.Fee, t.Payer}
}

func (r *rangeTerms) writeTo(t *payword.Terms) {
	t.Chain.PayerShard, t.Chain.Generation, t.KeyID = r.payerShard, r.generation, r.keyID
	t.Price, t.Fee, t.Payer = r.price, r.fee, r.payer
}

// countRange returns how many commitments at the start of the list are consecutive leaves with equal rangeTerms.
func countRange(commitments []*payword.Commitment) int {
	shared := readRangeTerms(&commitments[0].Terms)
	for count := 1; count < len(commitments); count++ {
		if next := commitments[count]; !next.Follows(commitments[count-1]) || readRangeTerms(&next.Terms) != shared {
			return count
		}
	}
	return len(commitments)
}

// transcodeRange codes what the first range of commitments shares, and returns the commitments after it.
func transcodeRange(c *codec.Codec, commitments []*payword.Commitment) (rest []*payword.Commitment) {
	first := commitments[0]
	count, depth, shared := uint8(countRange(commitments)), uint8(len(first.Proof)), readRangeTerms(&first.Terms)
	c.Fields(33).Uint8(&count).Uint8(&first.LeafIndex).Uint8(&depth).
		Uint16(&shared.payerShard).Uint16(&shared.generation).Uint16(&shared.keyID).Uint32(&shared.price).Uint32(&shared.fee).
		Array16((*[16]byte)(&shared.payer)).End()
	c.Array(first.Signature[:])
	if c.Decoding() {
		leafCount := 1 << min(depth, 8)
		if count == 0 || int(count) > len(commitments) || leafCount > payword.CommitmentsPerSignature || int(first.LeafIndex)+int(count) > leafCount {
			c.Fail(fmt.Errorf("%w: range has %d leaves from index %d at depth %d, for %d commitments",
				codec.ErrInvalid, count, first.LeafIndex, depth, len(commitments)))
			return nil
		}
		for index, commitment := range commitments[:count] {
			shared.writeTo(&commitment.Terms)
			commitment.LeafIndex, commitment.Signature = first.LeafIndex+uint8(index), first.Signature
			commitment.Proof = make([]payword.Digest, depth)
		}
	}
	payword.VisitBoundary(first, commitments[count-1], func(node *payword.Digest) { c.Array(node[:]) })
	if c.Decoding() {
		payword.CompleteProofs(commitments[:count])
	}
	return commitments[count:]
}

// PackedJoined is a shorter encoding of Reply, whose commitments are packed as in PackedOpened.
type PackedJoined struct {
	Reply *Joined
	// Request is the Open of the Join that Reply answers. Only a decoder needs it.
	Request *Open
}

// Type implements Message.
func (*PackedJoined) Type() Type { return TypePackedJoined }

// Transcode implements Message.
func (m *PackedJoined) Transcode(c *codec.Codec) {
	m.Reply.transcodeAssignment(c)
	opened := PackedOpened{Reply: &m.Reply.Opened, Request: m.Request}
	opened.transcode(c, true)
}

// TranscodeExtension implements ExtendedMessage.
func (m *PackedJoined) TranscodeExtension(c *codec.Codec) { m.Reply.TranscodeExtension(c) }

// UnpackReply returns a PackedOpened as an Opened, a PackedJoined as a Joined, and any other
// reply unchanged. request is the Open, ReleaseOpen or Join that reply answers.
func UnpackReply(request, reply RawMessage) (RawMessage, *Error) {
	var decodedRequest, packed, unpacked Message
	switch {
	case reply.Type() == TypePackedJoined:
		join, joined := new(Join), new(Joined)
		decodedRequest, packed, unpacked = join, &PackedJoined{Reply: joined, Request: &join.Open}, joined
	case reply.Type() != TypePackedOpened:
		return reply, nil
	case request.Type() == TypeReleaseOpen:
		release, opened := new(ReleaseOpen), new(Opened)
		decodedRequest, packed, unpacked = release, &PackedOpened{Reply: opened, Request: &release.Open}, opened
	default:
		open, opened := new(Open), new(Opened)
		decodedRequest, packed, unpacked = open, &PackedOpened{Reply: opened, Request: open}, opened
	}
	if refusal := request.Decode(decodedRequest); refusal != nil {
		return nil, refusal
	}
	if refusal := reply.Decode(packed); refusal != nil {
		return nil, refusal
	}
	return AppendMessage(nil, reply.RequestID(), unpacked), nil
}
