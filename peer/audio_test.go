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
	"github.com/novellastream/chunkpay/protocol"
)

// buildDubbedTitle returns a title whose track 0 is video and track 1 audio, in 120 small chunks.
func buildDubbedTitle(t *testing.T, chunkDuration time.Duration) *manifest.Title {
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
			_ = writeFile(path, []byte(path))
			testutil.RequireNoError(t, builder.AddChunk(manifest.Chunk{
				Hash: sha256.Sum256([]byte(path)), Path: path, Size: len(path), FileSize: int64(len(path)), Start: index * chunkDuration, Duration: chunkDuration,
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
				title := buildDubbedTitle(t, time.Second)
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
