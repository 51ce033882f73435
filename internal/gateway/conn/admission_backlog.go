package conn

import (
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/affinity"
)

const (
	// maxBacklogSeconds is the work in the admissionQueue from which a busy process is backlogged.
	maxBacklogSeconds = 15
	// busySampleCount is the number of samples for which a process counts as busy after one in
	// which it was mostly runnable.
	busySampleCount = 3
)

// cpuSampler tells a lack of CPU from congestion, which also makes viewers wait.
type cpuSampler struct {
	// runnableTime is the total of the process at sampledAt. Only sampleCPU uses them.
	sampledAt    time.Time
	runnableTime time.Duration
	// remainingBusyCount is positive while the process is busy.
	remainingBusyCount atomic.Int64
}

// IsBacklogged reports whether a proxy should keep new viewers away, because even accepting
// their connections would take CPU from the handshakes that already wait.
func (s *Server) IsBacklogged() bool {
	l := s.listener
	return s.cpuSampler.remainingBusyCount.Load() > 0 &&
		int64(l.admissionQueue.countWaiters()) > maxBacklogSeconds*l.admission.handshakeRate.Load()
}

// sampleCPU is called once in SweepPeriod. It makes no system call while no viewer waits for admission.
func (s *Server) sampleCPU() {
	c, now := &s.cpuSampler, time.Now()
	if c.remainingBusyCount.Add(-1); s.listener.admissionQueue.countWaiters() == 0 {
		c.sampledAt = time.Time{}
		return
	}
	runTime, waitTime, err := affinity.ReadSchedulerTimes()
	if err != nil {
		return // Without scheduler statistics, the process never counts as busy.
	}
	if !c.sampledAt.IsZero() && runTime+waitTime-c.runnableTime > now.Sub(c.sampledAt)/2 {
		c.remainingBusyCount.Store(busySampleCount)
	}
	c.sampledAt, c.runnableTime = now, runTime+waitTime
}
