package conn

import (
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/admission"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// minBacklogSourceCount is the number of quiet sources from which waiting handshakes count.
	// A flood from fewer is confined by the lease pools, unless it logs in to as many accounts.
	minBacklogSourceCount = 64
	// throttledHandshakeTimeout lets an admitted handshake complete through heavy loss.
	throttledHandshakeTimeout = 30 * time.Second
)

// admissionControl applies the share of a Controller. Its zero value admits everything.
type admissionControl struct {
	// Only AdjustAdmission uses applyShare, controller and crowd.
	applyShare func(share float64) error
	controller admission.Controller
	crowd      admission.CrowdDetector

	droppedShareBits                                  atomic.Uint64
	admittedCount, handshakeCount, busyHandshakeCount atomic.Int64
	// handshakeRate is the handshakeCount of the last second.
	handshakeRate atomic.Int64
	// lacksFilter is set while the kernel does not apply the share. Direct connections then wait in the admissionQueue.
	lacksFilter atomic.Bool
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
	// An unchanged share below 1 is applied again, since a pause of the listener removes its filter.
	if previousBits := a.droppedShareBits.Swap(math.Float64bits(1 - share)); previousBits == 0 && share == 1 {
		return nil
	}
	return a.recordFilterResult(a.applyShare(share))
}

// recordFilterResult sets lacksFilter, and returns err unless the previous attempt has failed too.
func (a *admissionControl) recordFilterResult(err error) error {
	if a.lacksFilter.Swap(err != nil) {
		return nil
	}
	return err
}

// AdjustAdmission is called once in SweepPeriod.
func (s *Server) AdjustAdmission() error {
	l, a := s.listener, &s.listener.admission
	sample := admission.Sample{
		AdmittedCount: int(a.admittedCount.Swap(0)), HandshakeCount: int(a.handshakeCount.Swap(0)),
		WaitingCount: l.quietPool.countWaiters(minBacklogSourceCount),
	}
	a.handshakeRate.Store(int64(sample.HandshakeCount))
	s.hub.Lock()
	newAccountCount := s.hub.Accounts.CreatedCount
	s.hub.Accounts.CreatedCount = 0
	s.hub.Unlock()
	if a.crowd.Update(sample.HandshakeCount, int(a.busyHandshakeCount.Swap(0)), newAccountCount) {
		sample.WaitingCount = l.quietPool.countWaiters(1) + l.busyPool.countWaiters(1)
	}
	s.sampleCPU()
	sample.Path, sample.ViewerCount = s.hub.ProbeLatency(a.getShare() < 1 || a.controller.IsSurging)
	sample.QueueDelay = s.hub.GetQueueDelay()
	if s.member != nil {
		return s.adjustHostAdmission(sample)
	}
	return a.setShare(a.controller.Update(sample))
}

// adjustHostAdmission serves a process that shares its socket. Each acceptor computes an admitted
// share, and the socket gets the lowest. Other processes copy that share, so a new acceptor starts
// from it.
func (s *Server) adjustHostAdmission(sample admission.Sample) error {
	a, host := &s.listener.admission, s.member.GetHostLoad()
	if s.member.IsAccepting() {
		sample.ViewerCount = host.ConnectionCount / host.AcceptorCount
		a.controller.Update(sample)
	} else {
		a.controller.DroppedShare, a.controller.IsSurging = host.DroppedShare, false
	}
	a.droppedShareBits.Store(math.Float64bits(a.controller.DroppedShare))
	s.ReviewElection()
	// An unchanged share is attached again, since a process that has ended may have left another.
	share := 1 - s.member.GetHostLoad().DroppedShare
	return a.recordFilterResult(s.member.ConfigureSocket(func(socket syscall.Conn) error {
		return admission.FilterSYNs(socket, share, s.listener.trustedProxies)
	}))
}
