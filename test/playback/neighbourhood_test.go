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
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
)

func TestNeighbours(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for name, test := range map[string]func(*testing.T, *fixture){
		"ReplayedAndFloodedOffersAreAnsweredOnce": testReplayedAndFloodedOffersAreAnsweredOnce,
		"InvalidTicketsGetNoAddress":              testInvalidTicketsGetNoAddress,
		"LowOrderSenderKeyIsRefused":              testLowOrderSenderKeyIsRefused,
		"PremiumTrackNeedsAPremiumTicket":         testPremiumTrackNeedsAPremiumTicket,
		"PremiumPairEndsWithTheEntitlement":       testPremiumPairEndsWithTheEntitlement,
		"RelayNeedsACommitmentForEveryFourOffers": testRelayNeedsACommitmentForEveryFourOffers,
		"StandbyPairsTakeNoUploadSlot":            testStandbyPairsTakeNoUploadSlot,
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
