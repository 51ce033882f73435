package hub

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

func (v *fakeViewer) expectPeersEnabled(expected bool) {
	v.fixture.t.Helper()
	var welcome protocol.Welcome
	v.expect(&welcome)
	testutil.RequireEqual(v.fixture.t, "PeersEnabled", welcome.PeersEnabled, expected)
}

func TestFrozenAccountIsExcludedFromSwarms(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		var publishers []*tracker.FrozenPublisher
		for _, service := range f.fleet.services {
			publishers = append(publishers, tracker.NewFrozenPublisher(service))
		}
		sendPages := func() {
			for _, publisher := range publishers {
				for range 4 {
					publisher.SendPages()
					f.fleet.deliverItems()
				}
			}
		}
		id := deriveTestAccount("alice")
		publishFrozen := func(brokerID int, readAt time.Time, accounts ...payword.AccountID) {
			testutil.RequireEqual(t, "omitted accounts", publishers[brokerID].PublishShard(id.Shard(f.ShardCount), f.ShardCount, accounts, readAt), 0)
			sendPages()
		}
		// The other accounts of the shard take several calls of SendPages.
		accounts := []payword.AccountID{id}
		for number := range uint64(100_000) {
			other := id
			binary.LittleEndian.PutUint64(other[4:], number)
			accounts = append(accounts, other)
		}
		alice, bob, startTime := f.joinSwarm("alice"), f.joinSwarm("bob"), time.Now()
		publishFrozen(0, startTime, accounts...)
		alice.expectPeersEnabled(false)
		bob.expectCandidateCount(0)

		publishFrozen(1, startTime.Add(-time.Second)) // A former leader has an older state.
		returning := f.fleet.addGateway().connect()
		sendPages()
		returning.send(gatewaytest.NewHello("alice"))
		returning.expectPeersEnabled(false)
		for _, v := range []*fakeViewer{alice, returning} {
			for _, request := range []protocol.Message{gatewaytest.NewAnnounce("finale"), &protocol.IssueTicket{}, &protocol.FindSeedRange{}} {
				v.send(request)
				v.expectRefusal(protocol.CodeDisabled)
			}
		}

		publishFrozen(2, time.Now())
		alice.expectPeersEnabled(true)
		alice.send(gatewaytest.NewAnnounce("finale"))
		bob.expectCandidateCount(1)
	})
}
