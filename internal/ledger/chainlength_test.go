package ledger

import (
	"fmt"
	"testing"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// grantFirstChain returns the length that a payer with balance gets for a request of 1,000 tokens.
func grantFirstChain(t *testing.T, version uint16, balance int64) uint16 {
	d := newFixture(t, 1).startDevice(payer)
	d.applyBatch(0, func(b *Batch) { b.Append(&op.Upgrade{Version: version}) })
	d.fundAccount(payer, payword.Allowance, balance)
	return d.applyOpen(d.buildOpen(payee, 1000)).Grants[0].Length
}

func TestShortenedChainHasAPowerOfTwoAsItsLength(t *testing.T) {
	for balance, expected := range map[int64]uint16{100: 1, 37_300: 32, 51_199: 32, 51_200: 64, 1e9: 1000} {
		expectEqual(t, fmt.Sprint("length with a balance of ", balance), grantFirstChain(t, op.Version4, balance), expected)
	}
	expectEqual(t, "length at version 3", grantFirstChain(t, op.Version3, 37_300), 46)
}

func TestChainLengthShowsASmallBalanceOnlyToWithinAFactorOfTwo(t *testing.T) {
	for balance, expected := range map[int64]uint16{25_599: 16, 25_600: 32, 51_199: 32, 51_200: 64} {
		expectEqual(t, fmt.Sprint("length with a balance of ", balance), grantFirstChain(t, op.LatestVersion, balance), expected)
	}
}
