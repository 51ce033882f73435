package conn

import (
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

// admissionControl applies the limits of a Controller. Its zero value admits everything.
type admissionControl struct {
	// Only AdjustAdmission uses these fields.
	controller admission.Controller
	crowd      admission.CrowdDetector
	// isFiltering is true if the kernel was last asked to drop SYNs, and hasFilterFailed if it refused.
	isFiltering, hasFilterFailed bool

	// current is nil before the first sample.
	current atomic.Pointer[admissionLimits]

	arrivedCount, admittedCount, handshakeCount, busyHandshakeCount atomic.Int64
	// handshakeRate is the handshakeCount of the last second.
	handshakeRate atomic.Int64
}

// admissionLimits has the Limits of the host, and this process's part in them.
type admissionLimits struct {
	admission.Limits
	processRate float64
	// admittedShare is the share of the connections that were due for admission in the last second, and got it.
	admittedShare float64
}

func (a *admissionControl) getLimits() admissionLimits {
	if limits := a.current.Load(); limits != nil {
		return *limits
	}
	return admissionLimits{admittedShare: 1}
}

// getRate returns the connections that this process admits in a second, or 0 for no limit.
func (a *admissionControl) getRate() float64 { return a.getLimits().processRate }

func (a *admissionControl) getPercent() int { return int(100 * a.getLimits().admittedShare) }

func (a *admissionControl) getHandshakeTimeout() time.Duration {
	if a.getRate() > 0 {
		return throttledHandshakeTimeout
	}
	return protocol.LoginTimeout
}

// publishLimits divides the controller's rate among acceptorCount processes.
func (a *admissionControl) publishLimits(sample admission.Sample, acceptorCount int) {
	limits := admissionLimits{Limits: a.controller.Limits, admittedShare: 1 - a.controller.DroppedShare}
	limits.processRate = limits.Rate / float64(acceptorCount)
	if sample.QueuedCount > 0 {
		limits.admittedShare *= float64(sample.AdmittedCount) / float64(sample.AdmittedCount+sample.QueuedCount)
	}
	a.current.Store(&limits)
}

// recordFilterResult returns err unless the previous attempt has failed too. Without a filter, every connection waits in the admissionQueue.
func (a *admissionControl) recordFilterResult(err error) error {
	hadFailed := a.hasFilterFailed
	a.hasFilterFailed = err != nil
	if hadFailed {
		return nil
	}
	return err
}

// AdjustAdmission is called once in SweepPeriod.
func (s *Server) AdjustAdmission() error {
	l, a := s.listener, &s.listener.admission
	sample := admission.Sample{
		AdmittedCount: int(a.admittedCount.Swap(0)), HandshakeCount: int(a.handshakeCount.Swap(0)),
		ArrivedCount: int(a.arrivedCount.Swap(0)), QueuedCount: l.admissionQueue.countWaiters(),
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
	sample.Path, sample.ViewerCount = s.hub.ProbeLatency(a.controller.Rate > 0 || a.controller.IsSurging)
	sample.QueueDelay = s.hub.GetQueueDelay()
	if s.member != nil {
		return s.adjustHostAdmission(sample)
	}
	a.controller.Update(sample)
	a.publishLimits(sample, 1)
	// An unchanged share below 1 is applied again, since a pause of the listener removes its filter.
	wasFiltering := a.isFiltering
	a.isFiltering = a.controller.DroppedShare > 0
	if !wasFiltering && !a.isFiltering {
		return nil
	}
	return a.recordFilterResult(admission.FilterSYNs(s.ownSocket, 1-a.controller.DroppedShare, l.trustedProxies))
}

// adjustHostAdmission serves a process that shares its socket. Each acceptor takes its own counts for those of every
// acceptor, and computes limits for the host. The socket gets the strictest. Other processes copy those limits, so a
// new acceptor starts from them.
func (s *Server) adjustHostAdmission(sample admission.Sample) error {
	a, host := &s.listener.admission, s.member.GetHostLoad()
	if s.member.IsAccepting() {
		sample.ViewerCount = host.ConnectionCount
		for _, count := range []*int{
			&sample.ArrivedCount, &sample.AdmittedCount, &sample.QueuedCount, &sample.HandshakeCount, &sample.WaitingCount,
		} {
			*count *= host.AcceptorCount
		}
		a.controller.Update(sample)
	} else {
		a.controller = admission.Controller{Limits: host.Limits}
	}
	a.publishLimits(sample, host.AcceptorCount)
	s.ReviewElection()
	// An unchanged share is attached again, since a process that has ended may have left another.
	share := 1 - s.member.GetHostLoad().DroppedShare
	return a.recordFilterResult(s.member.ConfigureSocket(func(socket syscall.Conn) error {
		return admission.FilterSYNs(socket, share, s.listener.trustedProxies)
	}))
}
