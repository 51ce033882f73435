package peer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
)

const floorCount = uint32(DefaultUrgentWindow / synthetic.ChunkDuration)

// newDefaultConfig returns a Config with an uploader's default buffer floor and read-ahead, in place of the fixture's.
func newDefaultConfig() Config {
	return Config{Policy: Policy{UrgentWindow: DefaultUrgentWindow}, Settings: Settings{ReadAhead: DefaultReadAhead}}
}

// pagePlayer plays as the npm package does, with an origin that takes no time.
type pagePlayer struct {
	*viewer
	startedAt time.Time
	// nextIndex is the first chunk that the player has not read.
	nextIndex uint32
	peerCount int
}

func (s *swarm) startPagePlayer(name string) *pagePlayer {
	config := newDefaultConfig()
	config.ExternalOrigin = true
	p := &pagePlayer{viewer: s.startViewer(name, config), startedAt: time.Now()}
	p.SetPlayhead(0)
	go func() {
		for sleep.For(s.t.Context(), tickInterval) == nil {
			p.SetPlayhead(time.Since(p.startedAt))
		}
	}()
	return p
}

func (p *pagePlayer) getBuffer() time.Duration {
	return time.Duration(p.nextIndex)*synthetic.ChunkDuration - time.Since(p.startedAt)
}

// playUntil keeps up to targetBuffer until the play time end, and returns the least buffer after a read.
// It reads segmentLength chunks at a time.
func (p *pagePlayer) playUntil(end, targetBuffer time.Duration) (minBuffer time.Duration) {
	const segmentLength = 8
	t := p.swarm.t
	for minBuffer = time.Hour; time.Since(p.startedAt) < end; time.Sleep(p.getBuffer() - targetBuffer) {
		for range segmentLength {
			id := manifest.ChunkID{Index: p.nextIndex}
			_, source, err := p.ReadChunk(t.Context(), id, nil)
			if errors.Is(err, ErrNeedsOrigin) {
				err = p.AddChunk(t.Context(), id, p.swarm.origin.catalog.AppendChunk(nil, 0, id.Index))
			}
			testutil.RequireNoError(t, err)
			if source == SourcePeer {
				p.peerCount++
			}
			minBuffer = min(minBuffer, p.getBuffer())
			p.nextIndex++
		}
	}
	return minBuffer
}

func TestOriginFillsTheFloorAndPeersTheReadAhead(t *testing.T) {
	for uploadRate, readAhead := range map[int64]time.Duration{0: DefaultReadAheadWithoutUpload, fastUpload: DefaultReadAhead} {
		t.Run(fmt.Sprint(uploadRate), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				peerCount := int64(readAhead/synthetic.ChunkDuration) - int64(floorCount)
				s.startUploader("uploader", testChunkCount/2, Config{})
				downloader := s.startViewer("downloader", newDefaultConfig())
				testutil.RequireNoError(t, downloader.UpdateSettings(Settings{UploadBitsPerSecond: uploadRate}))
				downloader.waitForPeerChunks(0, peerCount)
				time.Sleep(5 * time.Second)
				originCount := downloader.Statistics().OriginBytes / manifest.ChunkSize
				testutil.RequireEqual(t, "chunks from the origin", originCount, int64(floorCount))
				testutil.RequireEqual(t, "chunks from peers", downloader.countPeerChunks(), peerCount)
			})
		})
	}
}

func TestSlowUploaderDoesNotDrainTheBufferBelowItsFloor(t *testing.T) {
	for _, uploadRate := range []int64{500_000, 2_000_000, 6_000_000} {
		t.Run(fmt.Sprint(uploadRate), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				s.startUploader("uploader", testChunkCount, Config{}).setUploadCap(uploadRate)
				player := s.startPagePlayer("downloader")
				player.playUntil(time.Second, 30*time.Second)
				minBuffer := player.playUntil(90*time.Second, 30*time.Second)
				if limit := DefaultUrgentWindow - maxGrace - 2*tickInterval; minBuffer < limit || player.peerCount == 0 {
					t.Errorf("the least buffer is %v with %d chunks from peers, expected at least %v and one chunk", minBuffer, player.peerCount, limit)
				}
			})
		})
	}
}

// The leader holds only 4 s more than the follower's player asks for, all of which is below the follower's floor.
func TestPlayersWithABufferBelowTheFloorShare(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		const targetBuffer, playTime = 8 * time.Second, time.Minute
		leader := s.startPagePlayer("leader")
		testutil.RequireNoError(t, leader.UpdateSettings(Settings{UploadBitsPerSecond: fastUpload}))
		go leader.playUntil(playTime, targetBuffer)
		time.Sleep(4 * time.Second)
		follower := s.startPagePlayer("follower")
		follower.playUntil(playTime, targetBuffer)
		if expected := int(follower.nextIndex) / 2; follower.peerCount < expected {
			t.Errorf("%d chunks came from the leader, expected at least %d", follower.peerCount, expected)
		}
	})
}

func TestDistantReadWaitsForTheNextUploader(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		holdCount := s.startUploader("uploader", 230, Config{}).ListHeldRanges()[0].Count
		player := s.startPagePlayer("downloader")
		player.playUntil(12*time.Second, 30*time.Second)
		player.playChunks(player.nextIndex, holdCount)
		waitedSince := time.Now()
		_, _, err := player.ReadChunk(t.Context(), manifest.ChunkID{Index: holdCount}, nil)
		player.mutex.Lock()
		defer player.mutex.Unlock()
		if idleTime := time.Since(player.downloader.deliveredAt); !errors.Is(err, ErrNeedsOrigin) ||
			time.Since(waitedSince) < time.Second || (idleTime-replacementTimeout).Abs() > tickInterval {
			t.Errorf("ReadChunk = %v, %v after the last delivery, expected ErrNeedsOrigin after %v", err, idleTime, replacementTimeout)
		}
	})
}

func TestReadAheadFitsASmallCache(t *testing.T) {
	const minCount = int64((DefaultUrgentWindow+minPeerSpan)/synthetic.ChunkDuration) + 2
	for cacheCount, expectedCount := range map[int64]int64{300: 150, 1: minCount} {
		t.Run(fmt.Sprint(cacheCount), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				s.startUploader("uploader", testChunkCount, Config{})
				config := newDefaultConfig()
				config.Settings.CacheSize = cacheCount * manifest.ChunkSize
				downloader := s.startViewer("downloader", config)
				downloader.waitForPeerChunks(0, expectedCount-int64(floorCount))
				time.Sleep(10 * time.Second)
				testutil.RequireEqual(t, "cached chunks", downloader.Statistics().CacheBytes/manifest.ChunkSize, expectedCount)
			})
		})
	}
}

// Every read of this player is below the floor, so its audio comes from a peer only if it is bought ahead.
func TestAudioOfAPlayerWithAShortBufferComesFromAPeer(t *testing.T) {
	runSwarm(t, func(t *testing.T, s *swarm) {
		const bufferCount = 10
		title := buildDubbedTitle(t, time.Second, manifest.ChunkSize/4)
		uploader := s.startViewerOf(title, "uploader", Config{Settings: Settings{UploadBitsPerSecond: fastUpload}})
		for index := range uint32(120) {
			uploader.readChunk(0, index)
			uploader.readChunk(1, index)
		}
		time.Sleep(3 * time.Second)
		downloader := s.startViewerOf(title, "downloader", newDefaultConfig())
		for index := uint32(bufferCount); index < 80; index++ {
			downloader.SetPlayhead(time.Duration(index-bufferCount) * time.Second)
			downloader.readChunk(0, index)
			if source := downloader.readChunk(1, index); index >= 30 {
				testutil.RequireEqual(t, fmt.Sprint("source of audio ", index), source, SourcePeer)
			}
			time.Sleep(time.Second)
		}
	})
}
