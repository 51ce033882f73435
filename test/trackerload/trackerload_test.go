// Package trackerload_test loads the trackers with one large title. Its benchmarks use real broker processes on loopback:
//
//	go test ./test/trackerload -run - -bench . -benchtime 1x
//
// BenchmarkPremiere needs about 20 cores and 8 GiB. An ordinary test run checks the answers under a small load, and
// compares the matching of a split swarm with that of a whole one.
package trackerload_test

import (
	"context"
	"flag"
	"log/slog"
	"net"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

var (
	executableFlag  = flag.String("executable", "", "the chunkpay binary of the brokers; the default is a build of this tree")
	brokerCountFlag = flag.Int("brokers", 3, "the number of brokers")
	scaleFlag       = flag.Float64("scale", 1, "the factor on the viewers, joins and gateways of the benchmarks")
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// run is a load on a cluster.
type run struct {
	*cluster.Cluster
	network *mtls.Network
	drivers []*driver
	// idleMiB is the memory of the brokers before the first viewer.
	idleMiB float64
	// running ends after the last join.
	running sync.WaitGroup
}

// startRun returns at the end of the warm-up.
func startRun(t testing.TB, size load) *run {
	r := &run{Cluster: clustertest.Start(t, cluster.Options{Executable: *executableFlag, BrokerCount: *brokerCountFlag, GatewayCount: 1})}
	r.network = testutil.Must(mtls.LoadNetwork(r.Config, cluster.Gateway(1)))
	for index := range size.gatewayCount {
		d := newDriver(wire.Route(index), size)
		d.shardCount = r.Config.ShardCount
		d.router = router.Connect(r.Config, r.network, router.Options{
			Trackers: d, Deliver: d.finishReads, FlushDelay: tickInterval, Logger: slog.New(slog.DiscardHandler),
		})
		t.Cleanup(d.router.Close)
		t.Cleanup(d.stop)
		r.drivers = append(r.drivers, d)
	}
	r.waitForDrivers(t, "all trackers are available", func(d *driver) bool { return len(d.client.Links) == *brokerCountFlag })
	_, r.idleMiB = r.measureBrokers()
	warmUpEnd := time.Now().Add(size.warmUp)
	for _, d := range r.drivers {
		d.update(func() { d.warmUpEnd = warmUpEnd })
		r.running.Go(d.run)
	}
	time.Sleep(time.Until(warmUpEnd))
	return r
}

func (r *run) waitForDrivers(t testing.TB, description string, condition func(*driver) bool) {
	for _, d := range r.drivers {
		testutil.WaitUntil(t, 2*time.Minute, description, func() (holds bool) {
			d.update(func() { holds = condition(d) })
			return holds
		})
	}
}

// finish waits for the reply to every search and read.
func (r *run) finish(t testing.TB) {
	r.running.Wait()
	r.waitForDrivers(t, "every search and read has a reply", func(d *driver) bool {
		return len(d.searches) == d.sentSearchCount && len(d.reads) == d.sentReadCount
	})
}

// countLostTrackers returns how often a gateway has lost the tracker of another broker than killedID.
func (r *run) countLostTrackers(killedID uint16) (count int) {
	for _, d := range r.drivers {
		d.update(func() {
			for brokerID, removalCount := range d.removalCounts {
				if brokerID != killedID {
					count += removalCount
				}
			}
		})
	}
	return count
}

// measureBrokers returns the CPU seconds and the resident MiB of all running brokers.
func (r *run) measureBrokers() (cpuSeconds, residentMiB float64) {
	for identity, processID := range r.ProcessIDs() {
		if broker := (&process.Process{Pid: int32(processID)}); identity.Role == config.RoleBroker {
			times := testutil.Must(broker.Times())
			cpuSeconds += times.User + times.System
			residentMiB += float64(testutil.Must(broker.MemoryInfo()).RSS) / (1 << 20)
		}
	}
	return cpuSeconds, residentMiB
}

func TestEveryJoinFindsUploadersThatAnswer(t *testing.T) {
	r := startRun(t, load{
		gatewayCount: 4, viewerCount: 8000, joinsPerSecond: 500, warmUp: 1500 * time.Millisecond, duration: time.Second,
		repeatsSearches: true,
	})
	r.finish(t)
	r.waitForDrivers(t, "every offer has an answer", func(d *driver) bool { return d.answerCount+d.goneCount >= d.offerCount })
	for _, d := range r.drivers {
		d.update(func() {
			if d.answerCount != d.offerCount {
				t.Errorf("gateway %d has %d answers, expected one for each of %d offers", d.route, d.answerCount, d.offerCount)
			}
		})
	}
	sum := sumTallies(r.drivers)
	if lostCount := r.countLostTrackers(0); len(sum.searches) == 0 || sum.shortReplyCount+sum.goneCount+lostCount > 0 {
		t.Errorf("%d joins had %d replies with too few holders, %d undelivered signals and %d lost trackers, expected none",
			len(sum.searches), sum.shortReplyCount, sum.goneCount, lostCount)
	}
}

// BenchmarkPopularTitle has the audience of the finale's title, and six times its rate of joins.
func BenchmarkPopularTitle(b *testing.B) {
	runBenchmark(b, load{gatewayCount: 146, viewerCount: 500_000, joinsPerSecond: 30_000, warmUp: 6 * time.Second, duration: 15 * time.Second}, 0)
}

// BenchmarkPremiere kills the broker of the title's tracker after 15 s.
func BenchmarkPremiere(b *testing.B) {
	size := load{gatewayCount: 146, viewerCount: 3_000_000, joinsPerSecond: 150_000, warmUp: 18 * time.Second, duration: 25 * time.Second}
	runBenchmark(b, size, 15*time.Second)
}

// runBenchmark kills no broker if killAt is 0.
func runBenchmark(b *testing.B, size load, killAt time.Duration) {
	// A collection would stop all gateways at once, which are separate processes in a cluster.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	for _, count := range []*int{&size.gatewayCount, &size.viewerCount, &size.joinsPerSecond} {
		*count = int(float64(*count) * *scaleFlag)
	}
	r, steadyTime := startRun(b, size), size.duration
	if killAt > 0 {
		steadyTime = killAt
	}
	startSeconds, _ := r.measureBrokers()
	time.Sleep(steadyTime)
	endSeconds, residentMiB := r.measureBrokers()
	b.ReportMetric((endSeconds-startSeconds)/steadyTime.Seconds(), "broker-cores")
	b.ReportMetric(residentMiB, "broker-MiB")
	b.ReportMetric(r.idleMiB, "idle-MiB")
	var killedID uint16
	var ledShards []uint16
	if killAt > 0 {
		killedID, ledShards = r.killTitleBroker(b)
	}
	r.finish(b)

	sum := sumTallies(r.drivers)
	// A request that is due just before the kill may still be at the broker.
	isSteady := func(t timing) bool { return t.dueAt >= 0 && t.dueAt < steadyTime-time.Second }
	followsKill := func(t timing) bool { return t.dueAt >= steadyTime-time.Second }
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(sum.joinCount)/size.duration.Seconds(), "joins/s")
	b.ReportMetric(float64(sum.shortReplyCount)/float64(len(sum.searches))*100, "short-reply-%")
	b.ReportMetric(float64(sum.localCount)/float64(sum.offerCount)*100, "local-%")
	b.ReportMetric(float64(sum.answerCount)/float64(sum.offerCount)*100, "answered-%")
	b.ReportMetric(float64(r.countLostTrackers(killedID)), "lost-trackers")
	b.ReportMetric(findQuantile(sum.searches, 0.5, isSteady), "search-p50-ms")
	b.ReportMetric(findQuantile(sum.searches, 0.99, isSteady), "search-p99-ms")
	b.ReportMetric(findQuantile(sum.reads, 0.99, isSteady), "read-p99-ms")
	b.ReportMetric(findQuantile(sum.reads, 1, isSteady), "read-max-ms")
	if killAt > 0 {
		keepsLeader := func(t timing) bool { return followsKill(t) && !slices.Contains(ledShards, t.shard) }
		b.ReportMetric(findQuantile(sum.searches, 0.99, followsKill), "kill-search-p99-ms")
		b.ReportMetric(findQuantile(sum.reads, 0.99, keepsLeader), "kill-read-p99-ms")
		b.ReportMetric(findQuantile(sum.reads, 1, keepsLeader), "kill-read-max-ms")
		b.ReportMetric(findQuantile(sum.reads, 1, followsKill), "election-read-max-ms")
	}
}

// killTitleBroker returns the broker of the title's tracker, and the shards that now need an election.
func (r *run) killTitleBroker(t testing.TB) (brokerID uint16, ledShards []uint16) {
	d := r.drivers[0]
	d.update(func() { brokerID = d.client.SelectTitleTracker(title).BrokerID() })
	node := testutil.Must(r.Config.FindNode(cluster.Broker(brokerID)))
	observer := router.New(router.Options{
		ShardCount: r.Config.ShardCount, Addresses: []string{node.Address},
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			return r.network.DialBroker(ctx, node, wire.BatchProtocol)
		},
	})
	defer observer.Close()
	// A broker that is short of CPU may have handed over all its shards.
	for start := time.Now(); len(ledShards) == 0 && time.Since(start) < time.Second; time.Sleep(tickInterval) {
		ledShards = observer.ListServedShards()
	}
	testutil.RequireNoError(t, r.Kill(cluster.Broker(brokerID)))
	return brokerID, ledShards
}
