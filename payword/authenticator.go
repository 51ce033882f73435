package payword

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"

	"github.com/novellastream/chunkpay/internal/codec"
)

// Authenticator computes and checks the tags of anchors under one MAC key. It
// is not safe for concurrent use.
type Authenticator struct {
	mac    hash.Hash
	buffer []byte
}

// NewAuthenticator returns an Authenticator for macKey.
func NewAuthenticator(macKey []byte) *Authenticator {
	return &Authenticator{mac: hmac.New(sha256.New, macKey)}
}

// IssueAnchor returns the anchor for the token at index of the chain with the
// given terms. The caller must have verified the token.
func (a *Authenticator) IssueAnchor(terms *Terms, index uint16, token Token) Anchor {
	c := codec.NewEncoder(a.buffer[:0])
	terms.Code(&c)
	c.Uint16(&index)
	c.Array(token[:])
	a.mac.Reset()
	a.mac.Write(c.Buffer())
	a.buffer = a.mac.Sum(c.Buffer()[:0])
	return Anchor{Index: index, Token: token, Tag: Tag(a.buffer)}
}

// VerifyAnchor reports whether anchor was issued for terms under this key.
func (a *Authenticator) VerifyAnchor(terms *Terms, anchor *Anchor) bool {
	expected := a.IssueAnchor(terms, anchor.Index, anchor.Token)
	return hmac.Equal(expected.Tag[:], anchor.Tag[:])
}
