package payword

import (
	"crypto/sha256"
	"crypto/subtle"
)

// A short redemption omits the fields of its anchor that a broker can compute: the tag, and usually
// the token. Its sender proves that it knows the tags with one digest for the whole request.

// MaxImpliedTokenCount is the most hashes that a broker performs for a redemption before it has checked the tag.
const MaxImpliedTokenCount = 64

// ImpliesAnchorToken reports whether a short redemption omits the token of its anchor, which
// then follows from Token by at most MaxImpliedTokenCount hashes.
func (r *Redemption) ImpliesAnchorToken() bool {
	return r.Index >= r.Anchor.Index && r.Index-r.Anchor.Index <= MaxImpliedTokenCount
}

// DigestTags returns the first 16 bytes of the SHA-256 of the anchors' tags, in order. It
// must be a hash: in a sum or an XOR, the unknown tag of a repeated forgery would cancel out.
func DigestTags(redemptions []Redemption) Tag {
	input := make([]byte, 0, 64*len(Tag{}))
	for index := range redemptions {
		input = append(input, redemptions[index].Anchor.Tag[:]...)
	}
	digest := sha256.Sum256(input)
	return Tag(digest[:])
}

// VerifyTagDigest reports whether digest is that of the tags that [BatchAuthenticator.CheckTags] has computed.
func VerifyTagDigest(redemptions []Redemption, digest Tag) bool {
	expected := DigestTags(redemptions)
	return subtle.ConstantTimeCompare(expected[:], digest[:]) == 1
}

// hasImpliedAnchorToken reports whether the token of the anchor is computed from the redeemed one.
func (c *Check) hasImpliedAnchorToken() bool { return c.IsShort && c.Redemption.ImpliesAnchorToken() }

// computeAnchorTokens sets the anchor's token of each short redemption that omits it.
func (a *BatchAuthenticator) computeAnchorTokens(checks []Check) {
	a.jobs, a.selected = a.jobs[:0], a.selected[:0]
	for index := range checks {
		if check := &checks[index]; check.hasImpliedAnchorToken() {
			job, _ := check.Redemption.planHashing()
			a.jobs, a.selected = append(a.jobs, job), append(a.selected, check)
		}
	}
	HashTokens(a.jobs)
	for index, check := range a.selected {
		check.Redemption.Anchor.Token = a.jobs[index].Token
	}
}
