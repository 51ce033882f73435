package peer

import (
	"math/bits"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
)

func TestAnnouncementFollowsSettingsAndSuspension(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		uploader := s.startUploader("uploader", 8, Config{})
		readAnnounce := func() (announce client.Announce) {
			time.Sleep(client.ExchangeInterval + maxAnnounceInterval)
			s.Update(func() { announce = s.Conns[len(s.Conns)-1].Announce })
			return announce
		}
		testutil.RequireEqual(t, "position", readAnnounce().Position, 7)
		testutil.RequireEqual(t, "initial SpareKbps", readAnnounce().SpareKbps, assumedCapacity/1000)
		uploader.setUploadCap(0)
		testutil.RequireEqual(t, "SpareKbps without uploads", readAnnounce().SpareKbps, 0)
		uploader.Suspend()
		testutil.RequireEqual(t, "title after Suspend", readAnnounce().Title, "")
		uploader.Resume()
		testutil.RequireEqual(t, "title after Resume", readAnnounce().Title, uploader.Title().Name())
	})
}

// The first announcement of the uploader precedes its first chunk, and the tracker extrapolates it at the rate of playback.
func TestDownloaderFindsAnUploaderThatHasJustReadTheTitle(t *testing.T) {
	for _, startDelay := range []time.Duration{0, tickInterval, time.Second} {
		t.Run(startDelay.String(), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				const chunkDuration = 2 * time.Second
				title := buildDubbedTitle(t, chunkDuration, 0)
				uploader := s.startViewerOf(title, "uploader", Config{Settings: Settings{UploadBitsPerSecond: fastUpload}})
				time.Sleep(time.Second)
				for index := range title.Tracks()[0].ChunkCount {
					uploader.readChunk(0, index)
					time.Sleep(time.Millisecond)
				}
				time.Sleep(startDelay)
				downloader := s.startViewerOf(title, "downloader", Config{})
				for index := range uint32(2) {
					downloader.readChunk(0, index)
					time.Sleep(chunkDuration)
				}
				testutil.RequireEqual(t, "UploaderCount", downloader.Statistics().UploaderCount, 1)
			})
		})
	}
}

func TestReadingAheadCostsFewFrames(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		uploader := s.startViewer("uploader", Config{Settings: Settings{UploadBitsPerSecond: fastUpload}})
		chunkCount := uploader.Title().Tracks()[0].ChunkCount
		for index := range chunkCount {
			uploader.playChunks(index, index+1)
			time.Sleep(synthetic.ChunkDuration / 8)
		}
		var frameCount int
		s.Update(func() { frameCount = len(s.Frames) })
		// The login and two searches take a frame each, and so does each doubling of the lead.
		if limit := 3 + bits.Len(uint(time.Duration(chunkCount)*synthetic.ChunkDuration/maxPositionLead)); frameCount > limit {
			t.Errorf("the uploader sent %d frames, expected at most %d", frameCount, limit)
		}
	})
}
