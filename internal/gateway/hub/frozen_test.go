package hub

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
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
			testutil.RequireEqual(t, "omitted accounts", publishers[brokerID].PublishShard(id.Shard(f.ShardCount), f.ShardCount, accounts, wire.FrozenPosition{}, readAt), 0)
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

func TestStartingGatewayDefersTicketsUntilItKnowsTheFrozenAccounts(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.FrozenPageTimeout = 3 * time.Second
		clear(f.access.frozenPages)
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
			v.send(&protocol.IssueTicket{Batched: true})
		}
		publisher := tracker.NewFrozenPublisher(f.fleet.services[0])
		publisher.PublishShard(shard, f.ShardCount, []payword.AccountID{frozenID}, wire.FrozenPosition{}, time.Now())
		publisher.SendPages()
		f.fleet.deliverItems()
		frozen.expectPeersEnabled(false)
		frozen.expectRefusal(protocol.CodeDisabled)
		var issued protocol.TicketIssued
		honest.expect(&issued)
		testutil.RequireEqual(t, "lifetime", time.Duration(issued.Ticket.ExpiresAt-issued.IssuedAt)*time.Second, protocol.MaxTicketLifetime)

		time.Sleep(f.FrozenPageTimeout)
		f.sweeper.sweepViewers()
		withoutLeader.expectRefusal(protocol.CodeUnavailable)
	})
}

func TestPageOfFrozenAccountsMayExceedOneMessage(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		// All of these accounts belong to one page.
		accounts := make([]payword.AccountID, 3*wire.MaxFrozenPerPage+1)
		for index := range accounts {
			binary.BigEndian.PutUint32(accounts[index][8:], uint32(index))
		}
		publisher := tracker.NewFrozenPublisher(f.fleet.services[0])
		for _, frozenCount := range []int{len(accounts), 2 * wire.MaxFrozenPerPage, 2 * wire.MaxFrozenPerPage, wire.MaxFrozenPerPage + 1, 1, len(accounts)} {
			time.Sleep(time.Second)
			testutil.RequireEqual(t, "omitted accounts", publisher.PublishShard(accounts[0].Shard(f.ShardCount), f.ShardCount, accounts[:frozenCount], wire.FrozenPosition{}, time.Now()), 0)
			publisher.SendPages()
			f.fleet.deliverItems()
			for index, id := range accounts {
				if f.access.isFrozen(id) != (index < frozenCount) {
					t.Fatalf("of %d frozen accounts, isFrozen is %t at index %d", frozenCount, f.access.isFrozen(id), index)
				}
			}
		}
	})
}

func TestOnlyThePageOfAFormerLeaderIsIgnored(t *testing.T) {
	for name, testCase := range map[string]struct {
		position   wire.FrozenPosition
		dateOffset time.Duration
		isApplied  bool
	}{
		"next leader's clock is slow":   {wire.NewFrozenPosition(1, 301), -4 * time.Second, true},
		"all clocks were corrected":     {wire.NewFrozenPosition(1, 512), -time.Hour, true},
		"restore with an earlier clock": {wire.NewFrozenPosition(2, 5), -time.Hour, true},
		"abandoned restore":             {wire.NewFrozenPosition(0, 5), time.Second, true},
		"former leader's clock is fast": {wire.NewFrozenPosition(1, 299), 9 * time.Second, false},
		"all disks were rolled back":    {wire.NewFrozenPosition(1, 200), time.Minute, true},
		"former leader":                 {wire.NewFrozenPosition(1, 299), -time.Second, false},
	} {
		for _, firstOffset := range []time.Duration{0, time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(name, " ", firstOffset), func(t *testing.T) {
				runHubTest(t, func(t *testing.T, f *hubFixture) {
					id, publisher := deriveTestAccount("alice"), tracker.NewFrozenPublisher(f.fleet.services[0])
					publish := func(position wire.FrozenPosition, offset time.Duration, accounts ...payword.AccountID) {
						publisher.PublishShard(id.Shard(f.ShardCount), f.ShardCount, accounts, position, time.Now().Add(offset))
						publisher.SendPages()
						f.fleet.deliverItems()
					}
					publish(wire.NewFrozenPosition(1, 300), firstOffset)
					publish(testCase.position, firstOffset+testCase.dateOffset, id)
					testutil.RequireEqual(t, "frozen", f.access.isFrozen(id), testCase.isApplied)
					testutil.RequireEqual(t, "unused continuations", len(f.access.continuations), 0)
				})
			})
		}
	}
}

// A broker of release 0.4 sends no position, so only the dates order its pages.
func TestFreezeFollowsAWrongDateFromTheEarlierRelease(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		id, publisher := deriveTestAccount("alice"), tracker.NewFrozenPublisher(f.fleet.services[0])
		publish := func(position wire.FrozenPosition, offset time.Duration, accounts ...payword.AccountID) {
			publisher.WithdrawShard(id.Shard(f.ShardCount))
			publisher.PublishShard(id.Shard(f.ShardCount), f.ShardCount, accounts, position, time.Now().Add(offset))
			publisher.SendPages()
			f.fleet.deliverItems()
		}
		publish(wire.FrozenPosition{}, time.Hour)
		publish(wire.FrozenPosition{}, 0, id)
		var err error
		if !f.access.isFrozen(id) {
			err = errors.New("the gateway ignores the freeze")
		}
		testutil.ExpectBug(t, "K115", err)
		publish(wire.NewFrozenPosition(0, 1), 0, id)
		testutil.RequireEqual(t, "frozen under an upgraded leader", f.access.isFrozen(id), true)
	})
}

func TestFreezeAfterAQuickRollbackReachesTheGateway(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		id := deriveTestAccount("alice")
		publish := func(entryCount uint64, accounts ...payword.AccountID) *tracker.FrozenPublisher {
			publisher := tracker.NewFrozenPublisher(f.fleet.services[0])
			publisher.PublishShard(id.Shard(f.ShardCount), f.ShardCount, accounts, wire.NewFrozenPosition(1, entryCount), time.Now())
			publisher.SendPages()
			f.fleet.deliverItems()
			return publisher
		}
		publish(300)
		restarted := publish(200, id)
		time.Sleep(40 * time.Second)
		restarted.SendPages()
		f.fleet.deliverItems()
		testutil.RequireEqual(t, "frozen", f.access.isFrozen(id), true)
		testutil.RequireEqual(t, "unused continuations", len(f.access.continuations), 0)
	})
}

func TestPageOfAFormerLeaderWithAFarLaterDateIsIgnored(t *testing.T) {
	former, current := frozenPage{readAtMillis: time.Hour.Milliseconds(), position: wire.NewFrozenPosition(1, 299)}, frozenPage{position: wire.NewFrozenPosition(1, 300)}
	var err error
	if !former.precedes(&current) {
		err = errors.New("the page replaces that of the current leader")
	}
	testutil.ExpectBug(t, "K202", err)
}

func TestLeaderThatResumesAfterItsRepeatWasDueUndoesNoFreeze(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		id := deriveTestAccount("alice")
		sendPages := func(publisher *tracker.FrozenPublisher) {
			publisher.SendPages()
			f.fleet.deliverItems()
		}
		publish := func(entryCount uint64, accounts ...payword.AccountID) *tracker.FrozenPublisher {
			publisher := tracker.NewFrozenPublisher(f.fleet.services[0])
			publisher.PublishShard(id.Shard(f.ShardCount), f.ShardCount, accounts, wire.NewFrozenPosition(1, entryCount), time.Now())
			sendPages(publisher)
			return publisher
		}
		paused := publish(200)
		time.Sleep(5 * time.Second)
		successor := publish(300, id)
		time.Sleep(36 * time.Second)
		sendPages(successor)
		time.Sleep(40 * time.Second)
		sendPages(paused)
		testutil.RequireEqual(t, "frozen", f.access.isFrozen(id), true)
	})
}

// The successor's first pages are over 30 s older than the repeat of the paused leader.
func TestLeaderThatResumesBeforeTheRepeatOfItsSuccessorUndoesNoFreeze(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		id, startTime := deriveTestAccount("alice"), time.Now()
		publish := func(entryCount uint64, accounts ...payword.AccountID) *tracker.FrozenPublisher {
			publisher := tracker.NewFrozenPublisher(f.fleet.services[0])
			publisher.PublishShard(id.Shard(f.ShardCount), f.ShardCount, accounts, wire.NewFrozenPosition(1, entryCount), time.Now())
			publisher.SendPages()
			f.fleet.deliverItems()
			return publisher
		}
		paused := publish(200)
		paused.ConfirmLeadership = func(_ uint16, since time.Time) bool { return since.Before(startTime.Add(time.Second)) }
		time.Sleep(2 * time.Second)
		publish(300, id)
		time.Sleep(34 * time.Second)
		paused.SendPages()
		f.fleet.deliverItems()
		testutil.RequireEqual(t, "frozen", f.access.isFrozen(id), true)
	})
}
