package payword

// Check is the verification of one redemption by a broker.
type Check struct {
	Redemption *Redemption
	// TagValid reports whether the anchor was issued for the terms.
	TagValid bool
	// TokenValid reports whether TagValid holds and VerifyToken would succeed.
	TokenValid bool
	// ReceiptTag is the tag of the redemption's index and token. It is set if
	// TokenValid holds and the redemption is not final.
	ReceiptTag Tag
}

// CountHashes returns the number of hashes that verify the token.
func (r *Redemption) CountHashes() int {
	return min(int(max(r.Index, r.Anchor.Index)-min(r.Index, r.Anchor.Index)), MaxChainLength)
}

// CheckRedemptions sets the results of checks. It hashes no token of a
// redemption whose tag is invalid.
func (a *Authenticator) CheckRedemptions(checks []Check) {
	for index := range checks {
		check := &checks[index]
		r := check.Redemption
		check.TagValid = a.VerifyAnchor(&r.Terms, &r.Anchor)
		check.TokenValid = check.TagValid && r.VerifyToken() == nil
		if check.TokenValid && !r.Final {
			check.ReceiptTag = a.IssueAnchor(&r.Terms, r.Index, r.Token).Tag
		}
	}
}

// TagCommitments sets the tag of each commitment's anchor.
func (a *Authenticator) TagCommitments(commitments []Commitment) {
	for index := range commitments {
		commitment := &commitments[index]
		commitment.Anchor = a.IssueAnchor(&commitment.Terms, commitment.Anchor.Index, commitment.Anchor.Token)
	}
}
