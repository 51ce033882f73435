//go:build linux

package overload

import (
	"errors"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// brokerResource is something that all brokers share.
type brokerResource struct {
	// readUsage returns the total so far.
	readUsage func() float64
	// setLimit allows rate in each second.
	setLimit func(rate float64) (removeLimit func())
}

// prepareBrokerBandwidth returns the bytes of all the brokers' traffic, replication included.
func (f *fixture) prepareBrokerBandwidth() brokerResource {
	f.addQueue(f.service)
	f.redirectToQueue(f.service, "lo", "sport 7100", "dport 7100", "sport 7102", "dport 7102", "sport 7104", "dport 7104")
	return brokerResource{
		readUsage: func() float64 { return float64(f.readQueueCounts(f.service).Bytes) },
		setLimit: func(rate float64) func() {
			f.runCommand("tc -n %s qdisc change dev queue root handle 1: tbf rate %.0fbps burst %.0f latency 50ms", f.service, rate, rate/50)
			return func() {
				f.runCommand("tc -n %s qdisc change dev queue root handle 1: tbf rate 10gbit burst 10m latency 1s", f.service)
			}
		},
	}
}

// prepareBrokerCPU returns the seconds of one CPU, to which it moves all brokers.
func (f *fixture) prepareBrokerCPU() brokerResource {
	cpu, pids := testutil.Must(strconv.Atoi(f.pinToCPU(f.brokers))), f.listProcesses(f.brokers)
	return brokerResource{
		readUsage: func() (seconds float64) {
			for _, pid := range pids {
				// This is the clock that clock_getcpuclockid(3) returns.
				seconds += readCPUClock(^int32(testutil.Must(strconv.Atoi(pid)))<<3 | 2).Seconds()
			}
			return seconds
		},
		setLimit: func(rate float64) func() { return f.throttleCPU(cpu, rate) },
	}
}

func readCPUClock(clockID int32) time.Duration {
	var value unix.Timespec
	return time.Duration(testutil.Must(&value, unix.ClockGettime(clockID, &value)).Nano())
}

// throttleCPU emulates a slower processor: a real-time thread leaves only share of each millisecond
// to others. A busy loop at a normal priority would instead stop them for tens of milliseconds.
func (f *fixture) throttleCPU(cpu int, share float64) (removeLimit func()) {
	var isStopped atomic.Bool
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		var cpus unix.CPUSet
		cpus.Set(cpu)
		started <- errors.Join(unix.SchedSetaffinity(0, &cpus), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0))
		pause := unix.NsecToTimespec(int64(share * float64(time.Millisecond)))
		for !isStopped.Load() {
			start, cpuTime := time.Now(), readCPUClock(unix.CLOCK_THREAD_CPUTIME_ID)
			_ = unix.Nanosleep(&pause, nil) // An interrupted pause shortens its period.
			for time.Since(start) < 3*time.Millisecond && float64(readCPUClock(unix.CLOCK_THREAD_CPUTIME_ID)-cpuTime) < (1-share)*float64(time.Since(start)) {
				continue
			}
		}
		// A return would end the thread, and Pdeathsig would kill any process that it had started earlier.
		select {}
	}()
	removeLimit = func() { isStopped.Store(true) }
	f.t.Cleanup(removeLimit)
	testutil.RequireNoError(f.t, <-started)
	return removeLimit
}

// redemptionBurst is a scenario in which leaverCount viewers, which are five sixths of all, leave within seconds.
type redemptionBurst struct {
	prepareResource      func(*fixture) brokerResource
	leaverCount, seconds int
}

// The generator of one burst needs up to 12 cores, so the runs are sequential.
// The two large bursts miss their goal (K174).
func TestFirstCommitmentsPassABurstOfRedemptions(t *testing.T) {
	for name, burst := range map[string]redemptionBurst{
		"cpu":             {(*fixture).prepareBrokerCPU, 20_000, 5},
		"bandwidth":       {(*fixture).prepareBrokerBandwidth, 20_000, 5},
		"small-bandwidth": {(*fixture).prepareBrokerBandwidth, viewerCount, 8},
		"small-cpu":       {(*fixture).prepareBrokerCPU, viewerCount, 8},
	} {
		t.Run(name, func(t *testing.T) {
			forEachVariant(t, func(t *testing.T, proxy proxyName) { startService(t, proxy).runRedemptionBurst(burst) })
		})
	}
}

// runRedemptionBurst gives the brokers twice their steady use of a resource, and then lets most viewers leave.
func (f *fixture) runRedemptionBurst(burst redemptionBurst) {
	const steadyStart, limitStart, burstStart, secondCount = 4, 12, 15, 75
	resource, burstEnd := burst.prepareResource(f), burstStart+burst.seconds
	audience := buildWorkload(secondCount,
		workload.Event{Type: workload.Join, Count: 20 * secondCount, Over: secondCount, Title: new(0)},
		workload.Event{At: burstStart, Type: workload.Leave, Count: burst.leaverCount, Over: workload.Seconds(burst.seconds)})
	// With one title and ample upload, no joiner waits for an uploader to appear.
	audience.Viewers.InitialCount, audience.Catalog.TitleCount = burst.leaverCount*6/5, 1
	audience.UploadClasses = []workload.UploadClass{{Fraction: 1, UploadMbps: 200, CacheMiB: 1024}}
	f.startBench(audience)
	measureRate := func(from, to int) float64 {
		f.waitForSecond(from)
		usage := resource.readUsage()
		f.waitForSecond(to)
		return (resource.readUsage() - usage) / float64(to-from)
	}
	capacity := 2 * measureRate(steadyStart, limitStart)
	removeLimit := resource.setLimit(capacity)
	utilization := measureRate(burstStart+1, burstEnd) / capacity
	f.waitForSecond(secondCount)
	removeLimit()
	line := f.finishBench()

	counters := line.sumSeconds(burstStart+1, burstEnd).Counters
	f.t.Logf("the brokers use %.0f%% of %.3g a second, for %d redemptions and %d opens a second", 100*utilization, capacity,
		counters[measure.RedemptionsAcknowledged]/int64(burst.seconds-1), counters[measure.ChainsOpened]/int64(burst.seconds-1))
	if utilization < 0.8 {
		f.t.Error("expected a use of at least 80%")
	}
	for _, end := range []int{burstEnd, burstStart + 30} {
		line.checkP99(measure.FirstCommitmentLatency, burstStart, end)
	}
	redeemP99 := line.findP99(measure.RedeemLatency, burstStart, burstStart+30)
	f.t.Logf("the p99 of the redemptions is %v, and that of the generator's lag %v", redeemP99, line.findP99(measure.GeneratorLag, burstStart, burstEnd))
	if redeemP99 < 4*time.Second {
		f.t.Error("the brokers were not overloaded: expected a p99 of at least 4s")
	}
}
