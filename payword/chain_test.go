package payword_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/novellastream/chunkpay/payword"
)

func TestEveryTokenHashesToItsPredecessor(t *testing.T) {
	salt := payword.Salt{1}
	for _, length := range []uint16{1, 31, 32, 33, 100, payword.MaxChainLength} {
		chain := payword.NewChain(salt, length)
		for index := length; index > 0; index-- {
			if payword.HashToken(salt, chain.Token(index), index, index-1) != chain.Token(index-1) {
				t.Fatalf("length %d: token %d does not hash to token %d", length, index, index-1)
			}
		}
		if chain.Token(0) != chain.Root() || payword.RestoreChain(salt, chain.Seed(), length).Root() != chain.Root() {
			t.Errorf("length %d: token 0, the root and the restored root differ", length)
		}
	}
}

func TestAppendedChainsMatchTheirSeedsAtAnyCursor(t *testing.T) {
	var specs []payword.ChainSpec
	for index, length := range []uint16{0, 1, 2, 8, 8, 16, 17, 100, 256, 256, 256, 257, 1000, payword.MaxChainLength, payword.MaxChainLength} {
		specs = append(specs, payword.ChainSpec{Salt: payword.Salt{byte(index)}, Length: length})
	}
	random, seeds := rand.New(rand.NewPCG(1, 2)), map[payword.Token]bool{{}: true}
	for chainIndex, chain := range payword.AppendChains(nil, specs...) {
		salt, length := specs[chainIndex].Salt, specs[chainIndex].Length
		expected := append(make([]payword.Token, length), chain.Seed())
		for index := length; index > 0; index-- {
			expected[index-1] = payword.HashToken(salt, expected[index], index, index-1)
		}
		if chain.Root() != expected[0] || seeds[chain.Seed()] {
			t.Fatalf("length %d: root is %x, expected %x; seed is zero or repeated: %t", length, chain.Root(), expected[0], seeds[chain.Seed()])
		}
		seeds[chain.Seed()] = true
		for _, maxStride := range []int{1, 5, 300} {
			for index := uint16(1); index <= length; index += uint16(random.IntN(maxStride + 1)) {
				if token := chain.AdvanceTo(index); token != expected[index] {
					t.Fatalf("length %d, strides up to %d: token %d is %x, expected %x", length, maxStride, index, token, expected[index])
				}
				if other := uint16(random.IntN(len(expected))); maxStride > 1 && chain.Token(other) != expected[other] {
					t.Fatalf("length %d, cursor %d: token %d is %x, expected %x", length, index, other, chain.Token(other), expected[other])
				}
			}
		}
	}
}

func BenchmarkGenerateFourChains(b *testing.B) {
	chains, spec := make([]payword.Chain, 0, 4), payword.ChainSpec{Length: 256}
	for b.Loop() {
		for _, chain := range payword.AppendChains(chains, spec, spec, spec, spec) {
			chain.Root()
		}
	}
}

func TestVerifyToken(t *testing.T) {
	terms := payword.Terms{Salt: payword.Salt{1}, Length: 10}
	chain := payword.NewChain(terms.Salt, 12)
	otherSaltChain := payword.RestoreChain(payword.Salt{2}, chain.Seed(), 12)
	for _, testCase := range []struct {
		name        string
		index       uint16
		token       payword.Token
		expectedErr error
	}{
		{"index above the anchor", 10, chain.Token(10), nil},
		{"index of the anchor", 4, chain.Token(4), nil},
		{"index below the anchor", 2, chain.Token(2), nil},
		{"token claimed at a higher index", 6, chain.Token(5), payword.ErrBadToken},
		{"invented token at the anchor", 4, payword.Token{9}, payword.ErrBadToken},
		{"invented token below the anchor", 2, payword.Token{9}, payword.ErrBadToken},
		{"token under another salt", 10, otherSaltChain.Token(10), payword.ErrBadToken},
		{"index above the funded length", 11, chain.Token(11), payword.IndexError{Index: 11, Length: 10}},
	} {
		redemption := payword.Redemption{
			Terms: terms, Anchor: payword.Anchor{Index: 4, Token: chain.Token(4)}, Index: testCase.index, Token: testCase.token,
		}
		if err := redemption.VerifyToken(); !errors.Is(err, testCase.expectedErr) {
			t.Errorf("%s: VerifyToken = %v, expected %v", testCase.name, err, testCase.expectedErr)
		}
	}
}

func BenchmarkHash32Tokens(b *testing.B) {
	for b.Loop() {
		payword.HashToken(payword.Salt{}, payword.Token{}, 32, 0)
	}
}
