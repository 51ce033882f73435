package playback

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"testing/fstest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/internal/viewer/peerwire"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer"
)

// The tracks of buildTitleWithAudio.
const (
	videoTrack = iota
	audioTrack
	premiumAudioTrack
	secondVideoTrack
)

const smallChunkSize = 4000

func buildSmallChunk(id manifest.ChunkID) []byte {
	return bytes.Repeat([]byte{byte(id.Track), byte(id.Index)}, smallChunkSize/2)
}

// buildTitleWithAudio returns the fixture's video with three more tracks of small chunks.
func (f *fixture) buildTitleWithAudio(t *testing.T) *manifest.Title {
	return f.buildTitle(t, premiumAudioTrack)
}

func (f *fixture) buildTitle(t *testing.T, premiumTrack int) *manifest.Title {
	files, key := fstest.MapFS{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	builder := testutil.Must(manifest.NewBuilder("dubbed", "master.m3u8", func(path string, data []byte) error {
		files[path] = &fstest.MapFile{Data: data}
		return nil
	}))
	for track, kind := range []manifest.Kind{manifest.Video, manifest.Audio, manifest.Audio, manifest.Video} {
		err := builder.StartTrack(fmt.Sprint(track), kind, track == premiumTrack)
		for index := uint32(0); err == nil && index < chunkCount; index++ {
			path, data := fmt.Sprintf("%d/%d", track, index), buildSmallChunk(manifest.ChunkID{Track: uint16(track), Index: index})
			if track == videoTrack {
				data = f.catalog.AppendChunk(nil, 0, index)
			}
			files[path] = &fstest.MapFile{Data: data}
			err = builder.AddChunk(manifest.Chunk{
				Hash: sha256.Sum256(data), Path: path, Size: len(data), FileSize: int64(len(data)),
				Start: time.Duration(index) * synthetic.ChunkDuration, Duration: synthetic.ChunkDuration,
			})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	testutil.Must(builder.Finish(key))
	return testutil.Must(manifest.Open(t.Context(), manifest.FileSource{FS: files}, "dubbed", []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}))
}

func (v *viewer) expectSmallChunk(track uint16, index uint32, expectedSource peer.Source) {
	v.t.Helper()
	ctx, cancel := context.WithTimeout(v.t.Context(), waitTimeout)
	defer cancel()
	id := manifest.ChunkID{Track: track, Index: index}
	if data, source, err := v.ReadChunk(ctx, id, nil); err != nil || source != expectedSource || !bytes.Equal(data, buildSmallChunk(id)) {
		v.t.Fatalf("ReadChunk(%+v) = (%d bytes, source %d, %v), expected the chunk from source %d", id, len(data), source, err, expectedSource)
	}
}

func testAlternateAudioUsesTheVideosPair(t *testing.T, f *fixture) {
	const dueIndex, heldIndex, missingIndex = 1, chunkCount - 2, chunkCount - 1
	options := viewerOptions{title: f.buildTitleWithAudio(t), policy: peer.Policy{IdleTimeout: waitTimeout}}
	uploader := f.startUploader(t, "uploader", fastUpload, options)
	uploader.expectSmallChunk(audioTrack, dueIndex, peer.SourceOrigin)
	uploader.expectSmallChunk(audioTrack, heldIndex, peer.SourceOrigin)
	downloader := f.startViewer(t, "downloader", options)
	downloader.waitForPeerChunks(0, 1)
	// Without a playhead, a blocked read waits for peers for 2 s, which a busy host can miss. Package peer
	// tests that case in simulated time.
	downloader.SetPlayhead(0)
	downloader.expectSmallChunk(audioTrack, heldIndex, peer.SourcePeer)
	downloader.expectSmallChunk(audioTrack, dueIndex, peer.SourceOrigin)
	downloader.expectSmallChunk(audioTrack, missingIndex, peer.SourceOrigin)
	downloader.close()
	f.expectSettlement(t, downloader, uploader, payword.CountTokens(downloader.Statistics().PeerBytes))
}

// The uploader holds chunk 0 of every track, and the pairs show no entitlement.
func testOtherTracksAreNotServed(t *testing.T, f *fixture) {
	title := f.buildTitleWithAudio(t)
	uploader := f.startUploader(t, "uploader", fastUpload, viewerOptions{title: title})
	for _, track := range []uint16{audioTrack, premiumAudioTrack, secondVideoTrack} {
		uploader.expectSmallChunk(track, 0, peer.SourceOrigin)
	}
	uploader.play(chunkCount-1, chunkCount)
	for _, track := range []uint16{audioTrack, premiumAudioTrack, secondVideoTrack, manifest.MaxTracks} {
		downloader := f.startRawDownloader(t, fmt.Sprint("account", track))
		downloader.title, downloader.index = title, peerwire.EncodeIndex(manifest.ChunkID{Track: track})
		candidate := downloader.findUploader(uploader)
		if served := downloader.requestUnpaidChunk(candidate, downloader.openChain(candidate)); served != (track == audioTrack || track == secondVideoTrack) {
			t.Errorf("track %d was served = %v, expected only tracks %d and %d", track, served, audioTrack, secondVideoTrack)
		}
	}
}
