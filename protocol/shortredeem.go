package protocol

import (
	"slices"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/payword"
)

// TypeShortRedeem is the type of ShortRedeem, whose reply is Redeemed.
const TypeShortRedeem Type = 50

// The flags of one short redemption. The bits above them hold its class.
const (
	shortFinal uint8 = 1 << iota
	// Without shortCommonTerms, the commonTerms are those of the previous redemption.
	shortCommonTerms
	shortClassShift = iota
)

// ShortRedeem is a payee's Redeem without the fields that a broker can compute. A redemption takes
// about 73 bytes in place of the 130 of a PackedRedeem, so that most frames fit one TCP segment.
//
// The message has one digest in place of the anchors' tags. So if any redemption is invalid, the broker
// refuses the whole request with CodeInvalidArgument, and the sender repeats it as a PackedRedeem.
type ShortRedeem struct {
	// Payee is the sender, and is not encoded. The caller sets it before decoding.
	Payee payword.AccountID
	// TagDigest is the result of payword.DigestTags.
	TagDigest payword.Tag
	// A decoded redemption lacks the tag of its anchor, and also the anchor's token if
	// ImpliesAnchorToken holds. payword.BatchAuthenticator computes both.
	Redemptions []payword.Redemption
}

// NewShortRedeem returns the message for redemptions, whose payee must be the sender.
func NewShortRedeem(redemptions []payword.Redemption) *ShortRedeem {
	return &ShortRedeem{TagDigest: payword.DigestTags(redemptions), Redemptions: redemptions}
}

// Type implements Message.
func (*ShortRedeem) Type() Type { return TypeShortRedeem }

// Transcode implements Message. The first byte tells a gateway under overload whether the request closes a chain.
func (m *ShortRedeem) Transcode(c *codec.Codec) {
	hasFinal := hasFinalRedemption(m.Redemptions)
	c.Bool(&hasFinal)
	c.Array(m.TagDigest[:])
	common := commonTerms{payee: payword.Handle{Account: m.Payee}}
	for index := range codec.List(c, "redemptions", &m.Redemptions, MaxRedemptionsPerRedeem) {
		transcodeShortRedemption(c, &m.Redemptions[index], &common)
	}
}

func hasFinalRedemption(redemptions []payword.Redemption) bool {
	return slices.ContainsFunc(redemptions, func(r payword.Redemption) bool { return r.Final })
}

// transcodeShortRedemption updates common, which holds the terms of the previous redemption.
func transcodeShortRedemption(c *codec.Codec, r *payword.Redemption, common *commonTerms) {
	t := &r.Terms
	var flags uint8
	if !c.Decoding() {
		flags = uint8(t.Class) << shortClassShift
		if r.Final {
			flags |= shortFinal
		}
		if own := readCommonTerms(t); own != *common {
			flags, *common = flags|shortCommonTerms, own
		}
	}
	c.Fields(65).Uint8(&flags).Array16((*[16]byte)(&t.Salt)).Array16((*[16]byte)(&t.Payer)).Array32((*[32]byte)(&r.Token)).End()
	codec.Uvarint(c, &t.Chain.PayerShard)
	codec.Uvarint(c, &t.Chain.Sequence)
	codec.Uvarint(c, &t.Length)
	codec.Uvarint(c, &r.Anchor.Index)
	codec.Uvarint(c, &r.Index)
	if flags&shortCommonTerms != 0 {
		common.transcodeNumbers(c)
		c.Array(common.payee.Nonce[:])
	}
	if c.Decoding() {
		common.writeTo(t)
		t.Class, r.Final = payword.Class(flags>>shortClassShift), flags&shortFinal != 0
		r.Anchor = payword.Anchor{Index: r.Anchor.Index}
	}
	if !r.ImpliesAnchorToken() {
		c.Array(r.Anchor.Token[:])
	}
}
