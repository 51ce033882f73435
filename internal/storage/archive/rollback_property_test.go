package archive

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

var rollbackSeedCount = flag.Uint64("rollback-seeds", 8, "number of seeds of TestRollbackIsReportedExactlyIfTheArchiveIsNoPrefix")

var clockSteps = []time.Duration{
	0, 10 * time.Millisecond, time.Second, time.Minute, 25 * time.Hour, -20 * time.Millisecond, -time.Second, -time.Hour,
}

// diskCopy is a state to which a rollbackRun can return.
type diskCopy struct {
	restoreDisks func()
	now          time.Time
	histories    [testShardCount]map[ledger.Position]bool
}

// rollbackRun is a cluster with its archive. Its oracle knows every position of each shard's history.
type rollbackRun struct {
	*testCluster
	directory string
	histories [testShardCount]map[ledger.Position]bool
	copies    []diskCopy
	// outcomeCounts counts the fetches across a gap, by whether they were refused.
	outcomeCounts map[bool]int
}

// recordPositions must precede every loss of the cluster's records.
func (r *rollbackRun) recordPositions() {
	for shard, records := range r.records {
		for _, record := range records {
			r.histories[shard][record.Position] = true
		}
	}
}

func (r *rollbackRun) copyDisks() {
	copied := diskCopy{restoreDisks: r.captureDisks(), now: r.now}
	for shard, positions := range r.histories {
		copied.histories[shard] = maps.Clone(positions)
	}
	r.copies = append(r.copies, copied)
}

// rollBack returns to any copy, and in half of the cases to its time. The last copy is often
// the one from just before the previous rollback, which this one then undoes.
func (r *rollbackRun) rollBack() {
	copied := r.copies[min(r.random.IntN(2*len(r.copies)), len(r.copies)-1)]
	r.copyDisks()
	if r.random.IntN(2) == 0 {
		r.now = copied.now
	}
	for shard, positions := range copied.histories {
		r.histories[shard] = maps.Clone(positions)
	}
	r.chains = nil
	copied.restoreDisks()
}

// checkFetch compares the result for each shard with the oracle, in a new process of the backup.
func (r *rollbackRun) checkFetch() {
	isRefused := false
	r.updateArchive(r.directory, func(writer *Writer) {
		for _, shard := range writer.shards {
			before, end := shard.entries.findReadableEnd()
			isPrefix := end.EntryCount == 0 || r.histories[shard.id][end]
			err := writer.fetchShard(r.t.Context(), r.testCluster, shard)
			if isPrefix && err != nil || !isPrefix && !errors.Is(err, ErrRolledBack) {
				r.t.Fatalf("shard %d: the archive's end %+v is a prefix = %t, and the fetch returned %v", shard.id, end, isPrefix, err)
			}
			after, actual := shard.entries.findReadableEnd()
			if isPrefix {
				end = r.shards[shard.id].Position()
			}
			testutil.RequireEqual(r.t, "end of the archive", actual, end)
			if !isPrefix || after != before {
				r.outcomeCounts[!isPrefix]++
			}
			isRefused = isRefused || !isPrefix
		}
	})
	if isRefused && r.random.IntN(2) == 0 {
		// The operator keeps the brokers' state, and starts a new archive.
		testutil.RequireNoError(r.t, os.RemoveAll(r.directory))
	}
}

func (r *rollbackRun) runStep() {
	switch draw := r.random.IntN(20); {
	case draw < 6:
		r.runSteps(r.random.IntN(1 << r.random.IntN(7)))
	case draw < 8:
		shard := uint16(r.random.IntN(testShardCount))
		r.applyBatch(shard, func(b *ledger.Batch) { b.Append(&op.SetWriter{Writer: op.DrawWriterID()}) })
	case draw < 10:
		r.now = r.now.Add(clockSteps[r.random.IntN(len(clockSteps))])
	case draw < 12:
		r.dropRecords()
	case draw < 14:
		r.copyDisks()
	case draw < 16:
		r.rollBack()
	default:
		r.checkFetch()
	}
	r.recordPositions()
}

func TestRollbackIsReportedExactlyIfTheArchiveIsNoPrefix(t *testing.T) {
	t.Parallel()
	outcomeCounts := map[bool]int{}
	for seed := range *rollbackSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &rollbackRun{testCluster: newTestCluster(t, seed), directory: t.TempDir(), outcomeCounts: outcomeCounts}
			for shard := range r.histories {
				r.histories[shard] = map[ledger.Position]bool{}
			}
			r.upgradeToLatest()
			r.recordPositions()
			r.copyDisks()
			for range 100 {
				r.runStep()
			}
		})
	}
	t.Logf("%d gaps were refused, and %d accepted", outcomeCounts[true], outcomeCounts[false])
	if len(outcomeCounts) < 2 {
		t.Error("expected both refused and accepted gaps")
	}
}
