package protocol_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestShortRedeemKeepsEveryFieldThatABrokerCannotCompute(t *testing.T) {
	random, payee := rand.New(rand.NewPCG(1, 2)), payword.AccountID{7}
	for range 500 {
		encoding := codec.Append(nil, new(payword.Redemption))
		redemptions := make([]payword.Redemption, 1+random.IntN(protocol.MaxRedemptionsPerRedeem))
		for index := range redemptions {
			for range random.IntN(3) {
				encoding[random.IntN(len(encoding)-1)] = byte(random.Uint32())
			}
			encoding[len(encoding)-1] = byte(random.IntN(2))
			testutil.RequireNoError(t, codec.Decode(encoding, &redemptions[index]))
			terms := &redemptions[index].Terms
			terms.Payee.Account, terms.Class = payee, terms.Class%4
		}
		// A broker decodes into memory that earlier requests have used.
		received := protocol.ShortRedeem{Payee: payee, Redemptions: slices.Clone(redemptions)}
		slices.Reverse(received.Redemptions)
		testutil.RequireNoError(t, codec.Decode(codec.Append(nil, protocol.NewShortRedeem(redemptions)), &received))
		testutil.RequireEqual(t, "digest", received.TagDigest, payword.DigestTags(redemptions))
		for index, expected := range redemptions {
			if expected.Anchor.Tag = (payword.Tag{}); expected.ImpliesAnchorToken() {
				expected.Anchor.Token = payword.Token{}
			}
			testutil.RequireEqual(t, "redemption", received.Redemptions[index], expected)
		}
	}
}

func TestShortRedemptionTakes73Bytes(t *testing.T) {
	terms := payword.Terms{Chain: payword.ChainID{PayerShard: 15, Sequence: 1_000_000}, Length: 256, Price: 100, Fee: 10}
	redemptions := slices.Repeat([]payword.Redemption{{Terms: terms, Anchor: payword.Anchor{Index: 20}, Index: 35}}, 10)
	testutil.RequireEqual(t, "size", len(codec.Append(nil, protocol.NewShortRedeem(redemptions))), 18+22+10*73)
}

func FuzzShortRedeem(f *testing.F) {
	f.Add(codec.Append(nil, protocol.NewShortRedeem([]payword.Redemption{{Index: 3}, {Terms: payword.Terms{Price: 1}, Index: 900, Final: true}})))
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, second protocol.ShortRedeem
		if codec.Decode(body, &first) != nil {
			return
		}
		testutil.RequireNoError(t, codec.Decode(codec.Append(nil, &first), &second))
		if first.TagDigest != second.TagDigest || !slices.Equal(first.Redemptions, second.Redemptions) {
			t.Errorf("decoded %+v, and then %+v", first, second)
		}
	})
}
