package conn

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/affinity"
	"github.com/novellastream/chunkpay/internal/gateway/acceptors"
	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

const (
	// pacingProbeCount is the number of probes that a host sends in an admission.PacingPeriod of a surge.
	pacingProbeCount = 12
	// maxBacklogSeconds is the work in the admissionQueue from which a busy process is backlogged.
	maxBacklogSeconds = 15
	busyMemory        = 3 * time.Second
)

// cpuSampler feeds the host's admission.Pacer. Handshakes drive it, so it adds no wake-up.
type cpuSampler struct {
	mutex sync.Mutex
	// runTime and waitTime are the totals of the process at sampledAt.
	sampledAt, runTime, waitTime time.Duration
	// probesUntil keeps the samples of a process regular between two reviews by others.
	probesUntil time.Duration
	// busyUntil is busyMemory after the last sample in which the process was mostly runnable.
	busyUntil atomic.Int64
}

// paceHandshake returns when the next handshake may start.
func (s *Server) paceHandshake() {
	s.sampleCPU()
	time.Sleep(s.pacer.ReserveHandshake(acceptors.ReadHostClock()))
}

// IsBacklogged reports whether a proxy should keep new viewers away, because even accepting
// their connections would take CPU from the handshakes that already wait.
func (s *Server) IsBacklogged() bool {
	l := s.listener
	return int64(acceptors.ReadHostClock()) < s.cpuSampler.busyUntil.Load() &&
		int64(l.proxiedQueue.countWaiters()) > maxBacklogSeconds*l.admission.handshakeRate.Load()
}

// sampleCPU has an effect once in admission.PacingPeriod.
func (s *Server) sampleCPU() {
	c := &s.cpuSampler
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := acceptors.ReadHostClock()
	elapsed := now - c.sampledAt
	if elapsed < admission.PacingPeriod {
		return
	}
	c.sampledAt = now
	host := acceptors.HostLoad{ConnectionCount: s.CountConnections(), AcceptorCount: 1}
	if s.member != nil {
		host = s.member.GetHostLoad()
	}
	wasProbing := now < c.probesUntil
	if s.pacer.NeedsProbes(host.ConnectionCount, now) {
		c.probesUntil = now + 8*admission.PacingPeriod
	}
	var sample admission.CPUSample
	var probeCount int
	if now < c.probesUntil {
		probeCount = max(pacingProbeCount/host.AcceptorCount, 2)
		// Without scheduler statistics, the host never counts as short of CPU.
		runTime, waitTime, err := affinity.ReadSchedulerTimes()
		if err == nil && wasProbing && c.runTime > 0 {
			sample.RunTime, sample.WaitTime = runTime-c.runTime, waitTime-c.waitTime
		}
		if err == nil {
			c.runTime, c.waitTime = runTime, waitTime
		}
	}
	if sample.RunTime+sample.WaitTime > elapsed/2 {
		c.busyUntil.Store(int64(now + busyMemory))
	}
	sample.ProbeCount, sample.DelaySum = s.hub.MeasureProbeDelay(probeCount)
	s.pacer.AddSample(sample, host.ConnectionCount, now)
}
