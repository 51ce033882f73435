package protocol

import (
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// TypePackedRedeem is the type of PackedRedeem, whose reply is Redeemed.
const TypePackedRedeem Type = 48

// The flags of one packed redemption.
const (
	packedFinal uint8 = 1 << iota
	// Without packedCommonTerms, the commonTerms are those of the previous redemption.
	packedCommonTerms
	// Without packedToken, the index and the token are those of the anchor.
	packedToken
	packedFlagLimit
)

// PackedRedeem is a Redeem that omits what its redemptions repeat, which is a quarter of
// its size. Gateways forward it undecoded, so the brokers' links gain as much as the viewer's.
type PackedRedeem Redeem

// Type implements Message.
func (*PackedRedeem) Type() Type { return TypePackedRedeem }

// Transcode implements Message. The byte after the shard tells a gateway under overload
// whether the request closes a chain.
func (m *PackedRedeem) Transcode(c *codec.Codec) {
	c.Uint16(&m.Shard)
	hasFinal := hasFinalRedemption(m.Redemptions)
	c.Bool(&hasFinal)
	var common commonTerms
	for index := range codec.List(c, "redemptions", &m.Redemptions, MaxRedemptionsPerRedeem) {
		transcodePackedRedemption(c, &m.Redemptions[index], &common)
	}
}

// commonTerms are the terms that the chains of one payee usually share.
type commonTerms struct {
	generation, payeeShard, keyID uint16
	price, fee                    uint32
	payee                         payword.Handle
}

func readCommonTerms(t *payword.Terms) commonTerms {
	return commonTerms{t.Chain.Generation, t.Chain.PayeeShard, t.KeyID, t.Price, t.Fee, t.Payee}
}

func (m *commonTerms) writeTo(t *payword.Terms) {
	t.Chain.Generation, t.Chain.PayeeShard, t.KeyID = m.generation, m.payeeShard, m.keyID
	t.Price, t.Fee, t.Payee = m.price, m.fee, m.payee
}

// transcodeNumbers codes every field but the payee.
func (m *commonTerms) transcodeNumbers(c *codec.Codec) {
	c.Fields(14).Uint16(&m.generation).Uint16(&m.payeeShard).Uint16(&m.keyID).Uint32(&m.price).Uint32(&m.fee).End()
}

// transcodePackedRedemption updates common, which holds the terms of the previous redemption.
func transcodePackedRedemption(c *codec.Codec, r *payword.Redemption, common *commonTerms) {
	t := &r.Terms
	var flags uint8
	if !c.Decoding() {
		if r.Final {
			flags |= packedFinal
		}
		if own := readCommonTerms(t); own != *common {
			flags, *common = flags|packedCommonTerms, own
		}
		if r.Index != r.Anchor.Index || r.Token != r.Anchor.Token {
			flags |= packedToken
		}
	}
	c.Fields(46).Uint8(&flags).Uint16(&t.Chain.PayerShard).Uint64(&t.Chain.Sequence).Array16((*[16]byte)(&t.Salt)).
		Uint16(&t.Length).Uint8((*uint8)(&t.Class)).Array16((*[16]byte)(&t.Payer)).End()
	if flags >= packedFlagLimit {
		c.Fail(fmt.Errorf("redemption has flags %#x, expected less than %#x", flags, packedFlagLimit))
	}
	r.Anchor.Transcode(c)
	if flags&packedCommonTerms != 0 {
		common.transcodeNumbers(c)
		common.payee.Transcode(c)
	}
	if c.Decoding() {
		common.writeTo(t)
		r.Index, r.Token, r.Final = r.Anchor.Index, r.Anchor.Token, flags&packedFinal != 0
	}
	if flags&packedToken != 0 {
		c.Fields(34).Uint16(&r.Index).Array32((*[32]byte)(&r.Token)).End()
	}
}
