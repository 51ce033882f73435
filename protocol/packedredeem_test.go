package protocol_test

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// Each redemption differs from the one before in a few random bytes, so that every
// field is at some time the only one that changes.
func TestPackedRedeemKeepsEveryField(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		encoding := codec.Append(nil, new(payword.Redemption))
		sent := protocol.PackedRedeem{Shard: 7, Redemptions: make([]payword.Redemption, 1+random.IntN(protocol.MaxRedemptionsPerRedeem))}
		for index := range sent.Redemptions {
			for range random.IntN(3) {
				encoding[random.IntN(len(encoding)-1)] = byte(random.Uint32())
			}
			encoding[len(encoding)-1] = byte(random.IntN(2))
			testutil.RequireNoError(t, codec.Decode(encoding, &sent.Redemptions[index]))
		}
		var received protocol.PackedRedeem
		testutil.RequireNoError(t, codec.Decode(codec.Append(nil, &sent), &received))
		if !reflect.DeepEqual(received, sent) {
			t.Fatalf("decoded %+v, expected %+v", received, sent)
		}
	}
}

func TestPackedRedeemOmitsCommonTermsAndUnusedTokens(t *testing.T) {
	unused := payword.Redemption{Terms: payword.Terms{Price: 100, Fee: 10}, Final: true}
	used := unused
	used.Index = 9
	size := len(codec.Append(nil, &protocol.PackedRedeem{Redemptions: []payword.Redemption{used, used, unused}}))
	testutil.RequireEqual(t, "size", size, 4+168+130+96)
}
