package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/fstest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

// buildDubbedTitle returns a title whose track 0 is video and track 1 audio, in 120 chunks.
// A chunk holds its path, and a video chunk is padded to videoSize.
func buildDubbedTitle(t *testing.T, chunkDuration time.Duration, videoSize int) *manifest.Title {
	files, key := fstest.MapFS{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	writeFile := func(path string, data []byte) error {
		files[path] = &fstest.MapFile{Data: data}
		return nil
	}
	builder := testutil.Must(manifest.NewBuilder("dubbed", "master.m3u8", writeFile))
	for _, kind := range []manifest.Kind{manifest.Video, manifest.Audio} {
		testutil.RequireNoError(t, builder.StartTrack(kind.String(), kind, false))
		for index := range time.Duration(120) {
			path := fmt.Sprint(kind, int(index))
			data := []byte(path)
			if kind == manifest.Video {
				data = append(data, make([]byte, max(videoSize-len(data), 0))...)
			}
			_ = writeFile(path, data)
			testutil.RequireNoError(t, builder.AddChunk(manifest.Chunk{
				Hash: sha256.Sum256(data), Path: path, Size: len(data), FileSize: int64(len(data)), Start: index * chunkDuration, Duration: chunkDuration,
			}))
		}
	}
	testutil.Must(builder.Finish(key))
	return testutil.Must(manifest.Open(t.Context(), manifest.FileSource{FS: files}, "dubbed", []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}))
}

// startViewerOf is startViewer for another title than that of the swarm's origin.
func (s *swarm) startViewerOf(title *manifest.Title, name string, config Config) *viewer {
	config.Title, config.Client = title, &client.Config{Address: "gateway:1", Login: client.StaticLogin(name), Dialer: s}
	if config.Transports == nil {
		config.Transports = []Transport{pipeTransport{swarm: s}}
	}
	shortenBuffer(&config)
	started := testutil.Must(New(config))
	s.t.Cleanup(started.Abort)
	return &viewer{started, s, name}
}

// readChunk returns the source of a chunk, which must arrive within 3 s.
func (v *viewer) readChunk(track uint16, index uint32) Source {
	ctx, cancel := context.WithTimeout(v.swarm.t.Context(), 3*time.Second)
	defer cancel()
	_, source, err := v.ReadChunk(ctx, manifest.ChunkID{Track: track, Index: index}, nil)
	testutil.RequireNoError(v.swarm.t, err)
	return source
}

// After a seek, ffmpeg reads the audio of the new position before the video.
func TestAudioReadAfterASeekDoesNotWaitForASilentUploader(t *testing.T) {
	for name, hasPlayhead := range map[string]bool{"with a playhead": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				title := buildDubbedTitle(t, time.Second, 0)
				// The uploader holds no audio, and never says so.
				config := s.rewriteMessages(peerwire.TypeNotHeld, func(protocol.RawMessage) []byte { return nil })
				config.Settings.UploadBitsPerSecond = fastUpload
				uploader, downloader := s.startViewerOf(title, "uploader", config), s.startViewerOf(title, "downloader", Config{})
				for index := range uint32(120) {
					uploader.readChunk(0, index)
				}
				time.Sleep(3 * time.Second)
				downloader.readChunk(0, 0)
				time.Sleep(5 * time.Second)
				testutil.RequireEqual(t, "UploaderCount", downloader.Statistics().UploaderCount, 1)
				if hasPlayhead {
					downloader.SetPlayhead(100 * time.Second)
				}
				downloader.readChunk(1, 100)
			})
		})
	}
}

// The uploader starts at initialRate, so the requests for video fill the pipeline for seconds.
func TestAudioWithoutAPlayheadUsesTheVideosPair(t *testing.T) {
	for _, videoCount := range []int64{1, 2, 4, 8} {
		t.Run(fmt.Sprintf("after %d video chunks", videoCount), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				const dueIndex, heldIndex, missingIndex = 1, 94, 95
				title := buildDubbedTitle(t, 250*time.Millisecond, manifest.ChunkSize)
				uploader := s.startViewerOf(title, "uploader", Config{Settings: Settings{OriginOnly: true}})
				for index := range uint32(heldCount) {
					uploader.readChunk(0, index)
				}
				uploader.readChunk(1, dueIndex)
				uploader.readChunk(1, heldIndex)
				uploader.setUploadCap(fastUpload)
				time.Sleep(tickInterval)
				downloader := s.startViewerOf(title, "downloader", Config{})
				downloader.readChunk(0, 0)
				for start := time.Now(); downloader.countPeerChunks() < videoCount; time.Sleep(10 * time.Millisecond) {
					if time.Since(start) > waitTimeout {
						t.Fatalf("%d chunks came from the uploader in %v, expected %d", downloader.countPeerChunks(), waitTimeout, videoCount)
					}
				}
				testutil.RequireEqual(t, "source of held audio", downloader.readChunk(1, heldIndex), SourcePeer)
				testutil.RequireEqual(t, "source of due audio", downloader.readChunk(1, dueIndex), SourceOrigin)
				testutil.RequireEqual(t, "source of missing audio", downloader.readChunk(1, missingIndex), SourceOrigin)
				downloader.closePeer()
				uploader.closePeer()
				tokenCount := payword.CountTokens(downloader.Statistics().PeerBytes)
				testutil.RequireEqual(t, "earnings", s.readBalance("uploader").Cash, tokenCount*(fakeservice.Price-fakeservice.Fee))
			})
		})
	}
}

// ffmpeg reads the audio and the video of a play time together, and reports no playhead.
func TestAudioThatIsReadWithItsVideoComesFromAPeer(t *testing.T) {
	for _, chunkDuration := range []time.Duration{250 * time.Millisecond, time.Second, 4 * time.Second} {
		for _, holdsAudio := range []bool{true, false} {
			t.Run(fmt.Sprintf("%v/holdsAudio=%t", chunkDuration, holdsAudio), func(t *testing.T) {
				runSwarm(t, func(t *testing.T, s *swarm) {
					const chunkCount, startCount = 120, 40
					title := buildDubbedTitle(t, chunkDuration, manifest.ChunkSize/4)
					uploader := s.startViewerOf(title, "uploader", Config{Settings: Settings{UploadBitsPerSecond: fastUpload}})
					for index := range uint32(chunkCount) {
						if uploader.readChunk(0, index); holdsAudio {
							uploader.readChunk(1, index)
						}
					}
					time.Sleep(3 * time.Second)
					downloader, expectedAudioSource := s.startViewerOf(title, "downloader", Config{}), SourceOrigin
					if holdsAudio {
						expectedAudioSource = SourcePeer
					}
					for index := range uint32(chunkCount) {
						if videoSource, audioSource := downloader.readChunk(0, index), downloader.readChunk(1, index); index >= startCount {
							testutil.RequireEqual(t, fmt.Sprint("source of video ", index), videoSource, SourcePeer)
							testutil.RequireEqual(t, fmt.Sprint("source of audio ", index), audioSource, expectedAudioSource)
						}
						time.Sleep(chunkDuration)
					}
					statistics := downloader.Statistics()
					testutil.RequireEqual(t, "bytes received", statistics.PeerBytes+statistics.OriginBytes, statistics.ReadBytes)
				})
			})
		}
	}
}

// The read-ahead of the video alone exceeds this cache, so every other chunk is a candidate for eviction.
func TestPrefetchedAudioIsNotEvictedUnread(t *testing.T) {
	for _, audioLag := range []uint32{0, 4} {
		t.Run(fmt.Sprint("audioLag=", audioLag), func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				title := buildDubbedTitle(t, time.Second, manifest.ChunkSize)
				uploader := s.startViewerOf(title, "uploader", Config{Settings: Settings{UploadBitsPerSecond: fastUpload}})
				for index := range uint32(120) {
					uploader.readChunk(0, index)
					uploader.readChunk(1, index)
				}
				time.Sleep(3 * time.Second)
				downloader := s.startViewerOf(title, "downloader", Config{Settings: Settings{CacheSize: 2 * manifest.ChunkSize}})
				for index := range uint32(60) {
					if downloader.readChunk(0, index); index >= audioLag {
						if source := downloader.readChunk(1, index-audioLag); index >= 30 {
							testutil.RequireEqual(t, fmt.Sprint("source of audio ", index-audioLag), source, SourcePeer)
						}
					}
					time.Sleep(time.Second)
				}
				// Audio that stays unread, as after a change of language, is evicted once the cursor has passed it.
				for index := uint32(60); index < 120; index++ {
					downloader.readChunk(0, index)
					time.Sleep(time.Second)
				}
				downloader.mutex.Lock()
				defer downloader.mutex.Unlock()
				for _, cached := range downloader.cache.listRanges() {
					testutil.RequireEqual(t, "track of a cached range", cached.First.Track, 0)
				}
			})
		})
	}
}
