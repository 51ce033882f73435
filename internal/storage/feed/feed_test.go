package feed

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
)

// buildHistory returns count records after start, whose entries contain label.
func buildHistory(start ledger.Position, count int, label string) (records []Record) {
	for range count {
		entry := fmt.Appendf(nil, "%100s %d", label, start.EntryCount)
		next := ledger.Position{Generation: start.Generation, EntryCount: start.EntryCount + 1, Hash: ledger.HashEntry(start.Hash, entry)}
		records, start = append(records, Record{Position: next, PreviousHash: start.Hash, Entry: entry}), next
	}
	return records
}

func encodeRecords(records []Record) (data []byte) {
	for index := range records {
		data = codec.Append(data, &records[index])
	}
	return data
}

// writeSpool opens a spool, adds records one flush at a time, and closes it.
func writeSpool(t *testing.T, directory string, maxSize int64, records []Record) *Spool {
	t.Helper()
	spool, err := OpenSpool(directory, maxSize)
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range records {
		spool.Add(record)
		err = errors.Join(err, spool.Flush())
	}
	if err = errors.Join(err, spool.Close()); err != nil {
		t.Fatal(err)
	}
	return spool
}

func expectRecords(t *testing.T, spool *Spool, after ledger.Position, expected []Record) {
	t.Helper()
	var actual []byte
	for position := after; ; {
		data, err := spool.Read(position)
		if err != nil {
			t.Fatal(err)
		}
		if len(data) == 0 {
			break
		}
		_, position = MeasureRun(data, position)
		actual = append(actual, data...)
	}
	if !bytes.Equal(actual, encodeRecords(expected)) {
		t.Fatalf("read %d bytes after entry %d, expected the %d bytes of %d records", len(actual), after.EntryCount, len(encodeRecords(expected)), len(expected))
	}
}

func listSegments(t *testing.T, directory string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*.entries"))
	if err != nil {
		t.Fatal(err)
	}
	return paths
}

func TestReadResumesAtAnyPosition(t *testing.T) {
	history := buildHistory(ledger.Position{}, 40, "main")
	spool := writeSpool(t, t.TempDir(), 8000, history)
	expectRecords(t, spool, ledger.Position{}, history)
	for index, record := range history {
		expectRecords(t, spool, record.Position, history[index+1:])
	}
}

func TestRestartStoresNoEntryTwice(t *testing.T) {
	directory, history := t.TempDir(), buildHistory(ledger.Position{}, 20, "main")
	writeSpool(t, directory, 1<<20, history[:15])
	expectRecords(t, writeSpool(t, directory, 1<<20, history[5:]), ledger.Position{}, history)
	if paths := listSegments(t, directory); len(paths) != 1 {
		t.Fatalf("segments are %q, expected one", paths)
	}
}

func TestTornWriteIsWrittenAgain(t *testing.T) {
	history := buildHistory(ledger.Position{}, 4, "main")
	for size := 0; size < len(encodeRecords(history)); size += 37 {
		directory := t.TempDir()
		writeSpool(t, directory, 1<<20, history)
		if err := os.Truncate(listSegments(t, directory)[0], int64(size)); err != nil {
			t.Fatal(err)
		}
		expectRecords(t, writeSpool(t, directory, 1<<20, history), ledger.Position{}, history)
	}
}

func TestReadStopsAtGapsAndFollowsForks(t *testing.T) {
	directory, history := t.TempDir(), buildHistory(ledger.Position{}, 20, "main")
	forkStart := history[14].Position
	forkStart.Generation++
	fork := buildHistory(forkStart, 10, "fork")
	writeSpool(t, directory, 1<<20, history[:5])
	writeSpool(t, directory, 1<<20, history[10:])
	spool := writeSpool(t, directory, 1<<20, fork)
	expectRecords(t, spool, ledger.Position{}, history[:5])
	expectRecords(t, spool, history[14].Position, fork)
	expectRecords(t, spool, history[16].Position, history[17:])
}

func TestOldSegmentsAreDeleted(t *testing.T) {
	directory, history := t.TempDir(), buildHistory(ledger.Position{}, 100, "main")
	spool := writeSpool(t, directory, 4000, history)
	expectRecords(t, spool, ledger.Position{}, nil)
	expectRecords(t, spool, history[84].Position, history[85:])
	if paths := listSegments(t, directory); len(paths) > 4 {
		t.Fatalf("segments are %q, expected at most 4", paths)
	}
}

func TestUnknownVersionIsRefused(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, fmt.Sprintf(segmentNameFormat, 0, 0)), []byte(segmentMagicPrefix+"2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenLog(directory, LogOptions{}); !errors.Is(err, ledger.ErrUnsupportedVersion) {
		t.Fatalf("OpenLog returned %v, expected ErrUnsupportedVersion", err)
	}
}

func FuzzParseRecord(f *testing.F) {
	f.Add(encodeRecords(buildHistory(ledger.Position{}, 2, "main")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, rest, err := ParseRecord(data); err == nil && !bytes.Equal(append(codec.Append(nil, &record), rest...), data) {
			t.Fatalf("record %+v does not encode to its input", record)
		}
	})
}

// Release 0.4 left one such file for each write to a full disk.
func TestFilesOfFailedWritesHideNoRecord(t *testing.T) {
	directory, history := t.TempDir(), buildHistory(ledger.Position{}, 20, "main")
	writeSpool(t, directory, 1<<20, history[:10])
	for serial := 1; serial < 10; serial++ {
		// The first retry stored five records, the second one, and the others none.
		count := map[int]int{1: 5, 2: 1}[serial]
		data := append([]byte(segmentMagic), encodeRecords(history[10:10+count])...)
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf(segmentNameFormat, serial, 10)), data, 0o600))
	}
	spool := writeSpool(t, directory, 1<<20, history[11:])
	for index, record := range history {
		expectRecords(t, spool, record.Position, history[index+1:])
	}
}

func TestSpoolSurvivesEveryBitFlipInAVersion(t *testing.T) {
	history := buildHistory(ledger.Position{}, 4, "main")
	for bit := range 8 {
		directory := t.TempDir()
		data := append([]byte(segmentMagic), encodeRecords(history[:2])...)
		data[len(segmentMagicPrefix)] ^= 1 << bit
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf(segmentNameFormat, 0, 0)), data, 0o600))
		expectRecords(t, writeSpool(t, directory, 1<<20, history), ledger.Position{}, history)
	}
}
