package manifest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

var (
	testKey        = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testPublicKeys = []ed25519.PublicKey{testKey.Public().(ed25519.PublicKey)}
)

// countingSource counts the reads of a title's files.
type countingSource struct {
	files     fstest.MapFS
	readCount atomic.Int32
}

func (s *countingSource) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	s.readCount.Add(1)
	return FileSource{s.files}.ReadRange(ctx, path, offset, buffer)
}

// buildTitle publishes two tracks of fileCount files, each of three chunks of one second.
func buildTitle(t testing.TB, fileCount int, formatPath func(track, file int) string) (*countingSource, []Chunk) {
	t.Helper()
	source := &countingSource{files: fstest.MapFS{}}
	builder, err := NewBuilder("title", "master.m3u8", func(path string, data []byte) error {
		source.files[path] = &fstest.MapFile{Data: data}
		return nil
	})
	testutil.RequireNoError(t, err)
	var chunks []Chunk
	for track := range 2 {
		testutil.RequireNoError(t, builder.StartTrack(fmt.Sprint("track", track), Video, track == 1))
		for file := range fileCount {
			path, data := formatPath(track, file), fmt.Appendf(nil, "%010d%010d%010d", track, file, -file)
			source.files[path] = &fstest.MapFile{Data: data}
			for part := range 3 {
				index := 3*file + part
				chunks = append(chunks, Chunk{
					ID: ChunkID{uint16(track), uint32(index)}, Hash: sha256.Sum256(data[10*part:][:10]),
					Path: path, Offset: int64(10 * part), Size: 10, FileSize: 30,
					Start: time.Duration(index) * time.Second, Duration: time.Second,
				})
				testutil.RequireNoError(t, builder.AddChunk(chunks[len(chunks)-1]))
			}
		}
	}
	_, err = builder.Finish(testKey)
	testutil.RequireNoError(t, err)
	return source, chunks
}

func formatNumberedPath(track, file int) string { return fmt.Sprintf("v%d/segment%d.ts", track, file) }

func formatHashedPath(track, file int) string {
	return fmt.Sprintf("%x.ts", sha256.Sum256([]byte(formatNumberedPath(track, file))))
}

func openTitle(t testing.TB, source Source) *Title {
	t.Helper()
	title, err := Open(t.Context(), source, "title", testPublicKeys)
	testutil.RequireNoError(t, err)
	return title
}

func TestLookupsReturnEveryChunk(t *testing.T) {
	for name, formatPath := range map[string]func(int, int) string{"numbered": formatNumberedPath, "hashed": formatHashedPath} {
		// 256 files fill three pages exactly.
		for _, fileCount := range []int{1, 256, 300} {
			t.Run(fmt.Sprint(name, fileCount), func(t *testing.T) {
				source, chunks := buildTitle(t, fileCount, formatPath)
				title := openTitle(t, source)
				expectedTrack := Track{"track1", Video, true, uint32(3 * fileCount), int64(30 * fileCount), time.Duration(3*fileCount) * time.Second}
				if title.Tracks()[1] != expectedTrack || title.Entry() != "master.m3u8" {
					t.Fatalf("track 1 = %+v with entry %q, expected %+v", title.Tracks()[1], title.Entry(), expectedTrack)
				}
				for _, expected := range chunks {
					located, locateErr := title.LocateChunk(t.Context(), expected.Path, expected.Offset+9)
					loaded, loadErr := title.LoadChunk(t.Context(), expected.ID)
					found, findErr := title.FindChunkAt(t.Context(), expected.ID.Track, expected.Start+999*time.Millisecond)
					testutil.RequireNoError(t, errors.Join(locateErr, loadErr, findErr))
					if *located != expected || loaded != located || found != located || title.PeekChunk(expected.ID) != located {
						t.Fatalf("located %+v, loaded %+v, found %+v, expected %+v", located, loaded, found, expected)
					}
					_, err := title.FetchChunk(t.Context(), located, nil)
					testutil.RequireNoError(t, err)
				}
			})
		}
	}
}

func TestConcurrentLookupsOfNumberedSegmentReadOnePage(t *testing.T) {
	source, _ := buildTitle(t, 1200, formatNumberedPath)
	for _, file := range []int{9, 10, 100, 999, 1199} {
		title := openTitle(t, source)
		source.readCount.Store(0)
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				if _, err := title.LocateChunk(t.Context(), formatNumberedPath(1, file), 0); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if readCount := source.readCount.Load(); readCount != 1 {
			t.Errorf("lookups of file %d read %d pages, expected 1", file, readCount)
		}
	}
}

func TestUnlistedChunksAreRefused(t *testing.T) {
	source, _ := buildTitle(t, 10, formatNumberedPath)
	title := openTitle(t, source)
	_, unknownFile := title.LocateChunk(t.Context(), "v0/segment5.tsx", 0)
	_, pastEnd := title.LocateChunk(t.Context(), "v0/segment5.ts", 30)
	_, unknownIndex := title.LoadChunk(t.Context(), ChunkID{0, 30})
	_, unknownTrack := title.FindChunkAt(t.Context(), 2, 0)
	for index, err := range []error{unknownFile, pastEnd, unknownIndex, unknownTrack} {
		if !errors.Is(err, ErrNotListed) {
			t.Errorf("lookup %d returned %v, expected %v", index, err, ErrNotListed)
		}
	}
}

func TestEveryAlteredByteIsDetected(t *testing.T) {
	source, chunks := buildTitle(t, 1, formatNumberedPath)
	readAll := func() error {
		title, err := Open(t.Context(), source, "title", testPublicKeys)
		for index := 0; err == nil && index < len(chunks); index++ {
			var chunk *Chunk
			if chunk, err = title.LoadChunk(t.Context(), chunks[index].ID); err == nil {
				_, err = title.FetchChunk(t.Context(), chunk, nil)
			}
		}
		return err
	}
	for path, file := range source.files {
		original := file.Data
		for offset := range original {
			file.Data = bytes.Clone(original)
			if file.Data[offset] ^= 1; readAll() == nil {
				t.Fatalf("altered byte %d of %s was accepted", offset, path)
			}
		}
		if file.Data = original[:len(original)-1]; readAll() == nil {
			t.Fatalf("truncated %s was accepted", path)
		}
		file.Data = original
	}
	testutil.RequireNoError(t, readAll())
}

func TestOpenRefusesOtherKeyNameAndVersion(t *testing.T) {
	source, _ := buildTitle(t, 1, formatNumberedPath)
	otherKey := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	if _, err := Open(t.Context(), source, "title", []ed25519.PublicKey{nil, otherKey}); !errors.Is(err, ErrSignature) {
		t.Errorf("another key returned %v, expected %v", err, ErrSignature)
	}
	if _, err := Open(t.Context(), source, "other", testPublicKeys); !errors.Is(err, ErrSignature) {
		t.Errorf("another name returned %v, expected %v", err, ErrSignature)
	}
	source.files[RootPath].Data[len(magic)] = 7
	if _, err := Open(t.Context(), source, "title", testPublicKeys); !errors.Is(err, ErrVersion) || !strings.Contains(err.Error(), "7") {
		t.Errorf("version 7 returned %v, expected %v", err, ErrVersion)
	}
}

func TestOpenReadsRootLargerThanFirstRead(t *testing.T) {
	source, _ := buildTitle(t, 1500, func(track, file int) string { return strings.Repeat("x", 1000) + formatNumberedPath(track, file) })
	if size := len(source.files[RootPath].Data); size <= initialRootRead {
		t.Fatalf("root has %d bytes, expected more than %d", size, initialRootRead)
	}
	openTitle(t, source)
}

func TestBuilderRefusesInvalidChunks(t *testing.T) {
	for name, modify := range map[string]func(*Chunk){
		"path outside the title": func(c *Chunk) { c.Path = "../a" },
		"oversized":              func(c *Chunk) { c.Size, c.FileSize = ChunkSize+1, 2*ChunkSize },
		"empty":                  func(c *Chunk) { c.Size = 0 },
		"range past the file":    func(c *Chunk) { c.Offset = 1 },
		"decreasing start":       func(c *Chunk) { c.Start = 0 },
	} {
		builder, err := NewBuilder("title", "a", nil)
		testutil.RequireNoError(t, err)
		chunk := Chunk{Path: "a", Size: 1, FileSize: 1, Start: time.Second}
		testutil.RequireNoError(t, errors.Join(builder.StartTrack("track", Video, false), builder.AddChunk(chunk)))
		if modify(&chunk); builder.AddChunk(chunk) == nil {
			t.Errorf("%s: AddChunk(%+v) succeeded", name, chunk)
		}
	}
}

func TestValidateName(t *testing.T) {
	for name, expected := range map[string]bool{"s01e10-Final_v2.0": true, "": false, ".hidden": false, "a/b": false, "a b": false, "é": false} {
		if err := ValidateName(name); (err == nil) != expected {
			t.Errorf("ValidateName(%q) = %v, expected valid = %t", name, err, expected)
		}
	}
}

func TestPositionOrderIsTotal(t *testing.T) {
	const seed, alphabet = 1, "/019a"
	random := rand.New(rand.NewPCG(seed, 0))
	positions := make([]position, 300)
	for index := range positions {
		for range random.IntN(5) {
			positions[index].path += string(alphabet[random.IntN(len(alphabet))])
		}
	}
	slices.SortFunc(positions, position.compare)
	for index, low := range positions {
		for _, high := range positions[index+1:] {
			if order := low.compare(high); order > 0 || (order == 0) != (low == high) || order != -high.compare(low) {
				t.Fatalf("seed %d: %q sorts before %q but compares as %d", seed, low.path, high.path, order)
			}
		}
	}
}

// FuzzSignedManifest checks that a publisher's key cannot crash a viewer.
func FuzzSignedManifest(f *testing.F) {
	source, _ := buildTitle(f, 2, formatNumberedPath)
	title := openTitle(f, source)
	f.Add(codec.Append(nil, title.root), source.files[title.root.tracks[0].pages[0].getPath()].Data)
	f.Fuzz(func(t *testing.T, rootBody, pageData []byte) {
		var decoded root
		if codec.Decode(rootBody, &decoded) != nil || len(decoded.tracks) == 0 {
			return
		}
		record := &decoded.tracks[0].pages[0]
		record.hash, record.size = sha256.Sum256(pageData), uint32(len(pageData))
		files := fstest.MapFS{RootPath: {Data: decoded.sign(testKey)}, record.getPath(): {Data: pageData}}
		title, err := Open(t.Context(), FileSource{files}, decoded.name, testPublicKeys)
		if err != nil {
			return
		}
		if number := ReadPublicationNumber(files[RootPath].Data); number != title.PublicationNumber() {
			t.Fatalf("ReadPublicationNumber = %d, expected %d", number, title.PublicationNumber())
		}
		if chunk, err := title.FindChunkAt(t.Context(), 0, record.start); err == nil && (chunk.validate() != nil || !title.Contains(chunk.ID)) {
			t.Fatalf("invalid chunk %+v was returned", chunk)
		}
	})
}
