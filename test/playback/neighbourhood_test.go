package playback

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/loadhooks"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
)

func TestNeighbours(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for name, test := range map[string]func(*testing.T, *fixture){
		"StandbyPairReplacesAnUploaderWithoutTheService": testStandbyPairReplacesAnUploaderWithoutTheService,
		"RelayThatTampersOnlyDelaysAPair":                testRelayThatTampersOnlyDelaysAPair,
		"ReplayedAndFloodedOffersAreAnsweredOnce":        testReplayedAndFloodedOffersAreAnsweredOnce,
		"InvalidTicketsGetNoAddress":                     testInvalidTicketsGetNoAddress,
		"PremiumTrackNeedsAPremiumTicket":                testPremiumTrackNeedsAPremiumTicket,
		"PremiumPairEndsWithTheEntitlement":              testPremiumPairEndsWithTheEntitlement,
		"RelayNeedsACommitmentForEveryFourOffers":        testRelayNeedsACommitmentForEveryFourOffers,
		"ViewerEscapesAClosedNeighbourhood":              testViewerEscapesAClosedNeighbourhood,
		"StandbyPairsTakeNoUploadSlot":                   testStandbyPairsTakeNoUploadSlot,
		"StandbyPairsLockAtMostHalfTheBalance":           testStandbyPairsLockAtMostHalfTheBalance,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, f)
		})
	}
}

// singleSource makes a downloader take one uploader from the tracker, and so its standby
// pair from that uploader's neighbours.
var singleSource = peer.Policy{MinSources: 1, MaxSources: 1, IdleTimeout: waitTimeout}

// neighbourhood is two uploaders, of which buyer keeps buying from seller. Both hold what a
// viewer at chunk 0 reads ahead, and each can introduce the other.
type neighbourhood struct{ seller, buyer *viewer }

func (f *fixture) startNeighbour(t *testing.T, name string, playedCount uint32, options viewerOptions, isPremium bool) *viewer {
	options.settings.OriginOnly, options.policy = true, singleSource
	v := f.startViewer(t, name, options)
	if isPremium {
		v.SetEntitlement(f.buyEntitlement(t, v.Client(), v.subject))
	}
	v.play(0, playedCount)
	v.updateSettings(peer.Settings{UploadBitsPerSecond: fastUpload})
	return v
}

func (f *fixture) startNeighbourhood(t *testing.T, options viewerOptions, isPremium bool) neighbourhood {
	return f.addBuyer(t, f.startNeighbour(t, "seller", chunkCount, options, isPremium), options, isPremium)
}

func (f *fixture) addBuyer(t *testing.T, seller *viewer, options viewerOptions, isPremium bool) neighbourhood {
	const buyerPosition = 4
	n := neighbourhood{seller: seller, buyer: f.startNeighbour(t, "buyer", buyerPosition+1, options, isPremium)}
	n.buyer.waitFor(buyerPosition, "the buyer has paid", func(peer.Statistics) bool { return n.seller.Statistics().TokensReceived > 0 })

	var player sync.WaitGroup
	t.Cleanup(player.Wait)
	player.Go(func() {
		for index := uint32(buyerPosition); sleep.For(t.Context(), 2*time.Second) == nil && index < chunkCount; index++ {
			if _, _, err := n.buyer.ReadChunk(t.Context(), manifest.ChunkID{Index: index}, nil); err != nil {
				return
			}
		}
	})
	return n
}

func (f *fixture) buyEntitlement(t *testing.T, buyer *client.Client, subject string) payword.Entitlement {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	deposit := admin.Deposit{Account: subject, Amount: int64(f.settings.QualityPrice), Class: payword.Cash, Reference: subject + "-cash"}
	testutil.RequireNoError(t, testutil.Must(f.admin.Deposit(ctx, []admin.Deposit{deposit}))[0].Err())
	return testutil.Must(buyer.Spend(ctx, client.PurposeQuality, deposit.Amount)).Entitlement
}

// findFirstSource returns the uploader that serves a third viewer, once one does.
func (n neighbourhood) findFirstSource() *viewer {
	if n.buyer.Statistics().DownloaderCount > 0 {
		return n.buyer
	}
	return n.seller
}

// rewriteMessages returns an interceptWrite that replaces each message of a type.
func rewriteMessages(messageType protocol.Type, rewrite func(protocol.RawMessage) []byte) func(peer.Conn, []byte) (int, error) {
	return func(conn peer.Conn, data []byte) (int, error) {
		if _, isPiece := decodePiece(data); isPiece {
			return conn.Write(data)
		}
		var output []byte
		for rest := data; len(rest) > 0; {
			var message protocol.RawMessage
			if message, rest, _ = protocol.SplitMessage(rest); message.Type() == messageType {
				message = rewrite(message)
			}
			output = append(output, message...)
		}
		if len(output) == 0 {
			return len(data), nil
		}
		_, err := conn.Write(output)
		return len(data), err
	}
}

func testStandbyPairReplacesAnUploaderWithoutTheService(t *testing.T, f *fixture) {
	seller := f.startNeighbour(t, "seller", chunkCount, viewerOptions{}, false)
	downloader := f.startViewer(t, "downloader", viewerOptions{policy: singleSource, settings: peer.Settings{ReadAhead: 6 * time.Second}})
	// The buyer joins later, or it would get an offer through the gateway if the first took over 2 s to connect.
	downloader.waitForPeerChunks(0, 1)
	n := f.addBuyer(t, seller, viewerOptions{}, false)
	downloader.waitFor(0, "the buyer holds chunks beyond the downloader's read-ahead", func(peer.Statistics) bool {
		return countChunks(n.buyer.Statistics().PeerBytes) >= 24
	})
	downloader.waitFor(0, "a standby pair is connected", func(s peer.Statistics) bool { return s.StandbyCount == 1 })
	loadhooks.AdvanceExchange(downloader.Client(), time.Now())
	downloader.waitFor(0, "a standby pair is funded", func(s peer.Statistics) bool {
		return s.PeerBytes > 0 && s.StandbyCount == 1 && downloader.Client().LastFunds().EscrowTokens >= protocol.UnprovenChainLength+256
	})
	if signalCount := downloader.Client().Stats().SignalsSent; signalCount != 1 {
		t.Errorf("the downloader sent %d signals through the gateway, expected only its first offer", signalCount)
	}
	downloader.Client().Disconnect(time.Hour)
	seller.close()
	downloader.waitFor(0, "the standby pair takes the slot", func(s peer.Statistics) bool { return s.RelayedPairCount == 1 })
	receivedCount := countChunks(downloader.Statistics().PeerBytes)
	downloader.updateSettings(peer.Settings{})
	downloader.waitForPeerChunks(0, receivedCount+4)
}
