package payword

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// Verification errors.
var (
	ErrBadSignature = errors.New("signature does not match")
	ErrBadToken     = errors.New("token does not hash to the anchor")
)

// IndexError reports a token Index above the Length of its chain.
type IndexError struct{ Index, Length uint16 }

func (e IndexError) Error() string {
	return fmt.Sprintf("token index %d exceeds chain length %d", e.Index, e.Length)
}

// Terms are the conditions on which the ledger escrowed a chain.
type Terms struct {
	Chain ChainID `json:"chain"`
	Salt  Salt    `json:"salt"`
	// Length is the number of funded tokens. It may be less than the payer requested.
	Length uint16 `json:"length"`
	// Price is what one token costs the payer, in micro-credits.
	Price uint32 `json:"price"`
	// Fee is the part of Price that the payee does not receive.
	Fee   uint32    `json:"fee"`
	Class Class     `json:"class"`
	Payer AccountID `json:"payer"`
	Payee Handle    `json:"payee"`
	// KeyID selects both the signing key and the MAC key.
	KeyID uint16 `json:"key_id"`
}

// termsSize is the size of the encoding: Chain, the 45 bytes of the plain fields, and Payee.
const termsSize = chainIDSize + 45 + handleSize

// Transcode implements the binary encoding, which begins with Chain.
func (t *Terms) Transcode(c *codec.Codec) {
	f := t.Chain.transcodeFields(c.Fields(termsSize))
	f = f.Array16((*[16]byte)(&t.Salt)).Uint16(&t.Length).Uint32(&t.Price).Uint32(&t.Fee).Uint8((*uint8)(&t.Class))
	t.Payee.transcodeFields(f.Array16((*[16]byte)(&t.Payer))).Uint16(&t.KeyID).End()
}

// Tag is a truncated HMAC-SHA-256 that only brokers can compute.
type Tag [16]byte

// MarshalText encodes the tag in hexadecimal.
func (t Tag) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, t[:]), nil }

// UnmarshalText decodes 32 hexadecimal digits.
func (t *Tag) UnmarshalText(text []byte) error { return decodeHex("tag", t[:], text) }

// Anchor is a token that a broker has authenticated together with the terms of
// its chain. The anchor of a commitment is the root; the receipt of a redemption
// is a later anchor. Brokers hash from the anchor, so they store no tokens.
type Anchor struct {
	Index uint16 `json:"index"`
	Token Token  `json:"token"`
	Tag   Tag    `json:"tag"`
}

// Transcode implements the binary encoding.
func (a *Anchor) Transcode(c *codec.Codec) {
	c.Fields(50).Uint16(&a.Index).Array32((*[32]byte)(&a.Token)).Array16((*[16]byte)(&a.Tag)).End()
}

// Redemption claims the tokens of a chain up to Index.
type Redemption struct {
	Terms  Terms  `json:"terms"`
	Anchor Anchor `json:"anchor"`
	Index  uint16 `json:"index"`
	Token  Token  `json:"token"`
	// Final closes the chain and releases its unused escrow.
	Final bool `json:"final"`
}

// Transcode implements the binary encoding, which begins with Terms.
func (r *Redemption) Transcode(c *codec.Codec) {
	r.Terms.Transcode(c)
	r.Anchor.Transcode(c)
	c.Fields(34).Uint16(&r.Index).Array32((*[32]byte)(&r.Token)).End()
	c.Bool(&r.Final)
}

// VerifyToken checks that Token is the token at Index of the chain that
// contains Anchor. It does not check the anchor's tag; see [Authenticator].
func (r *Redemption) VerifyToken() error {
	if highest := max(r.Index, r.Anchor.Index); highest > r.Terms.Length {
		return IndexError{Index: highest, Length: r.Terms.Length}
	}
	// The token with the higher index is hashed; the other call hashes nothing.
	lowest := min(r.Index, r.Anchor.Index)
	if HashToken(r.Terms.Salt, r.Token, r.Index, lowest) != HashToken(r.Terms.Salt, r.Anchor.Token, r.Anchor.Index, lowest) {
		return ErrBadToken
	}
	return nil
}
