//go:build linux

package overload

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"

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
		// nginx misses this goal (K174), because it cannot hold joiners back while the gateways lack CPU.
		line.checkP99(measure.RedeemLatency, joinStart, joinEnd)
		mutex.Lock()
		defer mutex.Unlock()
		// Behind nginx, a join costs a gateway no TLS handshake.
		if f.proxy != nginx {
			capacity = max(capacity, admittedRate)
		}
		if offeredRate == overloadRate {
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
			runJoins(startService(t, noProxy), offeredRate)
		})
	}
	runVariants(t, func(_ *testing.T, f *fixture) { runJoins(f, overloadRate) })
}
