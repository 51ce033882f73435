package hub

import (
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

// A gateway detects congestion by WebSocket pings to random viewers. Unlike TCP's statistics,
// they cover the whole path, through any proxy and through the gateway's own event loop. A
// browser answers them without running the page. Every account is equally likely to be
// probed, so a set of viewers has only the weight of its share of the audience.
const (
	// lateProbeDelay exceeds a long round trip plus the longest tick of the event loop.
	lateProbeDelay = 350 * time.Millisecond
	// slowProbeDelay also shows the short queue of a network that has become full again, as when
	// the joiners return who have waited through congestion. It counts only for congestionMemory
	// after saturation, since a busy gateway causes such delays too.
	slowProbeDelay = 150 * time.Millisecond
	// minProbedViewerCount is the audience below which a few viewers would be a large share.
	minProbedViewerCount = 64
	// minSampleSize is the number of probes that a verdict needs.
	minSampleSize = 16
	// In a second with a reason to measure, one viewer in viewersPerProbe is probed, within
	// these limits. That adds about 3% to their packets. Any other second has one probe.
	viewersPerProbe              = 500
	minProbeCount, maxProbeCount = minSampleSize / 2, 2 * minSampleSize
	// congestedLateShare and clearLateShare are excesses over the normal share of late probes.
	congestedLateShare, clearLateShare = 0.3, 0.1
	// saturatedLateShare is too high to be caused by faults in the networks of individual viewers.
	saturatedLateShare = 0.7
	// The normal share is a moving average of about normalSampleSize probes. Those of a congested
	// sample count congestedWeight times as much, so that a lasting change is normal in the end.
	normalSampleSize, congestedWeight = 500, 0.02
	// congestionMemory is the longest delay between two retransmissions of a viewer's TCP.
	congestionMemory = 2 * time.Minute
)

// delayCounter compares the probes that exceed a delay with their normal share.
type delayCounter struct {
	// timelyCount probes of the sample have not exceeded it.
	timelyCount int
	normalShare float64
}

func (c *delayCounter) findExcess(probeCount int) float64 {
	return 1 - float64(c.timelyCount)/float64(probeCount) - c.normalShare
}

// endSample adds a sample of probeCount probes to the normal share.
func (c *delayCounter) endSample(probeCount int) {
	excess, weight := c.findExcess(probeCount), float64(probeCount)/normalSampleSize
	if excess >= congestedLateShare {
		weight *= congestedWeight
	}
	*c = delayCounter{normalShare: c.normalShare + excess*weight}
}

// latencyProber is the state of the probes. The hub's mutex guards it.
type latencyProber struct {
	hub *Hub
	// round holds the viewers that were probed at sentAt and have not answered.
	round  map[*viewer]struct{}
	sentAt time.Duration
	// probeCount is the size of the sample so far. late uses lateProbeDelay, and slow slowProbeDelay.
	probeCount int
	late, slow delayCounter
	// isAlert is true from a late probe, and while recovering, until the next verdict of PathClear.
	isAlert   bool
	lastState admission.PathState
	// congestedUntil is congestionMemory after the last congested sample, and recoveringUntil after the last saturated one.
	congestedUntil, recoveringUntil time.Duration
}

// probeLatency ends the last round of probes and starts the next. It is called once in
// SweepPeriod, with isThrottling if the caller needs a prompt verdict. It takes the mutex.
func (p *latencyProber) probeLatency(isThrottling bool) (state admission.PathState, viewerCount int) {
	p.hub.Update(func() {
		if viewerCount = p.hub.viewers.countViewers(); viewerCount < minProbedViewerCount {
			p.late.timelyCount, p.slow.timelyCount = 0, 0
			state, *p = admission.PathClear, latencyProber{hub: p.hub, late: p.late, slow: p.slow, congestedUntil: p.congestedUntil}
			return
		}
		state = p.evaluateSample(p.hub.now)
		probeCount := 1
		if p.lastState == admission.PathSaturated {
			probeCount = minProbeCount / 2 // Retransmissions multiply their cost.
		} else if p.isAlert || isThrottling {
			probeCount = min(max(viewerCount/viewersPerProbe, minProbeCount), maxProbeCount)
		}
		p.sendProbes(probeCount)
	})
	return state, viewerCount
}

func (p *latencyProber) evaluateSample(now time.Duration) admission.PathState {
	isRecovering := now < p.recoveringUntil
	if p.isAlert = p.isAlert || p.late.timelyCount < p.probeCount || isRecovering; p.probeCount < minSampleSize {
		return admission.PathUnknown
	}
	state := admission.PathLoaded
	switch excess := p.late.findExcess(p.probeCount); {
	case excess >= saturatedLateShare:
		state, p.recoveringUntil = admission.PathSaturated, now+congestionMemory
	case isRecovering && max(excess, p.slow.findExcess(p.probeCount)) >= congestedLateShare:
		state = admission.PathQueued
	case excess >= congestedLateShare:
		state = admission.PathCongested
	case excess < clearLateShare:
		state, p.isAlert = admission.PathClear, isRecovering
	}
	if state >= admission.PathCongested {
		p.congestedUntil = now + congestionMemory
	}
	p.late.endSample(p.probeCount)
	p.slow.endSample(p.probeCount)
	p.probeCount, p.lastState = 0, state
	return state
}

func (p *latencyProber) sendProbes(probeCount int) {
	maxDrawsPerProbe := 32 * len(p.hub.viewers.slots) / p.hub.viewers.countViewers()
	p.round, p.sentAt = make(map[*viewer]struct{}, probeCount), p.hub.now
	// A probe for which no viewer is found counts as late.
	p.probeCount += probeCount
	for drawCount := probeCount * maxDrawsPerProbe; len(p.round) < probeCount && drawCount > 0; drawCount-- {
		v := p.hub.viewers.slots[rand.N(len(p.hub.viewers.slots))]
		// An unanswered ping shows past loss, for which TCP may back off long after its end.
		if v == nil || v.account == nil || v.probed || v.pinged || rand.N(v.account.ConnectionCount) != 0 {
			continue
		}
		if v.probed, p.round[v] = true, struct{}{}; !v.link.sendProbe() {
			p.hub.removeViewer(v, CauseWriteFailed)
		}
	}
}

func (p *latencyProber) receiveProbeReply(v *viewer) {
	if _, isInRound := p.round[v]; isInRound && p.hub.now-p.sentAt <= lateProbeDelay {
		if p.late.timelyCount++; p.hub.now-p.sentAt <= slowProbeDelay {
			p.slow.timelyCount++
		}
	}
	v.probed = false
	delete(p.round, v)
}

// ProbeLatency must be called once in SweepPeriod, with isThrottling if the caller needs a prompt result. It takes the mutex.
func (h *Hub) ProbeLatency(isThrottling bool) (state admission.PathState, viewerCount int) {
	return h.prober.probeLatency(isThrottling)
}

// IsCongested reports whether the probes have shown congestion within congestionMemory. It takes the mutex.
func (h *Hub) IsCongested() bool {
	h.Lock()
	defer h.Unlock()
	return h.now < h.prober.congestedUntil
}
