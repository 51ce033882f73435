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

// buildDubbedTitle returns a title whose track 0 is video and track 1 audio, in 120 chunks of 1 s.
func buildDubbedTitle(t *testing.T) *manifest.Title {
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
				Hash: sha256.Sum256([]byte(path)), Path: path, Size: len(path), FileSize: int64(len(path)), Start: index * time.Second, Duration: time.Second,
			}))
		}
	}
	testutil.Must(builder.Finish(key))
	return testutil.Must(manifest.Open(t.Context(), manifest.FileSource{FS: files}, "dubbed", []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}))
}

// After a seek, ffmpeg reads the audio of the new position before the video.
func TestAudioReadAfterASeekDoesNotWaitForASilentUploader(t *testing.T) {
	for name, hasPlayhead := range map[string]bool{"with a playhead": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			runSwarm(t, func(t *testing.T, s *swarm) {
				title := buildDubbedTitle(t)
				startPeer := func(name string, config Config) *Peer {
					config.Title, config.Client = title, &client.Config{Address: "gateway:1", Login: client.StaticLogin(name), Dialer: s}
					started := testutil.Must(New(config))
					t.Cleanup(started.Abort)
					return started
				}
				readChunk := func(p *Peer, track uint16, index uint32) {
					ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
					defer cancel()
					_, _, err := p.ReadChunk(ctx, manifest.ChunkID{Track: track, Index: index}, nil)
					testutil.RequireNoError(t, err)
				}
				// The uploader holds no audio, and never says so.
				config := s.rewriteMessages(peerwire.TypeNotHeld, func(protocol.RawMessage) []byte { return nil })
				config.Settings.UploadBitsPerSecond = fastUpload
				uploader, downloader := startPeer("uploader", config), startPeer("downloader", Config{Transports: []Transport{pipeTransport{swarm: s}}})
				for index := range uint32(120) {
					readChunk(uploader, 0, index)
				}
				time.Sleep(3 * time.Second)
				readChunk(downloader, 0, 0)
				time.Sleep(5 * time.Second)
				testutil.RequireEqual(t, "UploaderCount", downloader.Statistics().UploaderCount, 1)
				if hasPlayhead {
					downloader.SetPlayhead(100 * time.Second)
				}
				readChunk(downloader, 1, 100)
			})
		})
	}
}
