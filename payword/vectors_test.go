package payword_test

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/novellastream/chunkpay/payword"
)

// TestVectors pins the formats to values that a separate implementation, in
// Python, computed. docs/protocol.md lists them for other implementers.
func TestVectors(t *testing.T) {
	salt := payword.DeriveSalt(payword.SessionID{Shard: 3, Generation: 1, Number: 7}, 1, 0)
	var seed payword.Token
	for index := range seed {
		seed[index] = byte(index)
	}
	chain := payword.RestoreChain(salt, seed, 4)
	terms := payword.Terms{
		Chain: payword.ChainID{PayerShard: 3, Generation: 1, PayeeShard: 5, Sequence: 42},
		Salt:  salt, Length: 4, Price: 100, Fee: 10, Class: payword.Allowance, KeyID: 1,
		Payer: payword.AccountID(bytes.Repeat([]byte{0xaa}, 16)),
		Payee: payword.Handle{
			Account: payword.AccountID(bytes.Repeat([]byte{0xbb}, 16)),
			Nonce:   payword.Nonce(bytes.Repeat([]byte{0xcc}, 8)),
		},
	}
	anchor := payword.NewAuthenticator(bytes.Repeat([]byte{0x11}, 32)).IssueAnchor(&terms, 0, chain.Root())
	thirdToken := chain.Token(3)
	for _, vector := range []struct {
		name     string
		actual   []byte
		expected string
	}{
		{"salt", salt[:], "22e2dc05a238c188b1c0bd073dd7e0e4"},
		{"token 3", thirdToken[:], "39049dfd08ef8b0880109cfb6250b705941c308e23d9e80e24c5315f152fbd2e"},
		{"root", anchor.Token[:], "1f9ba05185e0ac144390c48941ea1c8e842e24007f7dd418e9098271c73f4036"},
		{"tag", anchor.Tag[:], "b658aec27bf8ab6529f10282a0abd061"},
	} {
		if actual := hex.EncodeToString(vector.actual); actual != vector.expected {
			t.Errorf("%s = %s, expected %s", vector.name, actual, vector.expected)
		}
	}
}
