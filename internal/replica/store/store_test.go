package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

func newOptions(t *testing.T, files vfs.FS) Options {
	return Options{
		FS: files, Directory: "/data", Node: 1, Logger: slog.New(slog.DiscardHandler), SegmentSize: 16 << 10,
		Layout: core.Layout{ClusterID: 7, GroupCount: 3, ReplicaCount: 3, Members: []core.Member{{ID: 1}, {ID: 2}, {ID: 3}}},
	}
}

func loadDisk(t *testing.T, options Options) core.Disk {
	t.Helper()
	s, disk, err := Open(options)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, s.Close())
	return disk
}

func encodeDisk(disk core.Disk) []byte {
	c := codec.NewEncoder(nil)
	disk.Stamp.Transcode(&c)
	for _, group := range disk.Groups {
		group.Transcode(&c)
		for _, entry := range group.Entries {
			c.Uint64(entry.Index)
		}
	}
	return c.Buffer()
}

// writeRandomBatch appends, overwrites, compacts or replaces logs, in s and in expected.
func writeRandomBatch(t *testing.T, random *rand.Rand, s *Store, expected *core.Disk) {
	var writes []core.Write
	for range 1 + random.IntN(4) {
		group := &expected.Groups[random.IntN(len(expected.Groups))]
		state, keptCount := &group.State.Replica, len(group.Entries)
		switch random.IntN(12) {
		case 0:
			*state, group.Entries, keptCount = core.ReplicaState{ID: state.ID + 1}, nil, 0
		case 1:
			state.Snapshot.Index += random.Uint64N(uint64(keptCount) + 3)
			group.Entries = slices.DeleteFunc(group.Entries, func(entry *pb.Entry) bool { return entry.GetIndex() <= state.Snapshot.Index })
			keptCount = len(group.Entries)
		case 2:
			state.Term, keptCount = state.Term+1, random.IntN(keptCount+1)
		}
		group.Entries, state.LastIndex = group.Entries[:keptCount], state.Snapshot.Index+uint64(keptCount)
		for range random.IntN(4) {
			state.LastIndex++
			data := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(2000))
			group.Entries = append(group.Entries, &pb.Entry{Term: new(state.Term), Index: new(state.LastIndex), Data: data})
		}
		writes = append(writes, core.Write{Group: group.Group, State: group.State, Entries: slices.Clone(group.Entries[keptCount:])})
	}
	expected.Stamp = core.Stamp{Lineage: 1, Sequence: expected.Stamp.Sequence + 1}
	testutil.RequireNoError(t, s.Write(expected.Stamp, writes))
}

// Power is cut before every file operation in turn, on a copy of the disk.
func TestPowerLossKeepsEverySyncedBatch(t *testing.T) {
	for seed := range uint64(3) {
		random, files := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		testutil.RequireNoError(t, Format(newOptions(t, files), nil))
		expected := core.FormatDisk(1, newOptions(t, files).Layout)
		synced := encodeDisk(expected)
		checkCrash := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
				return nil
			}
			crashed := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			if loaded := encodeDisk(loadDisk(t, newOptions(t, crashed))); !bytes.Equal(loaded, synced) && !bytes.Equal(loaded, encodeDisk(expected)) {
				t.Fatalf("seed %d: a crash before %+v in batch %d loads neither that batch nor the one before", seed, operation, expected.Stamp.Sequence)
			}
			return nil
		})
		for range 3 {
			s, _, err := Open(newOptions(t, errorfs.Wrap(files, checkCrash)))
			testutil.RequireNoError(t, err)
			for range 50 {
				writeRandomBatch(t, random, s, &expected)
				synced = encodeDisk(expected)
			}
			testutil.RequireNoError(t, s.Close())
		}
	}
}

func TestIdleGroupDoesNotRetainSegments(t *testing.T) {
	options := newOptions(t, vfs.NewMem())
	testutil.RequireNoError(t, Format(options, nil))
	s, expected, err := Open(options)
	testutil.RequireNoError(t, err)
	for index := uint64(1); index <= 1000; index++ {
		// Group 0 writes once, and group 1 takes a snapshot every 10 entries.
		write := core.Write{Group: core.GroupID(min(index-1, 1)), Entries: []*pb.Entry{{Index: new(index), Data: make([]byte, 1000)}}}
		write.State.Replica = core.ReplicaState{ID: 1, LastIndex: index}
		write.State.Replica.Snapshot.Index = max(index/10*10, min(index, 2)) - 1
		expected.Apply(core.Stamp{Sequence: index}, []core.Write{write})
		testutil.RequireNoError(t, s.Write(expected.Stamp, []core.Write{write}))
	}
	numbers, err := s.listSegments()
	if testutil.RequireNoError(t, errors.Join(err, s.Close())); len(numbers) > 8 {
		t.Errorf("%d of about 70 segments remain, expected at most 8", len(numbers))
	}
	if loaded := loadDisk(t, options); !bytes.Equal(encodeDisk(loaded), encodeDisk(expected)) || len(loaded.Groups[0].Entries) != 1 {
		t.Errorf("loaded %+v, expected %+v", loaded, expected)
	}
}

func FuzzParseSegment(f *testing.F) {
	f.Add(codec.Append(nil, &batch{writes: []core.Write{{Entries: []*pb.Entry{{Data: []byte("entry")}}}}}), []byte("torn"))
	f.Fuzz(func(t *testing.T, payload, tail []byte) {
		_, _ = parseSegment(tail) // must not panic
		intact := appendRecord(appendRecord(nil, 1, &segmentHeader{version: formatVersion}), 1, rawPayload(payload))
		if parsed, err := parseSegment(append(intact, tail...)); err == nil && !bytes.Equal(codec.Append(nil, &parsed.batches[0]), payload) {
			t.Errorf("payload %x decodes as %+v, which has another encoding", payload, parsed.batches[0])
		}
	})
}

type rawPayload []byte

func (p rawPayload) Transcode(c *codec.Codec) { c.Array(p) }

func writeFile(t *testing.T, files vfs.FS, path string, content []byte) {
	file, err := files.Create(path, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	_, err = file.Write(content)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
}

// A damaged log must load as an earlier batch, which its stamp exposes, or as a lost disk.
func TestDamagedLogNeverLoadsWrongContent(t *testing.T) {
	random, files := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	testutil.RequireNoError(t, Format(newOptions(t, files), nil))
	expected := core.FormatDisk(1, newOptions(t, files).Layout)
	history := [][]byte{encodeDisk(core.Disk{}), encodeDisk(expected)}
	for range 3 {
		s, _, err := Open(newOptions(t, files))
		testutil.RequireNoError(t, err)
		for range 20 {
			writeRandomBatch(t, random, s, &expected)
			history = append(history, encodeDisk(expected))
		}
		testutil.RequireNoError(t, s.Close())
	}
	names, err := files.List("/data/log")
	testutil.RequireNoError(t, err)
	slices.Sort(names)
	for trial := range 300 {
		damaged, path := files.CrashClone(vfs.CrashCloneCfg{}), "/data/log/"+names[trial%len(names)]
		content, err := damaged.UnsafeGetFileDataBuffer(path)
		testutil.RequireNoError(t, err)
		if testutil.RequireNoError(t, damaged.Remove(path)); len(content) > 0 && random.IntN(10) > 0 {
			offset := random.IntN(len(content))
			if content[offset] ^= 1 << random.IntN(8); random.IntN(3) == 0 {
				content = content[:offset]
			}
			writeFile(t, damaged, path, content)
		}
		loaded := encodeDisk(loadDisk(t, newOptions(t, damaged)))
		if !slices.ContainsFunc(history, func(batch []byte) bool { return bytes.Equal(batch, loaded) }) {
			t.Fatalf("trial %d: damage to %s loaded as a state that never existed", trial, path)
		}
	}
}

func TestForeignDirectoryIsRefusedAndKept(t *testing.T) {
	options := newOptions(t, vfs.NewMem())
	testutil.RequireNoError(t, Format(options, nil))
	if err := Format(options, nil); !strings.Contains(fmt.Sprint(err), "not empty") {
		t.Errorf("second Format returned %v, expected a refusal", err)
	}
	for name, modify := range map[string]func(*Options){
		"node":        func(o *Options) { o.Node++ },
		"cluster":     func(o *Options) { o.Layout.ClusterID++ },
		"group count": func(o *Options) { o.Layout.GroupCount++ },
	} {
		modified := options
		modify(&modified)
		if _, _, err := Open(modified); !errors.Is(err, ErrMismatch) {
			t.Errorf("Open with another %s returned %v, expected %v", name, err, ErrMismatch)
		}
	}
	s, disk, err := Open(options)
	if testutil.RequireNoError(t, err); len(disk.Groups) != 3 {
		t.Errorf("the directory has %d groups after the refusals, expected 3", len(disk.Groups))
	}
	if _, _, err := Open(options); !strings.Contains(fmt.Sprint(err), "another process") {
		t.Errorf("second Open returned %v, expected a lock error", err)
	}
	testutil.RequireNoError(t, s.Close())
	writeFile(t, options.FS, s.getSegmentPath(9), appendRecord(nil, 1, &segmentHeader{version: formatVersion + 1}))
	if _, _, err := Open(options); !strings.Contains(fmt.Sprint(err), "log format version 2") {
		t.Errorf("Open of a later format returned %v, expected a refusal that names the version", err)
	}
}

func TestOnlyCopyIsNotMovedAside(t *testing.T) {
	options := newOptions(t, vfs.NewMem())
	options.Layout.ReplicaCount = 1
	testutil.RequireNoError(t, Format(options, nil))
	s, disk, err := Open(options)
	testutil.RequireNoError(t, err)
	offset := s.segments[1].size
	testutil.RequireNoError(t, errors.Join(s.Write(disk.Stamp, disk.Groups), s.Write(disk.Stamp, disk.Groups), s.Close()))
	content, err := s.readFile(s.getSegmentPath(1))
	testutil.RequireNoError(t, err)
	content[offset+lengthOffset] ^= 1
	writeFile(t, options.FS, s.getSegmentPath(1), content)
	if _, _, err := Open(options); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("the record at offset %d fails its checksum", offset)) {
		t.Errorf("Open returned %v, expected an error that names offset %d", err, offset)
	}
}

func TestSnapshotIsVerifiedBeforeUse(t *testing.T) {
	files := vfs.NewMem()
	s, _, err := Open(newOptions(t, files))
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, s.Close()) }()
	file, err := s.SaveSnapshot(strings.NewReader("state"))
	testutil.RequireNoError(t, err)
	var content []byte
	consume := func(input io.Reader) (err error) { content, err = io.ReadAll(input); return err }
	if err := s.ReadSnapshot(file, consume); err != nil || string(content) != "state" {
		t.Errorf("read %q with error %v, expected the saved content", content, err)
	}
	stored, err := files.UnsafeGetFileDataBuffer(s.getSnapshotPath(file))
	testutil.RequireNoError(t, err)
	stored[2], content = 'o', nil
	if err := s.ReadSnapshot(file, consume); !errors.Is(err, core.ErrCorruptSnapshot) || content != nil {
		t.Errorf("read %q with error %v, expected nothing and %v", content, err, core.ErrCorruptSnapshot)
	}
}

func TestRecordKeepsOnlyIntactStamp(t *testing.T) {
	directory, written := t.TempDir(), core.Stamp{Lineage: 3, Sequence: 9}
	reopen := func(expected core.Stamp) {
		t.Helper()
		record, stamp, err := OpenRecord(directory, 7, 1)
		testutil.RequireNoError(t, err)
		if testutil.RequireNoError(t, errors.Join(record.Write(written), record.Close())); stamp != expected {
			t.Errorf("record holds %+v, expected %+v", stamp, expected)
		}
	}
	reopen(core.Stamp{})
	reopen(written)
	testutil.RequireNoError(t, os.WriteFile(getRecordPath(directory, 7, 1), bytes.Repeat([]byte{1}, recordSize), 0o600))
	reopen(core.Stamp{})
	testutil.RequireNoError(t, RemoveRecord(directory, 7, 1))
	reopen(core.Stamp{})
}
