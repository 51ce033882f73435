package hub

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

func TestCancellationsCountAsLedgerRequests(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		alice.send(&protocol.Announce{})
		rate := f.Settings.LedgerRequests
		for range rate.PerMinute {
			alice.send(gatewaytest.NewRelease(bob.findPeerID(), deriveTestAccount("alice"), deriveTestAccount("bob")), &protocol.GetBalance{})
			alice.viewer.pendingCount = 0
			time.Sleep(time.Minute / time.Duration(rate.PerMinute))
		}
		synctest.Wait()
		if count := len(f.submissions); count <= rate.PerMinute || count > rate.PerMinute+rate.Burst {
			t.Fatalf("%d ledger requests in a minute, expected %d to %d", count, rate.PerMinute+1, rate.PerMinute+rate.Burst)
		}
	})
}
