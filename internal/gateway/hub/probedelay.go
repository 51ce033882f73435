package hub

import (
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

// delaySampler adds up the round trips of all probes. The hub's mutex guards it.
type delaySampler struct {
	// sendTimes holds the probes that are unanswered, for up to admission.MaxProbeDelay.
	sendTimes  map[*viewer]time.Duration
	probeCount int
	delaySum   time.Duration
}

func (s *delaySampler) startProbe(v *viewer, now time.Duration) {
	if s.sendTimes == nil {
		s.sendTimes = make(map[*viewer]time.Duration)
	}
	s.sendTimes[v] = now
}

func (s *delaySampler) finishProbe(v *viewer, now time.Duration) {
	if sentAt, isPending := s.sendTimes[v]; isPending && !v.closed {
		s.probeCount++
		s.delaySum += min(now-sentAt, admission.MaxProbeDelay)
	}
	delete(s.sendTimes, v)
}

// MeasureProbeDelay returns the number of probes that have ended since its last call, and the sum
// of their round trips. It then sends newProbeCount more. It takes the mutex.
func (h *Hub) MeasureProbeDelay(newProbeCount int) (probeCount int, delaySum time.Duration) {
	h.Lock()
	defer h.Unlock()
	s := &h.prober.delays
	for v, sentAt := range s.sendTimes {
		if h.now-sentAt >= admission.MaxProbeDelay {
			s.finishProbe(v, h.now)
		}
	}
	probeCount, delaySum, s.probeCount, s.delaySum = s.probeCount, s.delaySum, 0, 0
	if newProbeCount > 0 && h.viewers.countViewers() >= minProbedViewerCount {
		h.prober.sendProbes(newProbeCount)
		h.ScheduleFlush()
	}
	return probeCount, delaySum
}
