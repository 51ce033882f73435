package process_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/payword"
)

func receiveEvent[Event any](h *harness, events <-chan Event) (event Event) {
	h.t.Helper()
	select {
	case event = <-events:
	case <-h.ctx.Done():
		h.t.Fatalf("timed out waiting for a %T", event)
	}
	return event
}

// swarmMember is a device that has announced a title.
type swarmMember struct {
	device
	peers   chan []client.Candidate
	signals chan client.Signal
}

func (h *harness) joinSwarmThrough(directory client.DirectorySource, subject string, spareKbps uint32) swarmMember {
	member := swarmMember{peers: make(chan []client.Candidate, 1), signals: make(chan client.Signal, 8)}
	member.device = h.connectDevice(subject, 0, func(settings *client.Config) {
		settings.Directory = directory
		settings.Handlers.Peers = func(candidates []client.Candidate) { member.peers <- candidates }
		settings.Handlers.Signal = func(signal client.Signal) { member.signals <- signal }
	})
	testutil.RequireNoError(h.t, member.Announce(client.Announce{Title: "title", HeldAhead: 1000, SpareKbps: spareKbps, Transports: 1}))
	return member
}

// offerPair finds the only uploader, sends it an offer and waits for the commitment.
func (h *harness) offerPair(downloader, uploader swarmMember) *client.Payer {
	h.t.Helper()
	var candidates []client.Candidate
	h.waitUntil("the tracker lists the uploader", func() bool {
		downloader.FindPeers(1)
		candidates = receiveEvent(h, downloader.peers)
		return len(candidates) > 0
	})
	testutil.RequireEqual(h.t, "handle", candidates[0].Handle, uploader.Handle())
	ready := make(chan struct{}, 1)
	paying, err := downloader.Offer(candidates[0], []byte("offer"), 0, func() { ready <- struct{}{} })
	testutil.RequireNoError(h.t, err)
	testutil.RequireEqual(h.t, "sender of the offer", receiveEvent(h, uploader.signals).Account, downloader.Account())
	receiveEvent(h, ready)
	testutil.RequireNoError(h.t, paying.Err())
	return paying
}

func TestPairOutlivesItsGateway(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	var isKilled atomic.Bool
	findGateways := func(ctx context.Context) (*client.Directory, error) {
		if isKilled.Load() {
			return client.StaticGateways(h.Config.Gateways[0].Address, h.Config.Gateways[1].Address)(ctx)
		}
		return client.StaticGateways(h.Config.Gateways[0].Address)(ctx)
	}
	downloader := h.joinSwarmThrough(findGateways, h.createAccount(payword.Allowance, ampleFunds), 0)
	uploader := h.joinSwarmThrough(findGateways, h.createAccount(payword.Cash, 0), 20_000)
	paying, receiving := h.offerPair(downloader, uploader), uploader.NewPayee(downloader.Account())
	testutil.RequireNoError(t, receiving.AcceptCommitment(paying.TakeCommitments()[0]))
	testutil.RequireNoError(t, payTokens(paying, receiving, 5))

	isKilled.Store(true)
	testutil.RequireNoError(t, h.Kill(cluster.Gateway(h.Config.Gateways[0].ID)))
	testutil.RequireNoError(t, payTokens(paying, receiving, 5))
	h.waitUntil("the downloader has reconnected", func() bool { return downloader.Stats().Connections > 1 && downloader.Connected() })

	// The viewers meet again on the other gateway, and release an unused chain there.
	h.offerPair(downloader, uploader).Close()
	h.waitUntil("the uploader has received the release", func() bool {
		h.readBalance(downloader.device)
		return uploader.Stats().SignalsReceived == 3
	})
	testutil.RequireNoError(t, uploader.Close(h.ctx))
	testutil.RequireEqual(t, "downloader's balance", h.waitForSettlement(downloader.device), client.Balance{Allowance: ampleFunds - 10*price})
	testutil.RequireEqual(t, "uploader's cash", h.readBalance(h.connectDevice(uploader.subject, 0, func(settings *client.Config) {
		settings.Directory = findGateways
	})).Cash, 10*earning)
}

func TestClientRefreshesItsLoginOnOneConnection(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	tokens := []string{h.issueToken("alice", 4*time.Second), h.issueToken("alice", time.Hour)}
	var loginCount atomic.Int32
	viewer := h.connectDevice("alice", 0, func(settings *client.Config) {
		settings.Login = func(context.Context) (string, error) { return tokens[min(loginCount.Add(1)-1, 1)], nil }
	})
	connectionCount := viewer.Stats().Connections
	h.waitUntil("the client has fetched a new token", func() bool {
		h.readBalance(viewer)
		return loginCount.Load() > 1
	})
	h.readBalance(viewer)
	testutil.RequireEqual(t, "connection count", viewer.Stats().Connections, connectionCount)
}

func TestViewersOfDifferentGatewaysPairWhicheverTrackerFails(t *testing.T) {
	t.Parallel()
	h := startCluster(t)
	useGateway := func(index int) client.DirectorySource { return client.StaticGateways(h.Config.Gateways[index].Address) }
	downloader := h.joinSwarmThrough(useGateway(0), h.createAccount(payword.Allowance, ampleFunds), 0)
	uploader := h.joinSwarmThrough(useGateway(1), h.createAccount(payword.Cash, 0), 20_000)
	for index, node := range h.Config.Brokers {
		broker := cluster.Broker(node.ID)
		stop, start := h.Kill, h.Restart
		if index == 0 {
			stop, start = h.Pause, h.Resume
		}
		testutil.RequireNoError(t, stop(broker))
		// An offer is lost if it is sent before both gateways have noticed.
		h.waitUntil("the uploader receives an offer", func() bool {
			downloader.FindPeers(1)
			candidates := receiveEvent(h, downloader.peers)
			if len(candidates) == 0 {
				return false
			}
			testutil.RequireNoError(t, downloader.SendSignal(candidates[0].Peer, client.SignalOffer, []byte{byte(index)}))
			select {
			case offer := <-uploader.signals:
				return offer.Payload[0] == byte(index)
			case <-downloader.signals:
			case <-time.After(time.Second):
			}
			return false
		})
		testutil.RequireNoError(t, start(broker))
		testutil.RequireNoError(t, h.WaitUntilReady(h.ctx, broker))
	}
	testutil.RequireEqual(t, "connections", downloader.Stats().Connections+uploader.Stats().Connections, 2)
}
