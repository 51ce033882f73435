//go:build linux

package overload

import (
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

var usedCPUCount atomic.Int32

// takeCPU returns the CPUs that this process may use, in turn.
func (f *fixture) takeCPU() int {
	var allowed unix.CPUSet
	testutil.RequireNoError(f.t, unix.SchedGetaffinity(0, &allowed))
	var cpus []int
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus[len(cpus)-1-int(usedCPUCount.Add(1))%len(cpus)]
}

func (f *fixture) listProcesses(groups []*exec.Cmd) (pids []string) {
	for _, group := range groups {
		pids = append(pids, strings.Fields(string(f.runCommand("pgrep -g %d", group.Process.Pid)))...)
	}
	return pids
}

// pinToCPU must precede the audience, since a gateway with viewers sets its own affinity.
func (f *fixture) pinToCPU(groups []*exec.Cmd) (cpu int) {
	cpu = f.takeCPU()
	for _, pid := range f.listProcesses(groups) {
		f.runCommand("taskset -apc %d %s", cpu, pid)
	}
	return cpu
}

// limitCPU makes the process groups share cpu with a busy loop. Each step of niceIncrement
// divides their weight against that loop by 1.25.
func (f *fixture) limitCPU(groups []*exec.Cmd, cpu, niceIncrement int) (busyLoop *exec.Cmd) {
	// The system call returns 20 minus the nice value.
	nice := 20 - testutil.Must(unix.Getpriority(unix.PRIO_PROCESS, 0)) + niceIncrement
	for _, group := range groups {
		testutil.RequireNoError(f.t, unix.Setpriority(unix.PRIO_PGRP, group.Process.Pid, nice))
	}
	return f.startProcess(f.service, "busy-loop", fmt.Sprintf("taskset -c %d sha256sum /dev/zero", cpu))
}

// TestJoinsBeyondTheGatewaysCPU takes the highest rate that any run admits as the capacity.
func TestJoinsBeyondTheGatewaysCPU(t *testing.T) {
	t.Parallel()
	const joinStart, joinEnd, overloadRate = 10, 70, 450
	var mutex sync.Mutex
	var capacity int
	overloadResults := map[string]int{}
	runJoins := func(f *fixture, offeredRate int) {
		cpu := f.pinToCPU(f.gatewayHosts)
		f.startBench(viewerCount, joinEnd+1, workload.Event{At: joinStart, Type: workload.Join, Count: offeredRate * (joinEnd - joinStart), Over: joinEnd - joinStart})
		f.waitForSecond(0)
		busyLoop := f.limitCPU(f.gatewayHosts, cpu, 10)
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
