//go:build linux

package overload

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// freeCPUs holds the limited CPUs that no run uses.
var freeCPUs = func() chan string {
	_, limited := splitCPUs()
	cpus := make(chan string, len(limited))
	for _, cpu := range limited {
		cpus <- cpu
	}
	return cpus
}()

// splitCPUs returns the CPUs for ordinary processes, and the quarter that is for limited ones.
func splitCPUs() (ordinary, limited []string) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // This cannot fail for the calling thread.
	var cpus []string
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, strconv.Itoa(cpu))
		}
	}
	return cpus[:max(len(cpus)*3/4, 1)], cpus[len(cpus)*3/4:]
}

func (f *fixture) listProcesses(groups []*exec.Cmd) (pids []string) {
	for _, group := range groups {
		pids = append(pids, strings.Fields(string(f.runCommand("pgrep -g %d", group.Process.Pid)))...)
	}
	return pids
}

// pinToCPU must precede the audience, since a gateway with viewers sets its own affinity.
func (f *fixture) pinToCPU(groups []*exec.Cmd) (cpu string) {
	cpu = <-freeCPUs
	f.t.Cleanup(func() { freeCPUs <- cpu })
	for _, pid := range f.listProcesses(groups) {
		f.runCommand("taskset -apc %s %s", cpu, pid)
	}
	return cpu
}

// limitCPU makes the process groups share cpu with a busy loop. Each step of niceIncrement
// divides their weight against that loop by 1.25.
func (f *fixture) limitCPU(groups []*exec.Cmd, cpu string, niceIncrement int) (busyLoop *exec.Cmd) {
	for _, group := range groups {
		f.setPriority(group, niceIncrement)
	}
	busyLoop = f.startProcess(f.service, "busy-loop", "taskset -c "+cpu+" sha256sum /dev/zero")
	f.setPriority(busyLoop, 0) // A higher priority would starve the kernel's threads.
	return busyLoop
}

// TestJoinsBeyondTheGatewaysCPU takes the highest rate that any run admits as the capacity.
func TestJoinsBeyondTheGatewaysCPU(t *testing.T) {
	t.Parallel()
	const joinStart, joinEnd, overloadRate = 10, 70, 540
	var mutex sync.Mutex
	var capacity int
	overloadResults := map[string]int{}
	runJoins := func(f *fixture, offeredRate int) {
		cpu := f.pinToCPU(f.gatewayHosts)
		f.startBench(buildWorkload(joinEnd+1, workload.Event{At: joinStart, Type: workload.Join, Count: offeredRate * (joinEnd - joinStart), Over: joinEnd - joinStart}))
		f.waitForSecond(0)
		// Two hosts have half the weight each.
		busyLoop := f.limitCPU(f.gatewayHosts, cpu, 3+3*len(f.gatewayHosts))
		f.waitForSecond(joinEnd + 1)
		killGroup(busyLoop)
		line := f.finishBench()
		admittedRate := (line.countConnected(joinEnd) - line.countConnected(joinStart)) / (joinEnd - joinStart)
		f.t.Logf("%d of %d joins a second are admitted", admittedRate, offeredRate)
		// The opens of a joiner include its wait for admission, so only redemptions are checked.
		line.checkP99(measure.RedeemLatency, joinStart, joinEnd)
		mutex.Lock()
		defer mutex.Unlock()
		if capacity = max(capacity, admittedRate); offeredRate == overloadRate {
			overloadResults[f.t.Name()] = admittedRate
		}
	}
	t.Cleanup(func() {
		for name, admittedRate := range overloadResults {
			if 3*capacity > overloadRate || admittedRate < capacity*8/10 {
				t.Errorf("%s admitted %d of %d joins a second at a capacity of %d, expected 80%% of it, at 3 times the load", name, admittedRate, overloadRate, capacity)
			}
		}
	})
	for _, offeredRate := range []int{overloadRate / 3, overloadRate * 2 / 3} {
		t.Run(fmt.Sprint("rate-", offeredRate), func(t *testing.T) {
			t.Parallel()
			runJoins(startService(t, false), offeredRate)
		})
	}
	runVariants(t, func(_ *testing.T, f *fixture) { runJoins(f, overloadRate) })
}

// limitBrokerBandwidth caps all traffic of the brokers, replication included, at 2.5 times
// its mean up to second.
func (f *fixture) limitBrokerBandwidth(second int) (removeLimit func()) {
	f.addQueue(f.service)
	f.redirectToQueue(f.service, "lo", "sport 7100", "dport 7100", "sport 7102", "dport 7102", "sport 7104", "dport 7104")
	f.waitForSecond(second)
	byteRate := f.readQueueCounts(f.service).Bytes / second * 5 / 2
	f.t.Logf("the brokers have %d kB/s", byteRate/1000)
	f.runCommand("tc -n %s qdisc change dev queue root handle 1: tbf rate %dbps burst %d latency 50ms", f.service, byteRate, byteRate/50)
	return func() {
		f.runCommand("tc -n %s qdisc change dev queue root handle 1: tbf rate 10gbit burst 10m latency 1s", f.service)
	}
}

func TestFirstCommitmentsPassABurstOfRedemptions(t *testing.T) {
	t.Parallel()
	const burstStart, burstSeconds, secondCount = 15, 8, 75
	for _, resource := range []string{"cpu", "bandwidth"} {
		t.Run(resource, func(t *testing.T) {
			t.Parallel()
			runVariants(t, func(t *testing.T, f *fixture) {
				var cpu string
				if resource == "cpu" {
					cpu = f.pinToCPU(f.brokers)
				}
				audience := buildWorkload(secondCount,
					workload.Event{Type: workload.Join, Count: 20 * secondCount, Over: secondCount, Title: new(0)},
					workload.Event{At: burstStart, Type: workload.Leave, Count: 5 * viewerCount / 2, Over: burstSeconds})
				// With one title and ample upload, no joiner waits for an uploader to appear.
				audience.Viewers.InitialCount, audience.Catalog.TitleCount = 3*viewerCount, 1
				audience.UploadClasses = []workload.UploadClass{{Fraction: 1, UploadMbps: 200, CacheMiB: 1024}}
				f.startBench(audience)
				var removeLimit func()
				if resource == "cpu" {
					busyLoop := f.limitCPU(f.brokers, cpu, 10)
					removeLimit = func() { killGroup(busyLoop) }
				} else {
					removeLimit = f.limitBrokerBandwidth(burstStart - 2)
				}
				f.waitForSecond(secondCount)
				removeLimit()
				line := f.finishBench()
				line.checkP99(measure.FirstCommitmentLatency, burstStart, burstStart+30)
				redeemP99 := line.findP99(measure.RedeemLatency, burstStart, burstStart+30)
				if t.Logf("the p99 of the redemptions is %v", redeemP99); redeemP99 < 4*time.Second {
					t.Error("the brokers were not overloaded: expected a p99 of at least 4s")
				}
			})
		})
	}
}
