package simulation

import (
	"flag"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed    = flag.Uint64("seed", 1, "first seed")
	seedCount    = flag.Uint64("seeds", defaultSeedCount, "number of seeds; with 1, the run is traced")
	failureLimit = flag.Int("failures", 3, "number of failed seeds after which the test stops")
)

const defaultSeedCount = 100

func TestSeeds(t *testing.T) {
	// The live heap is tiny, so the default setting spends a third of the time collecting.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var trace io.Writer
	if *seedCount == 1 {
		trace = t.Output()
	}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	counts := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < *seedCount; offset = startedCount.Add(1) - 1 {
				result, err := Run(*firstSeed+offset, trace)
				mutex.Lock()
				counts["seeds"]++
				for name, count := range result.Counts {
					counts[name] += count
				}
				if err != nil {
					t.Errorf("%v\nreproduce with: go test ./test/simulation -run TestSeeds -seeds 1 -seed %d", err, *firstSeed+offset)
					if counts["failed seeds"]++; counts["failed seeds"] >= *failureLimit {
						startedCount.Store(*seedCount)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%10d %s", counts[name], name)
	}
	if *seedCount >= defaultSeedCount && !t.Failed() {
		checkCoverage(t, counts)
	}
}

// checkCoverage fails if the seeds never reached a situation that they exist to test.
func checkCoverage(t *testing.T, counts map[string]int) {
	names := []string{
		"proposal acknowledged", "proposal refused", "proposal unknown", "read served",
		"redemption ok", "redemption already_final", "redemption expired", "snapshot received", "snapshot found corrupt",
		"data loss repaired under faults", "member changed", "failover", "slow leader", "writes held",
		"complete log selected", "partial log selected",
	}
	for _, kind := range new(simulation).listFaults() {
		names = append(names, "fault: "+kind.name)
	}
	for _, name := range names {
		if counts[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	for seed := range uint64(4) {
		first, firstErr := Run(seed, nil)
		second, secondErr := Run(seed, nil)
		if firstErr != nil || secondErr != nil || first.Fingerprint != second.Fingerprint {
			t.Errorf("seed %d gave fingerprints %x and %x, with errors %v and %v", seed, first.Fingerprint, second.Fingerprint, firstErr, secondErr)
		}
	}
}
