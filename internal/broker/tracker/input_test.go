package tracker

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// takeOutput returns the messages that the gateway has not read yet.
func (g *fakeGateway) takeOutput() (messages []protocol.RawMessage) {
	packet := g.AppendOutput(nil)
	for items := packet[min(len(packet), wire.PacketHeaderSize):]; len(items) > 0; {
		_, message, rest, err := wire.SplitItem(items)
		testutil.RequireNoError(g.t, err)
		messages, items = append(messages, message), rest
	}
	return messages
}

func (g *fakeGateway) requireOutputTypes(expected ...protocol.Type) []protocol.RawMessage {
	g.t.Helper()
	messages := g.takeOutput()
	if !slices.EqualFunc(messages, expected, func(m protocol.RawMessage, expected protocol.Type) bool { return m.Type() == expected }) {
		g.t.Fatalf("output is %v, expected the types %v", messages, expected)
	}
	return messages
}

// takeReplies is takeOutput without the notices of a backlog, which depend on the real time.
func (g *fakeGateway) takeReplies() []protocol.RawMessage {
	return slices.DeleteFunc(g.takeOutput(), func(m protocol.RawMessage) bool { return m.Type() == wire.TypeBacklog })
}

func (g *fakeGateway) requireReplyType(expected protocol.Type) {
	g.t.Helper()
	if replies := g.takeReplies(); len(replies) != 1 || replies[0].Type() != expected {
		g.t.Fatalf("replies are %v, expected one of type %d", replies, expected)
	}
}

func TestBusyPartitionDelaysNeitherTheReaderNorSignalsNorOtherPartitions(t *testing.T) {
	service := newTestService()
	blocked, other := connectGateway(t, service, 1), connectGateway(t, service, 2)
	other.send(1, &wire.Member{Announce: newAnnounce(0, 0), Partition: 1}, false)
	busy := service.partitions.lock(0)

	other.send(1, &protocol.FindPeers{Count: 1}, false)
	other.requireReplyType(protocol.TypePeers)
	items := slices.Concat(
		encodeItem(1, &wire.Member{Announce: newAnnounce(0, 0)}), encodeItem(1, &protocol.FindPeers{Count: 1}),
		encodeItem(wire.BuildPeerID(2, 0, 0), &wire.Relay{}),
	)
	testutil.RequireNoError(t, blocked.QueueItems(items, true))
	other.requireReplyType(wire.TypeRelay)

	busy.mutex.Unlock()
	blocked.waitForWorkers()
	blocked.requireReplyType(protocol.TypePeers)
}

func TestPoolGrowsWithTheThreadsWhileAllGatewaysWait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	service := newTestService()
	var gateways []*fakeGateway
	for route := range wire.Route(8) {
		gateways = append(gateways, connectGateway(t, service, route))
	}
	first, second := service.partitions.lock(0), service.partitions.lock(1)
	for index, partition := range []uint8{0, 1, 2, 2, 2, 2, 2, 2} {
		member := &wire.Member{Announce: newAnnounce(0, 0), Partition: partition}
		testutil.RequireNoError(t, gateways[index].QueueItems(encodeItem(1, member), false))
	}
	runtime.GOMAXPROCS(8)
	service.workers.updateThreadCount()
	first.mutex.Unlock()
	// The first worker now waits for the second partition, so only a further one can finish this gateway.
	gateways[len(gateways)-1].waitForWorkers()
	second.mutex.Unlock()
	gateways[1].waitForWorkers()
}

// delayWorkers runs action while no worker takes the items of g, and then lets one handle them.
func (g *fakeGateway) delayWorkers(action func()) {
	g.input.mutex.Lock()
	g.input.isScheduled = true
	g.input.mutex.Unlock()
	action()
	g.service.workers.addSession(g.Session)
	g.waitForWorkers()
}

func TestWaitingItemsCauseABacklogAndThenRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := newTestService()
		go service.Run(t.Context())
		g := connectGateway(t, service, 1)
		searchAfter := func(delay time.Duration) {
			g.RecordPacket()
			g.delayWorkers(func() {
				testutil.RequireNoError(t, g.QueueItems(encodeItem(1, &protocol.FindPeers{}), false))
				time.Sleep(delay)
				synctest.Wait()
			})
		}
		requireBacklog := func(message protocol.RawMessage, expected bool) {
			var backlog wire.Backlog
			testutil.RequireEqual(t, "refusal", message.Decode(&backlog), nil)
			testutil.RequireEqual(t, "backlog", backlog.IsBacklogged, expected)
		}
		searchAfter(backlogDelay / 2)
		g.requireOutputTypes(protocol.TypePeers)
		searchAfter(backlogDelay)
		requireBacklog(g.requireOutputTypes(wire.TypeBacklog, protocol.TypePeers)[0], true)
		searchAfter(maxSearchSweeps * sweepPeriod)
		refusal := g.requireOutputTypes(protocol.TypeError)[0].Decode(new(protocol.Peers))
		testutil.RequireEqual(t, "reason", refusal.Reason, protocol.CodeOverloaded)
		time.Sleep(sweepPeriod)
		synctest.Wait()
		requireBacklog(g.requireOutputTypes(wire.TypeBacklog)[0], false)
	})
}

func TestRepliesKeepTheOrderOfRequestsAcrossPartitionsAndTurns(t *testing.T) {
	const requestCount = 5 * maxTurnLength
	g := connectGateway(t, newTestService(), 1)
	for index := range uint32(requestCount) {
		peer := wire.BuildPeerID(1, index, 0)
		items := encodeItem(peer, &wire.Member{Announce: newAnnounce(0, 1000), Partition: uint8(index % 4)})
		items = protocol.AppendMessage(wire.BeginItem(items, peer), index, &protocol.FindPeers{Count: 1})
		testutil.RequireNoError(t, g.QueueItems(items, false))
	}
	g.waitForWorkers()
	replies := g.takeReplies()
	testutil.RequireEqual(t, "replies", len(replies), requestCount)
	for index, reply := range replies {
		testutil.RequireEqual(t, "request ID", reply.RequestID(), uint32(index))
	}
}

func TestInvalidItemEndsItsConnection(t *testing.T) {
	g := connectGateway(t, newTestService(), 1)
	_ = g.handleItems(protocol.BeginMessage(wire.BeginItem(nil, 1), wire.TypeMember, 0), false) // A worker finds the error.
	testutil.RequireEqual(t, "connection is closed", g.closed.Load(), true)
	if g.QueueItems(encodeItem(1, &protocol.FindPeers{}), false) == nil {
		t.Error("the session accepts items after an invalid one")
	}
}
