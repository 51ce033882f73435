//go:build unix

package replica

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const benchmarkGroupCount = 16

// startBenchmarkCluster starts 3 nodes in this process, on the real disk.
func startBenchmarkCluster(b *testing.B) *testCluster {
	c := newCluster(b, newLayout(benchmarkGroupCount, 3, 3))
	c.config.SnapshotLogSize, c.config.RebuildDelay, c.config.Logger = 0, 0, slog.New(slog.DiscardHandler)
	for id, server := range c.servers {
		server.realDirectory = b.TempDir()
		c.requireNoError(Format(server.realDirectory, id, c.config.Layout))
		c.startNode(id)
	}
	c.writeValues(1)
	c.waitForVoters(1, 2, 3)
	return c
}

func getProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWindow proposes one entry to every group each 20 ms, as brokers do,
// and reports the cores that the 3 nodes use together. Size 0 proposes nothing.
func BenchmarkWindow(b *testing.B) {
	for _, entrySize := range []int{0, 1 << 10, 16 << 10, 64 << 10} {
		b.Run(fmt.Sprintf("%d bytes", entrySize), func(b *testing.B) {
			c, entry := startBenchmarkCluster(b), make([]byte, entrySize)
			ticker := time.NewTicker(20 * time.Millisecond)
			defer ticker.Stop()
			var outstanding sync.WaitGroup
			var totalLatency, failureCount atomic.Int64
			startTime := getProcessTime(b)
			for b.Loop() {
				<-ticker.C
				proposedAt := time.Now()
				done := func(err error) {
					if totalLatency.Add(int64(time.Since(proposedAt))); err != nil {
						failureCount.Add(1)
					}
					outstanding.Done()
				}
				for group := range GroupID(min(entrySize, benchmarkGroupCount)) {
					outstanding.Add(1)
					c.getNode(c.waitForLeader(group)).Propose(group, Proposal{Data: entry, Done: done})
				}
			}
			outstanding.Wait()
			b.ReportMetric(float64(getProcessTime(b)-startTime)/float64(b.Elapsed()), "cores")
			b.ReportMetric(float64(totalLatency.Load())/float64(b.N*benchmarkGroupCount)/1e6, "ms/entry")
			b.ReportMetric(float64(failureCount.Load()), "failures")
		})
	}
}
