// Package trackerload_test measures the trackers of real broker processes on loopback,
// with one title of 500,000 viewers and 30,000 joins a second:
//
//	go test ./test/trackerload -run - -bench . -benchtime 1x
//
// An ordinary test run checks the answers under a small load.
package trackerload_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	brokerCount   = 3
	offersPerJoin = 3
	// signalSize is that of a WebRTC offer or answer.
	signalSize       = 1000
	announceInterval = 45 * time.Second
	titleChunkCount  = 14_400
)

// load is the size of a run.
type load struct {
	gatewayCount, viewerCount, joinsPerSecond int
	// warmUp is the time in which the audience is announced, before the joins of duration.
	warmUp, duration time.Duration
}

var signalPayload = make([]byte, signalSize)

// gateway sends what a gateway would send for its share of the viewers. Each joiner
// replaces a viewer, so the audience stays constant.
type gateway struct {
	load
	route wire.Route

	mutex    sync.Mutex
	trackers map[uint16]router.Tracker
	// dueTimes holds the time at which each unanswered join was due.
	dueTimes                                []time.Time
	latencies                               []time.Duration
	shortReplyCount, answerCount, goneCount int
	removalCount                            int
	scratch                                 []byte
}

func (g *gateway) AddTracker(tracker router.Tracker) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.trackers[tracker.BrokerID()] = tracker
	g.send(tracker.BrokerID(), 0, &wire.Register{Route: g.route}, true)
}

func (g *gateway) RemoveTracker(router.Tracker) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.removalCount++
}

func (g *gateway) send(brokerID uint16, peer protocol.PeerID, message protocol.Message, urgent bool) {
	g.scratch = protocol.AppendMessage(wire.BeginItem(g.scratch[:0], peer), 0, message)
	g.trackers[brokerID].Send(g.scratch, urgent)
}

func deriveAccount(peer protocol.PeerID) (account payword.AccountID) {
	binary.LittleEndian.PutUint64(account[:], uint64(peer))
	return account
}

func (g *gateway) announce(peer protocol.PeerID, position uint32) {
	member := wire.Member{Account: deriveAccount(peer), Announce: protocol.Announce{
		Title: "finale", Position: position, ChunksPerMinute: 240, HeldBehind: min(position, 1024), HeldAhead: 40, Transports: 1,
	}}
	if rand.N(100) < 65 {
		member.Announce.SpareKbps = 1000 + rand.N[uint32](20_000)
	}
	g.send(1, peer, &member, false)
}

func (g *gateway) sendSignal(sender, receiver protocol.PeerID, kind protocol.SignalKind) {
	signal := protocol.Signal{Peer: sender, Account: deriveAccount(sender), Kind: kind, Payload: signalPayload}
	g.send(1+uint16(sender>>24%brokerCount), receiver, &wire.Relay{Signal: signal, Title: []byte("finale")}, false)
}

func (g *gateway) ReceiveItems(_ router.Tracker, items []byte) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for len(items) > 0 {
		peer, message, rest, err := wire.SplitItem(items)
		if items = rest; err != nil {
			return err
		}
		if message.Type() == wire.TypeBacklog {
			continue
		}
		if message.Type() == wire.TypeRelay {
			switch signal := testutil.Must(wire.DecodeRelay(message)).Signal; signal.Kind {
			case protocol.SignalOffer:
				g.sendSignal(peer, signal.Peer, protocol.SignalAnswer)
			case protocol.SignalAnswer:
				g.answerCount++
			default:
				g.goneCount++
			}
			continue
		}
		var peers protocol.Peers
		if refusal := message.Decode(&peers); refusal != nil {
			return refusal
		}
		g.latencies, g.dueTimes = append(g.latencies, time.Since(g.dueTimes[0])), g.dueTimes[1:]
		if len(peers.Candidates) < offersPerJoin || !peers.Candidates[offersPerJoin-1].HoldsNext {
			g.shortReplyCount++
		}
		for _, candidate := range peers.Candidates[:min(offersPerJoin, len(peers.Candidates))] {
			g.sendSignal(peer, candidate.Peer, protocol.SignalOffer)
		}
	}
	return nil
}

// run announces the audience, and from start makes joins at random times.
func (g *gateway) run(start time.Time) {
	peers := make([]protocol.PeerID, g.viewerCount/g.gatewayCount)
	g.mutex.Lock()
	for slot := range peers {
		peers[slot] = wire.BuildPeerID(g.route, uint32(slot), rand.Uint64())
		g.announce(peers[slot], rand.N[uint32](titleChunkCount))
	}
	g.mutex.Unlock()
	meanGap := float64(time.Second) * float64(g.gatewayCount) / float64(g.joinsPerSecond)
	for dueAt := start; dueAt.Sub(start) < g.duration; dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * meanGap)) {
		time.Sleep(time.Until(dueAt))
		g.mutex.Lock()
		slot := rand.N(len(peers))
		g.scratch = protocol.BeginMessage(wire.BeginItem(g.scratch[:0], peers[slot]), wire.TypeLeave, 0)
		g.trackers[1].Send(g.scratch, false)
		peers[slot] = wire.BuildPeerID(g.route, uint32(slot), rand.Uint64())
		g.announce(peers[slot], 0)
		g.send(1, peers[slot], &protocol.FindPeers{Count: 12}, true)
		g.dueTimes = append(g.dueTimes, dueAt)
		if rand.Float64() < float64(g.viewerCount)/announceInterval.Seconds()/float64(g.joinsPerSecond) {
			g.announce(peers[rand.N(len(peers))], rand.N[uint32](titleChunkCount))
		}
		g.mutex.Unlock()
	}
}

// startLoad returns at the first join. The returned function waits for the last one.
func startLoad(t testing.TB, running *cluster.Cluster, size load) (gateways []*gateway, waitForJoins func()) {
	network := testutil.Must(mtls.LoadNetwork(running.Config, cluster.Gateway(1)))
	for index := range size.gatewayCount {
		g := &gateway{load: size, route: wire.Route(index), trackers: make(map[uint16]router.Tracker)}
		t.Cleanup(router.Connect(running.Config, network, router.Options{Trackers: g, FlushDelay: 5 * time.Millisecond}).Close)
		testutil.WaitUntil(t, time.Minute, "all trackers are available", func() bool {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			return len(g.trackers) == brokerCount
		})
		gateways = append(gateways, g)
	}
	start := time.Now().Add(size.warmUp)
	var group sync.WaitGroup
	for _, g := range gateways {
		group.Go(func() { g.run(start) })
	}
	time.Sleep(time.Until(start))
	return gateways, group.Wait
}

// checkAnswers requires three uploaders and their answers for every join, and returns the sorted latencies of the searches.
func checkAnswers(t testing.TB, gateways []*gateway) (latencies []time.Duration) {
	for _, g := range gateways {
		testutil.WaitUntil(t, time.Minute, "every join and every offer has a reply", func() bool {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			isComplete := len(g.dueTimes) == 0 && g.answerCount == offersPerJoin*len(g.latencies)
			if g.shortReplyCount+g.goneCount+g.removalCount > 0 {
				t.Fatalf("gateway %d has %d replies with too few holders, %d undelivered signals and %d lost trackers, expected none",
					g.route, g.shortReplyCount, g.goneCount, g.removalCount)
			}
			if isComplete {
				latencies = append(latencies, g.latencies...)
			}
			return isComplete
		})
	}
	slices.Sort(latencies)
	return latencies
}

func TestMain(m *testing.M) { clustertest.RunTests(m) }

func TestEveryJoinFindsUploadersThatAnswer(t *testing.T) {
	running := clustertest.Start(t, cluster.Options{BrokerCount: brokerCount, GatewayCount: 1})
	gateways, waitForJoins := startLoad(t, running, load{gatewayCount: 4, viewerCount: 8000, joinsPerSecond: 500, warmUp: time.Second, duration: time.Second})
	waitForJoins()
	if len(checkAnswers(t, gateways)) == 0 {
		t.Error("the load has no join")
	}
}

func BenchmarkPopularTitle(b *testing.B) {
	size := load{gatewayCount: 146, viewerCount: 500_000, joinsPerSecond: 30_000, warmUp: 3 * time.Second, duration: 15 * time.Second}
	running := clustertest.Start(b, cluster.Options{BrokerCount: brokerCount, GatewayCount: 1})
	gateways, waitForJoins := startLoad(b, running, size)
	titleBroker := &process.Process{Pid: int32(running.ProcessIDs()[cluster.Broker(1)])}
	otherBroker := &process.Process{Pid: int32(running.ProcessIDs()[cluster.Broker(2)])}
	titleSeconds, otherSeconds := measureCPUSeconds(titleBroker), measureCPUSeconds(otherBroker)
	waitForJoins()
	b.ReportMetric((measureCPUSeconds(titleBroker)-titleSeconds)/size.duration.Seconds(), "title-broker-cores")
	b.ReportMetric((measureCPUSeconds(otherBroker)-otherSeconds)/size.duration.Seconds(), "other-broker-cores")
	b.ReportMetric(float64(testutil.Must(titleBroker.MemoryInfo()).RSS)/(1<<20), "title-broker-MiB")
	latencies := checkAnswers(b, gateways)
	b.ReportMetric(float64(len(latencies))/size.duration.Seconds(), "joins/s")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "search-p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "search-p99-ms")
	b.ReportMetric(0, "ns/op")
}

func measureCPUSeconds(broker *process.Process) float64 {
	times := testutil.Must(broker.Times())
	return times.User + times.System
}
