package payword

import "testing"

func TestCheckTagsHashesAtMostTheImpliedTokens(t *testing.T) {
	terms := Terms{Length: MaxChainLength}
	chain := NewChain(terms.Salt, terms.Length)
	for _, testCase := range []struct {
		anchorIndex, index uint16
		isHashed           bool
	}{{5, 5, true}, {5, 5 + MaxImpliedTokenCount, true}, {5, 6 + MaxImpliedTokenCount, false}, {0, MaxChainLength, false}, {5, 4, false}} {
		redemption := Redemption{Terms: terms, Anchor: Anchor{Index: testCase.anchorIndex}, Index: testCase.index, Token: chain.Token(testCase.index)}
		checks := []Check{{Redemption: &redemption, IsShort: true}}
		// Without a digest, no short redemption is valid.
		NewBatchAuthenticator(batchTestKey).CheckRedemptions(checks)
		if isHashed := redemption.Anchor.Token == chain.Token(testCase.anchorIndex); isHashed != testCase.isHashed {
			t.Errorf("%+v: the anchor's token is computed: %v", testCase, isHashed)
		}
		if expected := (Check{Redemption: &redemption, IsShort: true}); checks[0] != expected {
			t.Errorf("%+v: check is %+v, expected no result", testCase, checks[0])
		}
	}
}
