package gateway

import (
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// Admission control lets in the share of new connections that the network and the CPU have to
// spare, and drops the SYNs of the rest, which costs one packet and no system call. See
// docs/overload.md and journal/overload.md.
const (
	minAdmittedShare = 1.0 / 256
	// Only saturation lowers the admitted rate below one connection a second for
	// viewersPerGuaranteedJoin viewers, or minGuaranteedJoinRate. That is several times the
	// normal rate, so late probes whose cause is elsewhere do not keep viewers out.
	viewersPerGuaranteedJoin = 500
	minGuaranteedJoinRate    = 4
	// minBacklogSourceCount is the number of quiet sources from which waiting handshakes count.
	// A flood from fewer is confined by the lease pools.
	minBacklogSourceCount = 64
	// throttledHandshakeTimeout lets an admitted handshake complete through heavy loss.
	throttledHandshakeTimeout = 30 * time.Second
)

// loadSample describes one sweepPeriod.
type loadSample struct {
	path        pathState
	viewerCount int
	// admittedCount connections were let in, handshakeCount began their handshake, and
	// waitingCount still wait for theirs.
	admittedCount, handshakeCount, waitingCount int
}

// shareController computes the admitted share. Its zero value admits everything.
type shareController struct {
	droppedShare float64
	// lastPath is the last verdict other than pathUnknown.
	lastPath pathState
}

// findPathFactor returns the change of the share that the path to the viewers allows.
func (c *shareController) findPathFactor(sample loadSample) float64 {
	guaranteedRate := max(sample.viewerCount/viewersPerGuaranteedJoin, minGuaranteedJoinRate)
	factor := 1.0
	switch {
	case sample.path == pathClear:
		factor = 1.25
	case sample.path >= pathCongested && (c.lastPath >= pathCongested || c.droppedShare > 0):
		// A single sample may be congested by chance, and so cannot start the throttling.
		factor = 0.5
	}
	if sample.path != pathUnknown {
		c.lastPath = sample.path
	}
	if c.lastPath == pathSaturated {
		// Few of the SYNs that pass then become connections, so admittedCount understates their cost.
		// Samples are half as frequent, so each counts twice.
		return factor * factor
	}
	return max(factor, min(float64(guaranteedRate)/float64(sample.admittedCount+1), 2))
}

// findCPUFactor returns the change of the share that leaves one period of handshakes waiting.
// The CPU then never idles, and no connection waits until it is evicted.
func findCPUFactor(sample loadSample) float64 {
	if sample.waitingCount == 0 {
		return math.Inf(1)
	}
	targetCount := float64(sample.handshakeCount) + float64(sample.handshakeCount-sample.waitingCount)/4
	// The root damps the change, whose effect the kernel's backlog delays.
	return math.Sqrt(max(targetCount/float64(sample.admittedCount+1), 0.4))
}

// update returns the share for the next period.
func (c *shareController) update(sample loadSample) float64 {
	factor := c.findPathFactor(sample)
	if c.droppedShare > 0 || sample.waitingCount > sample.handshakeCount {
		factor = min(factor, findCPUFactor(sample))
	}
	share := min(max((1-c.droppedShare)*factor, minAdmittedShare), 1)
	c.droppedShare = 1 - share
	return share
}

// admissionControl applies the share of a shareController. Its zero value admits everything.
type admissionControl struct {
	// Only adjustAdmission uses filterSYNs and controller.
	filterSYNs func(share float64) error
	controller shareController

	droppedShareBits              atomic.Uint64
	admittedCount, handshakeCount atomic.Int64
}

func (a *admissionControl) getShare() float64 {
	return 1 - math.Float64frombits(a.droppedShareBits.Load())
}

func (a *admissionControl) getPercent() int { return int(100 * a.getShare()) }

func (a *admissionControl) getHandshakeTimeout() time.Duration {
	if a.getShare() < 1 {
		return throttledHandshakeTimeout
	}
	return protocol.LoginTimeout
}

// setShare admits that share of new connections from now on.
func (a *admissionControl) setShare(share float64) error {
	if bits := math.Float64bits(1 - share); a.droppedShareBits.Swap(bits) == bits {
		return nil
	}
	return a.filterSYNs(share)
}

// adjustAdmission is called once in sweepPeriod.
func (s *Server) adjustAdmission() error {
	l, a := s.listener, &s.listener.admission
	sample := loadSample{
		admittedCount: int(a.admittedCount.Swap(0)), handshakeCount: int(a.handshakeCount.Swap(0)),
		waitingCount: l.quietPool.countWaiters(minBacklogSourceCount),
	}
	sample.path, sample.viewerCount = s.hub.probeLatency(a.getShare() < 1)
	if s.member != nil {
		return s.adjustHostAdmission(sample)
	}
	return a.setShare(a.controller.update(sample))
}

// adjustHostAdmission serves a process that shares its socket. Only acceptors steer the share,
// and the lowest applies. The others follow it, so that a successor continues from there.
func (s *Server) adjustHostAdmission(sample loadSample) error {
	a, host := &s.listener.admission, s.member.GetHostLoad()
	if s.member.IsAccepting() {
		sample.viewerCount = host.ConnectionCount / host.AcceptorCount
		a.controller.update(sample)
	} else {
		a.controller.droppedShare = host.DroppedShare
	}
	a.droppedShareBits.Store(math.Float64bits(a.controller.droppedShare))
	s.reviewElection()
	// An unchanged share is attached again, since a process that has ended may have left another.
	share := 1 - s.member.GetHostLoad().DroppedShare
	return s.member.ConfigureSocket(func(socket syscall.Conn) error { return filterSYNs(socket, share, s.listener.trustedProxies) })
}
