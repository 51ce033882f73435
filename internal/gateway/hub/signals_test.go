package hub

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

func TestSilentReleaseIsDeliveredAtOnceAndGetsNoSignalGone(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		payer, payee := f.joinSwarm("alice"), f.joinSwarm("bob")
		payer.send(&protocol.AcceptExtensions{SilentReleases: true})
		payee.send(&protocol.AcceptExtensions{SilentReleases: true})
		release := gatewaytest.NewRelease(payee.findPeerID(), deriveTestAccount("alice"), deriveTestAccount("bob"))
		payer.send(release)
		payee.expectSignal(protocol.SignalRelease)
		payee.disconnect()
		payer.send(release)
		payer.expectNothing()
		payer.send(newOffer(payee))
		payer.expectSignal(protocol.SignalGone)
	})
}
