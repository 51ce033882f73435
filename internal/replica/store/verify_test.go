package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

func openFormattedStore(t *testing.T, files vfs.FS) *Store {
	testutil.RequireNoError(t, Format(newOptions(t, files), nil))
	s, _, err := Open(newOptions(t, files))
	testutil.RequireNoError(t, err)
	return s
}

func TestRewrittenLogLoadsAfterDamageToAnySegment(t *testing.T) {
	for seed := range uint64(100) {
		random, files := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		s, expected := openFormattedStore(t, files), core.FormatDisk(1, newOptions(t, files).Layout)
		for range 1 + random.IntN(60) {
			writeRandomBatch(t, random, s, &expected)
		}
		extents := s.ListNeededSegments()
		for _, extent := range extents {
			testutil.RequireNoError(t, s.VerifySegment(extent))
		}
		damaged := extents[random.IntN(len(extents))]
		content, offset := testutil.Must(s.readFile(s.getSegmentPath(damaged.Number))), markerSize+random.IntN(damaged.Size-markerSize)
		if content[offset] ^= 1; seed%2 == 0 {
			content = content[:offset]
		}
		writeFile(t, files, s.getSegmentPath(damaged.Number), content)
		if err := s.VerifySegment(damaged); !errors.Is(err, ErrDamagedFile) {
			t.Fatalf("seed %d: VerifySegment = %v, expected damage", seed, err)
		}
		testutil.RequireEqual(t, "the log is rewritten", testutil.Must(s.RewriteLog(damaged.Number)), true)
		testutil.RequireEqual(t, "the log is rewritten again", testutil.Must(s.RewriteLog(damaged.Number)), false)
		for range random.IntN(3) {
			writeRandomBatch(t, random, s, &expected)
		}
		if loaded := loadDisk(t, newOptions(t, files.CrashClone(vfs.CrashCloneCfg{}))); !bytes.Equal(encodeDisk(loaded), encodeDisk(expected)) {
			t.Fatalf("seed %d: the rewritten log does not load as batch %d", seed, expected.Stamp.Sequence)
		}
	}
}

func TestLogIsNotRewrittenIntoAReplacedDirectory(t *testing.T) {
	files := vfs.NewMem()
	s := openFormattedStore(t, files)
	other := newOptions(t, files)
	other.Directory = "/restored"
	testutil.RequireNoError(t, errors.Join(Format(other, nil), files.Rename("/data", "/previous")))
	loadDisk(t, other) // It now has a segment of the same number.
	testutil.RequireNoError(t, files.Rename(other.Directory, "/data"))
	if _, err := s.RewriteLog(s.ListNeededSegments()[0].Number); err == nil {
		t.Error("RewriteLog has written to the directory of another process")
	}
}

func TestLogIsRewrittenAfterDamageToItsMarker(t *testing.T) {
	files := vfs.NewMem()
	s := openFormattedStore(t, files)
	current := s.ListNeededSegments()[len(s.ListNeededSegments())-1]
	testutil.Must(s.file.WriteAt(make([]byte, markerSize), 0))
	testutil.RequireEqual(t, "the segment is damaged", errors.Is(s.VerifySegment(current), ErrDamagedFile), true)
	testutil.RequireEqual(t, "the log is rewritten", testutil.Must(s.RewriteLog(current.Number)), true)
}

func TestLogContinuesWithoutADeletedSegment(t *testing.T) {
	for seed := range uint64(10) {
		random, files := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		s, expected := openFormattedStore(t, files), core.FormatDisk(1, newOptions(t, files).Layout)
		for len(s.ListNeededSegments()) < 3 {
			writeRandomBatch(t, random, s, &expected)
		}
		for _, deleted := range s.segments[:len(s.segments)-1] {
			testutil.RequireNoError(t, files.Remove(s.getSegmentPath(deleted.number)))
		}
		testutil.Must(s.RewriteLog(s.ListNeededSegments()[0].Number))
		for range 60 {
			writeRandomBatch(t, random, s, &expected)
		}
		testutil.RequireNoError(t, s.Close())
		testutil.RequireEqual(t, "the log loads whole", bytes.Equal(encodeDisk(loadDisk(t, newOptions(t, files))), encodeDisk(expected)), true)
	}
}

// Direct reads fail for a buffer, an offset or a length that is not aligned.
func TestSnapshotsOfAnySizeAreVerifiedOnARealDisk(t *testing.T) {
	options := newOptions(t, vfs.Default)
	options.Directory = t.TempDir()
	s, _, err := Open(options)
	testutil.RequireNoError(t, err)
	defer s.Close()
	for _, size := range []int{1, directReadAlignment + 1, snapshotBufferSize, 2*snapshotBufferSize + 7} {
		file := testutil.Must(s.SaveSnapshot(bytes.NewReader(bytes.Repeat([]byte{1}, size))))
		testutil.RequireNoError(t, s.VerifySnapshot(file))
		for _, damagedSize := range []int{size - 1, size} {
			testutil.RequireNoError(t, os.Truncate(s.getSnapshotPath(file), int64(damagedSize)))
			testutil.RequireEqual(t, "the snapshot is damaged", errors.Is(s.VerifySnapshot(file), ErrDamagedFile), true)
		}
	}
}
