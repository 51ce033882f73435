package wire

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func TestHasFinalRedemption(t *testing.T) {
	for _, expected := range []bool{false, true} {
		redeem := &protocol.Redeem{Redemptions: []payword.Redemption{{}, {Final: expected}, {}}}
		for _, message := range []protocol.Message{redeem, (*protocol.PackedRedeem)(redeem), protocol.NewShortRedeem(redeem.Redemptions)} {
			testutil.RequireEqual(t, "result", HasFinalRedemption(protocol.AppendMessage(nil, 1, message)), expected)
		}
	}
}
