package playback

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

func TestPairs(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for name, test := range map[string]func(*testing.T, *fixture){
		"HonestPairSettlesExactly":           testHonestPairSettlesExactly,
		"PaymentsKeepPaceOnASaturatedLink":   testPaymentsKeepPaceOnASaturatedLink,
		"AlternateAudioUsesTheVideosPair":    testAlternateAudioUsesTheVideosPair,
		"OtherTracksAreNotServed":            testOtherTracksAreNotServed,
		"UploadOffSwitch":                    testUploadOffSwitch,
		"UnfundedViewerPlaysFromTheOrigin":   testUnfundedViewerPlaysFromTheOrigin,
		"VanishedUploaderIsPaid":             testVanishedUploaderIsPaid,
		"CorruptChunkIsNeverPlayed":          testCorruptChunkIsNeverPlayed,
		"TricklingPeerIsPaidAtMostOnce":      testTricklingPeerIsPaidAtMostOnce,
		"FalseHaveEarnsNothing":              testFalseHaveEarnsNothing,
		"NewAccountsShareOneUnpaidLimit":     testNewAccountsShareOneUnpaidLimit,
		"CommitmentIsAcceptedByOneProcess":   testCommitmentIsAcceptedByOneProcess,
		"RingCannotLaunderPromo":             testRingCannotLaunderPromo,
		"RingLaundersAtMostOneAllowance":     testRingLaundersAtMostOneAllowance,
		"ChargebackRingGainsLessThanItsDebt": testChargebackRingGainsLessThanItsDebt,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, f)
		})
	}
}

func countChunks(byteCount int64) int64 { return byteCount / manifest.ChunkSize }

func testHonestPairSettlesExactly(t *testing.T, f *fixture) {
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	downloader := f.startViewer(t, "downloader", viewerOptions{})
	downloader.waitForPeerChunks(0, 24)
	if peerCount := downloader.play(0, chunkCount); peerCount < 24 {
		t.Errorf("%d chunks were played from the peer, expected at least 24", peerCount)
	}
	downloader.close()
	f.expectSettlement(t, downloader, uploader, countChunks(downloader.Statistics().PeerBytes))
	if statistics := uploader.Statistics(); statistics.TokensReceived != statistics.TokensOwed || statistics.BanCount != 0 {
		t.Errorf("uploader statistics = %+v, expected every token owed and no ban", statistics)
	}
}

// The downloader keeps requests queued throughout, so the link never idles.
func testPaymentsKeepPaceOnASaturatedLink(t *testing.T, f *fixture) {
	const bitsPerSecond, maxUnpaidCount = 16_000_000, 4
	uploader := f.startUploader(t, "uploader", bitsPerSecond, viewerOptions{})
	downloader := f.startViewer(t, "downloader", viewerOptions{})
	start := time.Now()
	downloader.waitFor(0, "24 chunks are paid for", func(peer.Statistics) bool {
		statistics := uploader.Statistics()
		if unpaidCount := statistics.TokensOwed - statistics.TokensReceived; unpaidCount > maxUnpaidCount {
			t.Fatalf("%d chunks are unpaid, expected at most %d", unpaidCount, maxUnpaidCount)
		}
		if limit := time.Since(start).Seconds() * bitsPerSecond / 8; float64(statistics.UploadedBytes) > limit {
			t.Fatalf("%d bytes were uploaded, expected the cap to allow %.0f", statistics.UploadedBytes, limit)
		}
		return statistics.TokensReceived >= 24
	})
	// The uploader leaves while chunks are in transit.
	uploader.close()
	f.expectSettlement(t, downloader, uploader, countChunks(uploader.Statistics().UploadedBytes))
}

func testUploadOffSwitch(t *testing.T, f *fixture) {
	uploader := f.startUploader(t, "uploader", 16_000_000, viewerOptions{})
	downloader := f.startViewer(t, "downloader", viewerOptions{})
	downloader.waitForPeerChunks(0, 2)
	uploader.updateSettings(peer.Settings{})
	// One chunk may be in transit.
	limit := uploader.Statistics().UploadedBytes + manifest.ChunkSize
	downloader.waitFor(0, "the pair ends", func(s peer.Statistics) bool { return s.UploaderCount == 0 })
	downloader.play(0, chunkCount)
	uploader.close()
	uploaded := uploader.Statistics().UploadedBytes
	if uploaded > limit {
		t.Errorf("%d bytes were uploaded, expected at most %d", uploaded, limit)
	}
	f.expectSettlement(t, downloader, uploader, countChunks(uploaded))
}

func testUnfundedViewerPlaysFromTheOrigin(t *testing.T, f *fixture) {
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	downloader := f.startViewer(t, "downloader", viewerOptions{unfunded: true})
	// The refusal of its first chain carries the balance. If that arrives with the candidates, no offer follows.
	downloader.waitFor(0, "it has requested a chain", func(peer.Statistics) bool { return downloader.Client().LastFunds().IsKnown })
	if peerCount, uploaded := downloader.play(0, chunkCount), uploader.Statistics().UploadedBytes; peerCount != 0 || uploaded != 0 {
		t.Errorf("%d chunks were played from the peer and %d bytes uploaded, expected none", peerCount, uploaded)
	}
}

func testVanishedUploaderIsPaid(t *testing.T, f *fixture) {
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	downloader := f.startViewer(t, "downloader", viewerOptions{})
	downloader.waitForPeerChunks(0, 8)
	uploader.Abort()
	downloader.waitFor(0, "the pair ends", func(s peer.Statistics) bool { return s.UploaderCount == 0 })
	downloader.play(0, chunkCount)
	downloader.close()
	expected := int64(downloader.Statistics().Spent) / int64(f.settings.Price) * int64(f.settings.Price-f.settings.Fee)
	if earned := f.getBalance(t, uploader.subject).Cash; earned != expected {
		t.Errorf("the uploader earned %d, expected %d", earned, expected)
	}
}

func TestPlaybackContinuesWithEveryBrokerDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{})
	downloader := f.startViewer(t, "downloader", viewerOptions{policy: peer.Policy{IdleTimeout: waitTimeout}})
	joiner := f.startViewer(t, "joiner", viewerOptions{})
	downloader.waitForPeerChunks(0, 8)
	brokers := f.ListRole(config.RoleBroker)
	for _, broker := range brokers {
		if err := f.Kill(broker); err != nil {
			t.Fatal(err)
		}
	}

	// The existing pair continues on its chain. The chunks from windowCount on are
	// requested only now, and the reads up to position outrun the uploader.
	const position, expectedCount = windowCount - urgentCount, 16
	downloader.play(0, position+1)
	downloader.waitFor(position, "the window is filled", func(s peer.Statistics) bool {
		return countChunks(s.BufferedBytes) >= windowCount-urgentCount
	})
	downloader.play(position, windowCount)
	if peerCount := downloader.play(windowCount, chunkCount); peerCount < expectedCount {
		t.Errorf("%d chunks were bought during the outage, expected at least %d", peerCount, expectedCount)
	}
	// A new viewer gets no chain, and plays from the origin.
	if peerCount := joiner.play(0, chunkCount); peerCount != 0 {
		t.Errorf("the joiner played %d chunks from peers without a chain, expected 0", peerCount)
	}
	joiner.Abort()

	for _, broker := range brokers {
		if err := f.Restart(broker); err != nil {
			t.Fatal(err)
		}
	}
	downloader.close()
	f.expectSettlement(t, downloader, uploader, countChunks(downloader.Statistics().PeerBytes))
}
