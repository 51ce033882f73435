package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

// The text is written among random batches, so it may be in a live, a reusable or a reused file.
func TestPurgeRemovesEarlierEntriesAndSurvivesPowerLoss(t *testing.T) {
	text := bytes.Repeat([]byte("erased name "), 100)
	for seed := range uint64(20) {
		random, files := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		testutil.RequireNoError(t, Format(newOptions(t, files), nil))
		expected, checksCrashes := core.FormatDisk(1, newOptions(t, files).Layout), false
		s, _, err := Open(newOptions(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if checksCrashes && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crashed := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
				if !bytes.Equal(encodeDisk(loadDisk(t, newOptions(t, crashed))), encodeDisk(expected)) {
					t.Fatalf("seed %d: a crash before %+v loses a batch", seed, operation)
				}
			}
			return nil
		}))))
		testutil.RequireNoError(t, err)
		for range 30 {
			writeRandomBatch(t, random, s, &expected)
			group := &expected.Groups[0]
			state := &group.State.Replica
			state.LastIndex++
			entry := &pb.Entry{Term: new(state.Term), Index: new(state.LastIndex), Data: text}
			group.Entries, expected.Stamp.Sequence = append(group.Entries, entry), expected.Stamp.Sequence+1
			testutil.RequireNoError(t, s.Write(expected.Stamp, []core.Write{{State: group.State, Entries: []*pb.Entry{entry}}}))
		}
		checksCrashes = true
		testutil.Must(s.BeginPurge())
		for !testutil.Must(s.FinishPurge()) {
			checksCrashes = false
			writeRandomBatch(t, random, s, &expected)
			checksCrashes = true
		}
		for _, name := range testutil.Must(files.List(s.joinPath(logName))) {
			if bytes.Contains(testutil.Must(s.readFile(s.joinPath(logName, name))), text[:24]) {
				t.Errorf("seed %d: %s has the text after the purge", seed, name)
			}
		}
		testutil.RequireNoError(t, s.Close())
	}
}
