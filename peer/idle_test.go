package peer

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/protocol"
)

func TestPairWaitsForAnUpcomingRange(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		const first, length = 200, 100
		seeder := s.startViewer("seeder", Config{Settings: Settings{UploadBitsPerSecond: fastUpload}})
		for index := range uint32(length) {
			testutil.RequireNoError(t, seeder.Prefetch(t.Context(), manifest.ChunkID{Index: first + index}))
		}
		seeder.ServeFrom(manifest.ChunkID{Index: first})
		time.Sleep(time.Second)
		downloader := s.startViewer("downloader", Config{})
		downloader.startPlayback(synthetic.ChunkDuration)
		time.Sleep((first + length) * synthetic.ChunkDuration)
		testutil.RequireEqual(t, "chunks from the seeder", downloader.countPeerChunks(), length)
		testutil.RequireEqual(t, "OfferCount", downloader.Statistics().OfferCount, 1)
	})
}

func TestClaimOfAnUpcomingRangeHoldsASlotForALimitedTime(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		s.startUploader("uploader", heldCount, Config{})
		downloader := s.startViewer("downloader", Config{})
		downloader.waitForPeerChunks(0, 1)
		downloader.mutex.Lock()
		defer downloader.mutex.Unlock()
		source := downloader.downloader.sources[0]
		source.status = peerwire.Status{Position: 100, HeldAhead: 100}
		for elapsed, isUpcoming := range map[time.Duration]bool{upcomingTimeout: true, upcomingTimeout + 1: false} {
			testutil.RequireEqual(t, "the wait after "+elapsed.String(), source.isRangeUpcomingLocked(source.stateSince.Add(elapsed)), isUpcoming)
		}
	})
}

func TestIdleDownloaderLosesItsSlotSoonerAtAFullUploader(t *testing.T) {
	const slotCount = 3
	for name, testCase := range map[string]struct{ downloaderCount, keptCount int }{
		"free slot": {slotCount - 1, slotCount - 1},
		"full":      {slotCount, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				uploader := s.startSlotUploader(slotCount, Config{})
				config := s.rewriteMessages(peerwire.TypeRequest, func(protocol.RawMessage) []byte { return nil })
				config.Policy.IdleTimeout, config.Policy.MaxQueueDelay = time.Hour, time.Hour
				s.startDownloaders("downloader", testCase.downloaderCount, config)
				time.Sleep(sinkIdleTimeout / 2)
				testutil.RequireEqual(t, "DownloaderCount at first", uploader.Statistics().DownloaderCount, testCase.downloaderCount)
				time.Sleep(sinkIdleTimeout/2 + 2*time.Second)
				testutil.RequireEqual(t, "DownloaderCount after sinkIdleTimeout", uploader.Statistics().DownloaderCount, testCase.keptCount)
			})
		})
	}
}

func TestViewerWithFewSourcesKeepsASaturatedUploader(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		s.startUploader("uploader", heldCount, Config{})
		downloader := s.startViewer("downloader", newDefaultConfig())
		downloader.waitForPeerChunks(0, 1)
		downloader.mutex.Lock()
		defer downloader.mutex.Unlock()
		source, timeout := downloader.downloader.sources[0], downloader.policy.IdleTimeout
		source.tradedCount = 0
		for spareKbps, expected := range map[uint32]time.Duration{usefulSpareKbps: timeout, saturatedKbps: scarceIdleFactor * timeout} {
			source.status.SpareKbps = spareKbps
			testutil.RequireEqual(t, "idle timeout", source.getIdleTimeoutLocked(time.Now()), expected)
		}
	})
}

func TestSlowChunkIsAStallOnlyBelowTheMinimumRate(t *testing.T) {
	const elapsed = 4 * time.Second
	now := time.Now()
	for size, expected := range map[int]bool{4: false, 4*minRate/8 - 1: false, 4*minRate/8 + 1: true} {
		s := source{isReceiving: true, receivedSize: size, receivingSince: now.Add(-elapsed)}
		testutil.RequireEqual(t, fmt.Sprintf("progress with %d bytes", size), s.isProgressing(now), expected)
	}
}
