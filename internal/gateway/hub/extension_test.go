package hub

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

func TestExtensionReachesOnlyAViewerThatAcceptsIt(t *testing.T) {
	for _, acceptsExtensions := range []bool{false, true} {
		runHubTest(t, func(t *testing.T, f *hubFixture) {
			v, login := f.connect(), []protocol.Message{gatewaytest.NewHello("alice")}
			if acceptsExtensions {
				login = append(login, new(protocol.AcceptExtensions))
			}
			v.send(login...)
			v.expect(new(protocol.Welcome))
			v.expectNothing()
			v.send(new(protocol.Redeem))
			f.answerSubmissions(&protocol.Redeemed{Results: []protocol.RedeemResult{
				{CreditedCount: 2, CreditedIndex: protocol.NewKnownIndex(7)},
			}})
			testutil.RequireEqual(t, "plain type byte", v.received[0][0] == byte(protocol.TypeRedeemed), !acceptsExtensions)
			var redeemed protocol.Redeemed
			v.expect(&redeemed)
			testutil.RequireEqual(t, "credited count", redeemed.Results[0].CreditedCount, 2)
			testutil.RequireEqual(t, "index is known", redeemed.Results[0].CreditedIndex.IsKnown, acceptsExtensions)
		})
	}
}
