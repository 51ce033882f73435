package tracker

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const testWindow = 50 * time.Millisecond

// fakeGateway is a Connection that counts its calls.
type fakeGateway struct {
	*Session
	t          *testing.T
	flushCount atomic.Int32
	closed     atomic.Bool
}

func (g *fakeGateway) Flush()      { g.flushCount.Add(1) }
func (g *fakeGateway) Close(error) { g.closed.Store(true) }

func newTestService() *Service { return NewService(ratelimit.NewLimit(1e6, 1e6), testWindow) }

func connectGateway(t *testing.T, service *Service, route wire.Route) *fakeGateway {
	g := &fakeGateway{t: t}
	g.Session = service.Connect(g)
	g.send(0, &wire.Register{Route: route}, false)
	return g
}

func encodeItem(peer protocol.PeerID, message protocol.Message) []byte {
	return protocol.AppendMessage(wire.BeginItem(nil, peer), 1, message)
}

func (g *fakeGateway) send(peer protocol.PeerID, message protocol.Message, urgent bool) {
	testutil.RequireNoError(g.t, g.handleItems(encodeItem(peer, message), urgent))
}

// handleItems returns when the workers have handled items.
func (g *fakeGateway) handleItems(items []byte, urgent bool) error {
	err := g.QueueItems(items, urgent)
	g.waitForWorkers()
	return err
}

func (g *fakeGateway) waitForWorkers() {
	for isScheduled := true; isScheduled; {
		runtime.Gosched()
		g.input.mutex.Lock()
		isScheduled = g.input.isScheduled
		g.input.mutex.Unlock()
	}
}

// getTracker returns the index of the swarms that are not split.
func (s *Service) getTracker() *Tracker { return s.partitions.partitions[0].Tracker }

func TestSilentGatewayIsDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newTestService()
		go service.Run(t.Context())
		silent, active := connectGateway(t, service, 1), connectGateway(t, service, 2)
		for range 2 * (maxSilentSweeps + 2) {
			time.Sleep(sweepPeriod / 2)
			active.RecordPacket()
		}
		if !silent.closed.Load() || active.closed.Load() {
			t.Errorf("closed = %t for the silent and %t for the active gateway, expected true and false", silent.closed.Load(), active.closed.Load())
		}
	})
}

func TestNewConnectionOfAGatewayReplacesItsOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newTestService()
		old := connectGateway(t, service, 1)
		old.send(wire.BuildPeerID(1, 5, 0), &wire.Member{Announce: newAnnounce(0, 1000)}, false)
		replacement := connectGateway(t, service, 1)
		synctest.Wait()
		testutil.RequireEqual(t, "old connection is closed", old.closed.Load(), true)
		testutil.RequireEqual(t, "uploaders", service.getTracker().UploaderCount(), 0)
		old.Session.Close()
		testutil.RequireEqual(t, "owner of the route", service.relay.getRoutes()[1].Session, replacement.Session)
	})
}

func TestUploadersOfAnAccountAreLimitedAcrossGateways(t *testing.T) {
	service := newTestService()
	var gateways []*fakeGateway
	announce := func(g *fakeGateway) { g.send(1, &wire.Member{Announce: newAnnounce(0, 1000)}, false) }
	for route := range wire.Route(2 * maxAccountUploaders) {
		gateways = append(gateways, connectGateway(t, service, route))
		announce(gateways[route])
	}
	testutil.RequireEqual(t, "uploaders", service.getTracker().UploaderCount(), maxAccountUploaders)
	gateways[0].Session.Close()
	announce(gateways[maxAccountUploaders])
	testutil.RequireEqual(t, "uploaders after one has replaced another", service.getTracker().UploaderCount(), maxAccountUploaders)
	for _, g := range gateways {
		g.Session.Close()
	}
	service.getTracker().ExpireAccounts(voteLifetime)
	testutil.RequireEqual(t, "remaining accounts", len(service.getTracker().accountTable.accounts), 0)
}

func TestUnderLoadOnlyUrgentRepliesAreFlushedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newTestService()
		sender, receiver := connectGateway(t, service, 1), connectGateway(t, service, 2)
		sendSignal := func(urgent bool) {
			sender.send(wire.BuildPeerID(2, 0, 0), &wire.Relay{Signal: protocol.Signal{Payload: make([]byte, protocol.MaxSignalSize)}}, urgent)
		}
		sendSignal(false)
		testutil.RequireEqual(t, "flushes under light load", receiver.flushCount.Load(), 1)
		for range 100 {
			sender.send(0, &protocol.FindPeers{}, false)
		}
		sender.flushCount.Store(0)
		sendSignal(true)
		testutil.RequireEqual(t, "flushes before the window", [2]int32{sender.flushCount.Load(), receiver.flushCount.Load()}, [2]int32{1, 1})
		time.Sleep(2 * testWindow)
		testutil.RequireEqual(t, "flushes after two windows", receiver.flushCount.Load(), 2)

		for range 2 * maxRelayBacklog / protocol.MaxSignalSize {
			sendSignal(false)
		}
		if size := len(receiver.AppendOutput(nil)); size > maxRelayBacklog+2*protocol.MaxSignalSize {
			t.Errorf("a gateway that does not read has %d bytes of output, expected about %d", size, maxRelayBacklog)
		}
	})
}

func FuzzQueueItems(f *testing.F) {
	f.Add(append(encodeItem(3, &wire.Member{Announce: newAnnounce(0, 1000)}), encodeItem(3, &protocol.FindPeers{Count: 200})...))
	f.Add(append(encodeItem(0, &wire.Relay{}), encodeItem(0, &wire.SeedOffer{})...))
	f.Add(append(encodeItem(3, &wire.Member{Announce: newAnnounce(0, 1000)}), encodeItem(3, &protocol.Outcomes{Outcomes: make([]protocol.Outcome, 2)})...))
	plan := wire.SwarmPlan{PartitionCount: 4, SpreadNetworks: []wire.SpreadNetwork{{Network: 7, PartitionCount: 2}}}
	f.Add(append(encodeItem(3, &wire.Member{Announce: newAnnounce(0, 1000), Partition: 3}),
		encodeItem(0, &wire.SwarmSample{Plan: plan, Stride: 64, Networks: []uint32{7, 8}})...))
	f.Fuzz(func(t *testing.T, items []byte) {
		service := newTestService()
		g := connectGateway(t, service, 0)
		// Invalid input may be refused.
		_ = g.handleItems(items, false)
		service.planner.reviewPlans(nil, service.MaxPartitionSize, service.relay)
		g.Session.Close()
		testutil.RequireEqual(t, "remaining state",
			int(service.memberCount.Load())+service.partitions.sumCounts((*Tracker).SwarmCount)+len(service.relay.getRoutes()), 0)
	})
}

func TestViewersOfASilentGatewayAreNotIntroducedAfterTwoSeconds(t *testing.T) {
	for phase := time.Millisecond; phase < time.Second; phase += 130 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			service := newTestService()
			go service.Run(t.Context())
			time.Sleep(phase)
			silent, active := connectGateway(t, service, 1), connectGateway(t, service, 2)
			silent.send(wire.BuildPeerID(1, 0, 0), &wire.Member{Account: payword.AccountID{1}, Announce: newAnnounce(200, 5000)}, false)
			active.send(wire.BuildPeerID(2, 0, 0), &wire.Member{Announce: newAnnounce(100, 0)}, false)
			countCandidatesAfter := func(silence time.Duration) int {
				silent.RecordPacket()
				time.Sleep(silence)
				var reply protocol.Peers
				active.call(wire.BuildPeerID(2, 0, 0), &protocol.FindPeers{Count: 4}, &reply)
				return len(reply.Candidates)
			}
			testutil.RequireEqual(t, "candidates after 2 s of silence", countCandidatesAfter(2*time.Second), 0)
			testutil.RequireEqual(t, "candidates 1 s after the next packet", countCandidatesAfter(time.Second), 1)
		})
	}
}

func TestBurstOfSearchesDoesNotDisconnectTheirGateway(t *testing.T) {
	const viewerCount, searchesPerViewer = 1000, 64
	g := connectGateway(t, newTestService(), 1)
	var searches []byte
	for index := range viewerCount {
		peer := wire.BuildPeerID(1, uint32(index), 0)
		g.send(peer, &wire.Member{Account: buildSeederID(index), Announce: newAnnounce(uint32(index), 9000)}, false)
		searches = append(searches, encodeItem(peer, &protocol.FindPeers{Count: protocol.MaxPeersPerReply})...)
	}
	for range searchesPerViewer {
		testutil.RequireNoError(t, g.handleItems(searches, false))
	}
	testutil.RequireEqual(t, "connection is closed", g.closed.Load(), false)
	replies := g.takeReplies()
	for index, reply := range replies {
		if refusal := reply.Decode(new(protocol.Peers)); refusal != nil && refusal.Reason != protocol.CodeOverloaded {
			t.Fatalf("reply %d is %v, expected peers or overloaded", index, refusal)
		}
	}
	testutil.RequireEqual(t, "reply count", len(replies), viewerCount*searchesPerViewer)
}

func TestGatewaysCannotAddMembersWithoutLimit(t *testing.T) {
	service := newTestService()
	gateway, member := connectGateway(t, service, 1), &wire.Member{Announce: newAnnounce(0, 1000)}
	service.memberCount.Store(maxMemberCount - 1)
	for slot := range uint32(2) {
		gateway.send(wire.BuildPeerID(1, slot, 0), member, false)
	}
	testutil.RequireEqual(t, "uploaders at the limit on members", service.getTracker().UploaderCount(), 1)

	service.memberCount.Store(1)
	service.slotCount.Add(maxTotalSlotCount - wire.MaxSlotCount/2)
	gateway.send(wire.BuildPeerID(1, wire.MaxSlotCount-1, 0), member, false)
	testutil.RequireEqual(t, "slots of the gateway at the limit on slots", len(gateway.members), 1)
	gateway.Session.Close()
	testutil.RequireEqual(t, "slots of the others", service.slotCount.Load(), maxTotalSlotCount-wire.MaxSlotCount/2)
}
