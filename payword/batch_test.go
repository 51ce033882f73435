package payword

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"
)

var batchTestKey = []byte("MAC key of the batch tests")

// buildRandomRedemption returns a valid redemption whose anchor is on either side of its token.
func buildRandomRedemption(random *rand.Rand, authenticator *Authenticator) Redemption {
	terms := Terms{Chain: ChainID{Sequence: random.Uint64()}, Salt: Salt{byte(random.Uint32()), 1, 2, 3, 15: 4}, Length: uint16(1 + random.IntN(90))}
	chain := RestoreChain(terms.Salt, Token{byte(random.Uint32())}, terms.Length)
	anchorIndex, index := uint16(random.IntN(int(terms.Length)+1)), uint16(random.IntN(int(terms.Length)+1))
	return Redemption{
		Terms: terms, Anchor: authenticator.IssueAnchor(&terms, anchorIndex, chain.Token(anchorIndex)),
		Index: index, Token: chain.Token(index), Final: random.IntN(2) == 0,
	}
}

func TestCheckRedemptionsMatchesSingleChecks(t *testing.T) {
	const seed = 7
	random := rand.New(rand.NewPCG(seed, 0))
	single, batch := NewAuthenticator(batchTestKey), NewBatchAuthenticator(batchTestKey)
	for count := range 70 {
		checks := make([]Check, count)
		for index := range checks {
			r := buildRandomRedemption(random, single)
			switch random.IntN(8) {
			case 0:
				r.Token[random.IntN(len(r.Token))] ^= 1
			case 1:
				r.Anchor.Tag[random.IntN(len(r.Anchor.Tag))] ^= 1
			case 2:
				r.Terms.Price++
			case 3:
				r.Index = r.Terms.Length + 1
			}
			checks[index].Redemption = &r
		}
		batch.CheckRedemptions(checks)
		for index, check := range checks {
			r := check.Redemption
			expected := Check{Redemption: r, TagValid: single.VerifyAnchor(&r.Terms, &r.Anchor)}
			if expected.TokenValid = expected.TagValid && r.VerifyToken() == nil; expected.TokenValid && !r.Final {
				expected.ReceiptTag = single.IssueAnchor(&r.Terms, r.Index, r.Token).Tag
			}
			if check != expected {
				t.Fatalf("seed %d: check %d of %d is %+v, expected %+v", seed, index, count, check, expected)
			}
		}
	}
}

func TestTagCommitmentsMatchesSingleTags(t *testing.T) {
	commitments := make([]Commitment, 35)
	for index := range commitments {
		commitments[index].Terms.Chain.Sequence, commitments[index].Anchor.Token[5] = uint64(index), byte(index)
	}
	NewBatchAuthenticator(batchTestKey).TagCommitments(commitments)
	for index, commitment := range commitments {
		if !NewAuthenticator(batchTestKey).VerifyAnchor(&commitment.Terms, &commitment.Anchor) {
			t.Errorf("commitment %d has the invalid tag %x", index, commitment.Anchor.Tag)
		}
	}
}

func BenchmarkCheckRedemptionsOf32Tokens(b *testing.B) {
	terms := Terms{Length: 32}
	chain := NewChain(terms.Salt, terms.Length)
	anchor := NewAuthenticator(batchTestKey).IssueAnchor(&terms, 0, chain.Root())
	checks := make([]Check, 256)
	for index := range checks {
		checks[index].Redemption = &Redemption{Terms: terms, Anchor: anchor, Index: 32, Token: chain.Seed(), Final: true}
	}
	authenticator := NewBatchAuthenticator(batchTestKey)
	for b.Loop() {
		authenticator.CheckRedemptions(checks)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(checks)), "ns/redemption")
}

func BenchmarkTagAndSignCommitments(b *testing.B) {
	commitments := make([]Commitment, 256)
	authenticator, key := NewBatchAuthenticator(batchTestKey), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for b.Loop() {
		authenticator.TagCommitments(commitments)
		SignCommitments(key, commitments)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(commitments)), "ns/commitment")
}

func TestDeriveSaltsMatchesSingleSalts(t *testing.T) {
	commitments, sources := make([]Commitment, 35), make([]SaltSource, 35)
	for index := range sources {
		sources[index] = SaltSource{SessionID{Shard: 1, Generation: 2, Number: uint64(index)}, uint32(3 * index), uint8(index % 8)}
	}
	NewBatchAuthenticator(batchTestKey).DeriveSalts(commitments, sources)
	for index, source := range sources {
		if salt, expected := commitments[index].Terms.Salt, DeriveSalt(source.Session, source.Sequence, source.Position); salt != expected {
			t.Errorf("commitment %d has salt %x, expected %x", index, salt, expected)
		}
	}
}
