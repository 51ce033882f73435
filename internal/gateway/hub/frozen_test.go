package hub

import (
	"encoding/binary"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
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
		id := deriveTestAccount("alice")
		accounts := []payword.AccountID{id}
		for number := range uint64(100_000) {
			other := id
			binary.LittleEndian.PutUint64(other[4:], number)
			accounts = append(accounts, other)
		}
		slices.SortFunc(accounts, payword.AccountID.Compare)
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		f.ApplyFrozenList(id.Shard(f.ShardCount), accounts)
		f.fleet.deliverItems()
		alice.expectPeersEnabled(false)
		bob.expectCandidateCount(0)

		otherGateway := f.fleet.addGateway()
		otherGateway.ApplyFrozenList(id.Shard(f.ShardCount), accounts)
		returning := otherGateway.connect()
		returning.send(gatewaytest.NewHello("alice"))
		returning.expectPeersEnabled(false)
		for _, v := range []*fakeViewer{alice, returning} {
			for _, request := range []protocol.Message{gatewaytest.NewAnnounce("finale"), &protocol.IssueTicket{}, &protocol.FindSeedRange{}} {
				v.send(request)
				v.expectRefusal(protocol.CodeDisabled)
			}
		}

		f.ApplyFrozenList(id.Shard(f.ShardCount), nil)
		alice.expectPeersEnabled(true)
		alice.send(gatewaytest.NewAnnounce("finale"))
		bob.expectCandidateCount(1)
	})
}

func TestStartingGatewayDefersTicketsUntilItKnowsTheFrozenAccounts(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.FrozenListTimeout = 3 * time.Second
		clear(f.access.frozenLists)
		frozenID := deriveTestAccount("frozen")
		shard := frozenID.Shard(f.ShardCount)
		joinOnShard := func(isSameShard bool) *fakeViewer {
			for index := 0; ; index++ {
				if name := strconv.Itoa(index); (deriveTestAccount(name).Shard(f.ShardCount) == shard) == isSameShard {
					return f.joinSwarm(name)
				}
			}
		}
		frozen, honest, withoutLeader := f.joinSwarm("frozen"), joinOnShard(true), joinOnShard(false)
		for _, v := range []*fakeViewer{frozen, honest, withoutLeader} {
			v.send(&protocol.IssueTicket{})
		}
		f.ApplyFrozenList(shard, []payword.AccountID{frozenID})
		frozen.expectPeersEnabled(false)
		frozen.expectRefusal(protocol.CodeDisabled)
		var issued protocol.TicketIssued
		honest.expect(&issued)
		testutil.RequireEqual(t, "lifetime", time.Duration(issued.Ticket.ExpiresAt-issued.IssuedAt)*time.Second, protocol.MaxTicketLifetime)

		time.Sleep(f.FrozenListTimeout)
		f.sweeper.sweepViewers()
		withoutLeader.expectRefusal(protocol.CodeUnavailable)
	})
}

func TestChangeAnywhereInTheListReachesItsViewer(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		id, alice := deriveTestAccount("alice"), f.joinSwarm("alice")
		lower, higher := payword.AccountID{}, payword.AccountID{0xff, 0xff, 0xff}
		neighbours := [][]payword.AccountID{nil, {lower}, {higher}, {lower, higher}}
		for _, before := range neighbours {
			for _, after := range neighbours {
				f.ApplyFrozenList(id.Shard(f.ShardCount), slices.SortedFunc(slices.Values(append(before, id)), payword.AccountID.Compare))
				alice.expectPeersEnabled(false)
				f.ApplyFrozenList(id.Shard(f.ShardCount), after)
				alice.expectPeersEnabled(true)
			}
		}
	})
}
