package payword

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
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
	input := appendTagInput(a.buffer[:0], terms, index, &token)
	a.mac.Reset()
	a.mac.Write(input)
	a.buffer = a.mac.Sum(input[:0])
	return Anchor{Index: index, Token: token, Tag: Tag(a.buffer)}
}

// VerifyAnchor reports whether anchor was issued for terms under this key.
func (a *Authenticator) VerifyAnchor(terms *Terms, anchor *Anchor) bool {
	expected := a.IssueAnchor(terms, anchor.Index, anchor.Token)
	return hmac.Equal(expected.Tag[:], anchor.Tag[:])
}
