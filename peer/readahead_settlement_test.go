package peer

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
)

// playIntoReadAhead plays playedCount chunks from start at the title's speed. It then waits until a request is
// open, with a buffer that only the full read-ahead reaches and that is still short of its end.
func (v *viewer) playIntoReadAhead(start, playedCount uint32) (peerCount int) {
	v.swarm.t.Helper()
	end := start + playedCount
	for index := start; index < end; index++ {
		peerCount += v.playChunks(index, index+1)
		time.Sleep(synthetic.ChunkDuration)
	}
	v.waitUntil(end, "the read-ahead is in progress", func(s Statistics) bool {
		isInRange := s.BufferedTime > DefaultReadAheadWithoutUpload && s.BufferedTime < DefaultReadAhead-5*time.Second
		return isInRange && v.hasOpenRequest()
	})
	return peerCount
}

func (v *viewer) hasOpenRequest() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, source := range v.downloader.sources {
		if len(source.requests) > 0 {
			return true
		}
	}
	return false
}

func TestViewerWithDefaultBufferSeeksAndExitsDuringTheReadAheadAndSettlesExactly(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		// Together the uploaders supply 1.5 times the title's bit rate, so the read-ahead fills slowly.
		const uploadRate, playedCount, seekIndex = 4_000_000, floorCount + 20, 300
		startWithDefaults := func(v *viewer) *viewer {
			testutil.RequireNoError(t, v.UpdateSettings(Settings{UploadBitsPerSecond: uploadRate}))
			return v
		}
		var uploaders []*viewer
		for index := range 3 {
			uploader := s.startUploader(fmt.Sprint("uploader", index), testChunkCount, newDefaultConfig())
			uploaders = append(uploaders, startWithDefaults(uploader))
		}
		downloader := startWithDefaults(s.startViewer("downloader", newDefaultConfig()))

		playedPeerCount := 0
		for _, start := range []uint32{0, seekIndex} {
			peerCount := downloader.playIntoReadAhead(start, playedCount)
			if peerCount == 0 {
				t.Errorf("no played chunk from index %d on came from a peer, expected those beyond the floor", start)
			}
			playedPeerCount += peerCount
		}
		// The downloader leaves first, while its requests are open.
		s.requireSettlement(append([]*viewer{downloader}, uploaders...)...)

		var uploadedCount int64
		for _, uploader := range uploaders {
			count := uploader.Statistics().UploadedBytes / manifest.ChunkSize
			if count == 0 {
				t.Errorf("%s uploaded no chunk, expected at least one", uploader.name)
			}
			uploadedCount += count
		}
		testutil.RequireEqual(t, "chunks that the uploaders were paid for", uploadedCount, downloader.countPeerChunks())
		if unplayedCount := uploadedCount - int64(playedPeerCount); unplayedCount < int64(2*floorCount) {
			t.Errorf("%d paid chunks were never played, expected at least %d", unplayedCount, 2*floorCount)
		}
	})
}
