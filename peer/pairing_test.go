package peer

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

// singleSource makes a downloader take one uploader from the tracker, and so its standby
// pair from that uploader's neighbours.
var singleSource = Policy{MinSources: 1, MaxSources: 1, IdleTimeout: waitTimeout}

// startBuyer starts an uploader that keeps buying from seller, so that each can introduce the other.
func (s *swarm) startBuyer(seller *viewer, config Config) *viewer {
	const position = 4
	config.Policy = singleSource
	buyer := s.startUploader("buyer", position+1, config)
	buyer.waitUntil(position, "the buyer has paid", func(s Statistics) bool { return s.Spent > 0 && seller.Statistics().TokensReceived > 0 })
	buyer.startSlowPlayback(position)
	return buyer
}

// startSlowPlayback reads a chunk every 2 s from start on, which keeps the viewer's pairs in use.
func (v *viewer) startSlowPlayback(start uint32) {
	var player sync.WaitGroup
	ctx := v.swarm.t.Context()
	v.swarm.t.Cleanup(player.Wait)
	player.Go(func() {
		for index := start; sleep.For(ctx, 2*time.Second) == nil; index++ {
			if _, _, err := v.ReadChunk(ctx, manifest.ChunkID{Index: index}, nil); err != nil {
				return
			}
		}
	})
}

func (v *viewer) countPayees() int {
	payees := map[payword.AccountID]bool{}
	v.swarm.Update(func() {
		for _, chain := range v.swarm.Chains {
			if chain.Terms.Payer == fakeservice.DeriveAccount(v.name) {
				payees[chain.Terms.Payee.Account] = true
			}
		}
	})
	return len(payees)
}

// startUnresponsiveClient joins the swarm with a client that answers no offer, and returns its ticket.
func (s *swarm) startUnresponsiveClient(name string, announce client.Announce) (*client.Client, protocol.Ticket) {
	c := testutil.Must(client.New(client.Config{Directory: client.StaticGateways("gateway:1"), Login: client.StaticLogin(name), Dialer: s}))
	s.t.Cleanup(c.Abort)
	announce.Title, announce.Transports = synthetic.FormatName(0), uint8(TransportTLS)
	testutil.RequireNoError(s.t, c.Announce(announce))
	var issued protocol.TicketIssued
	testutil.RequireNoError(s.t, c.Call(s.t.Context(), &protocol.IssueTicket{Key: testutil.Must(peerwire.GenerateKeyPair()).Public}, &issued))
	return c, issued.Ticket
}

func TestStandbyPairReplacesAnUploaderWithoutTheService(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		seller := s.startUploader("seller", heldCount, Config{})
		downloader := s.startViewer("downloader", Config{Policy: singleSource, Settings: Settings{ReadAhead: 6 * time.Second}})
		downloader.waitForPeerChunks(0, 1)
		buyer := s.startBuyer(seller, Config{})
		downloader.waitUntil(0, "a standby pair is connected", func(s Statistics) bool { return s.StandbyCount == 1 && buyer.countPeerChunks() >= 24 })
		testutil.Must(downloader.Client().GetBalance(t.Context())) // The deferred chain shares its frame.
		time.Sleep(time.Second)
		testutil.RequireEqual(t, "payee count", downloader.countPayees(), 2)
		testutil.RequireEqual(t, "signals through the gateway", downloader.Client().Stats().SignalsSent, 1)
		downloader.Client().Disconnect(time.Hour)
		seller.closePeer()
		downloader.waitUntil(0, "the standby pair takes the slot", func(s Statistics) bool { return s.RelayedPairCount == 1 })
		testutil.RequireNoError(t, downloader.UpdateSettings(Settings{}))
		downloader.waitForPeerChunks(0, downloader.countPeerChunks()+4)
	})
}

// Both uploaders tamper with what they relay. The downloader must bind no chain to a pair
// that did not connect, ban nobody, and still reach the second uploader through the tracker.
func TestRelayThatTampersOnlyDelaysAPair(t *testing.T) {
	// A relay must alter another bit than the uploader that wrote the answer.
	buildAlterer := func() func(protocol.RawMessage) []byte {
		var messageCount atomic.Int32
		return func(message protocol.RawMessage) []byte {
			message[len(message)-1] ^= 1 << (messageCount.Add(1) % 8)
			return message
		}
	}
	for name, fault := range map[string]struct {
		messageType protocol.Type
		rewrite     func(protocol.RawMessage) []byte
	}{
		"AlteredOffer":  {peerwire.TypeSealedOffer, buildAlterer()},
		"DroppedOffer":  {peerwire.TypeSealedOffer, func(protocol.RawMessage) []byte { return nil }},
		"AlteredAnswer": {peerwire.TypeSealedAnswer, buildAlterer()},
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				var hasTampered atomic.Bool
				config := s.rewriteMessages(fault.messageType, func(message protocol.RawMessage) []byte {
					hasTampered.Store(true)
					return fault.rewrite(message)
				})
				firstSource := s.startUploader("seller", heldCount, config)
				buyer := s.startBuyer(firstSource, config)
				downloader := s.startViewer("downloader", Config{Policy: singleSource})
				// The third offer shows that the second, a relayed one, has failed.
				downloader.waitUntil(0, "relayed offers fail", func(s Statistics) bool { return hasTampered.Load() && s.OfferCount >= 3 || s.StandbyCount > 0 })
				if statistics := downloader.Statistics(); statistics.StandbyCount != 0 || statistics.BanCount != 0 {
					t.Fatalf("statistics = %+v, expected no standby pair and no ban", statistics)
				}
				testutil.RequireEqual(t, "payee count", downloader.countPayees(), 1)
				if buyer.Statistics().DownloaderCount > 0 {
					firstSource = buyer
				}
				firstSource.closePeer()
				downloader.waitUntil(0, "the tracker supplies the other uploader", func(s Statistics) bool { return s.PairCount == 2 })
			})
		})
	}
}

// The first uploader introduces only accounts of its own, which never answer.
func TestViewerEscapesAClosedNeighbourhood(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		var sybils peerwire.Neighbours
		for index := range 8 {
			_, ticket := s.startUnresponsiveClient(fmt.Sprint("sybil", index), client.Announce{})
			sybils.Statuses = append(sybils.Statuses, peerwire.Status{
				Ticket: ticket, Position: heldCount, HeldBehind: 1 << 20, SpareKbps: 50_000, Transports: uint8(TransportTLS),
			})
		}
		s.startUploader("dishonest", heldCount, s.rewriteMessages(peerwire.TypeNeighbours, func(protocol.RawMessage) []byte {
			return protocol.AppendMessage(nil, 0, &sybils)
		}))
		downloader := s.startViewer("downloader", Config{Policy: Policy{MinSources: 2, IdleTimeout: waitTimeout}})
		downloader.waitUntil(0, "it offers to a Sybil account", func(s Statistics) bool { return s.OfferCount > 1 })
		s.startUploader("honest", heldCount, Config{})
		downloader.waitUntil(0, "it pairs with the honest uploader", func(s Statistics) bool { return s.UploaderCount == 2 })
		const maxOfferCount = 2 + 2*4 // Two through the gateway, and four for each commitment to the first uploader.
		if offerCount := downloader.Statistics().OfferCount; offerCount > maxOfferCount {
			t.Errorf("OfferCount = %d, expected at most %d", offerCount, maxOfferCount)
		}
	})
}

func TestStandbyPairsLockAtMostHalfTheBalance(t *testing.T) {
	for escrowPercent, expectedOfferCount := range map[int64]int64{44: 2, 56: 1} {
		t.Run(fmt.Sprint(escrowPercent), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				seller := s.startUploader("seller", heldCount, Config{})
				s.clientPolicy.BalanceShareDivisor = 1 // The lower limit on unproven payees would apply first.
				escrow := fakeservice.InitialAllowance / 100 * escrowPercent
				s.Update(func() {
					s.Balances[fakeservice.DeriveAccount("downloader")] = &client.Balance{Allowance: fakeservice.InitialAllowance - escrow, Escrow: escrow}
				})
				downloader := s.startViewer("downloader", Config{Policy: singleSource, Settings: Settings{ReadAhead: 6 * time.Second}})
				downloader.waitForPeerChunks(0, 1)
				s.startBuyer(seller, Config{})
				startedAt := time.Now()
				downloader.waitUntil(0, "most of sinkIdleTimeout has passed", func(Statistics) bool { return time.Since(startedAt) > sinkIdleTimeout*2/3 })
				testutil.RequireEqual(t, "OfferCount", downloader.Statistics().OfferCount, expectedOfferCount)
			})
		})
	}
}

// The payee attracts an offer, never connects and never finalizes its chain.
func TestSilentPayeeLocksLittleEscrow(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		payee, _ := s.startUnresponsiveClient("payee", client.Announce{Position: heldCount, HeldBehind: 1 << 20, SpareKbps: 50_000})
		downloader := s.startViewer("downloader", Config{})
		downloader.waitUntil(0, "a chain is opened", func(statistics Statistics) bool {
			return statistics.OfferCount > 0 && s.readBalance("downloader").Escrow > 0
		})
		payee.Abort()
		const firstChainLength = 256
		testutil.RequireEqual(t, "escrow", s.readBalance("downloader").Escrow, firstChainLength*fakeservice.Price)
		uploader := s.startUploader("uploader", heldCount, Config{})
		downloader.waitUntil(0, "it pairs with the uploader", func(s Statistics) bool { return s.UploaderCount == 1 })
		downloader.waitForPeerChunks(0, 8)
		s.requireSettlement(downloader, uploader)
	})
}
