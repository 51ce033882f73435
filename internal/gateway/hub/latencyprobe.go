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
//
// A dead connection answers no probe either, as after the loss of a balancer. So each congested
// sample is followed by one of the viewers that have been heard from since. Congestion delays their
// answers too, whereas timely ones prove that the path is clear. That sample can only lower the
// verdict, since it gives more weight to the accounts that send often.
const (
	// lateProbeDelay exceeds a long round trip plus the longest tick of the event loop.
	lateProbeDelay = 350 * time.Millisecond
	// slowProbeDelay also shows the short queue of a network that has become full again, as when
	// the joiners return who have waited through congestion. It counts only for congestionMemory
	// after saturation, since a busy gateway causes such delays too.
	slowProbeDelay = 150 * time.Millisecond
	// minProbedViewerCount is the number of accounts below which a few would be a large share.
	minProbedViewerCount = 64
	// After a congested sample, a viewer counts as live if it was heard from within livenessWindow.
	livenessWindow = 4 * time.Second
	// verdictTimeout is the time for which a verdict stands while too few viewers are live.
	verdictTimeout = 10 * time.Second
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
	// For queueToleranceTime after saturation, most connections have measured long round trips, and so repeat
	// no segment behind a short queue. Those that are admitted meanwhile have not.
	queueToleranceTime = 30 * time.Second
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
	queue      queueDelayEstimator
	// isAlert is true from a late probe, and while recovering, until the next verdict of PathClear.
	isAlert   bool
	lastState admission.PathState
	// verdictAt is the time of lastState. A viewer is live if its heardAt is at least liveSince.
	verdictAt, liveSince time.Duration
	// isLiveSample is true while only live viewers are probed.
	isLiveSample bool
	// hasBothSamples is true if lastState rests on a sample of each kind, so that dead connections are not its cause.
	hasBothSamples bool
	// otherState is the result of the previous sample if the two kinds alternate, and else PathUnknown.
	otherState admission.PathState
	// deadConnectionsUntil is congestionMemory after a congested sample that has followed a clear one of live viewers.
	deadConnectionsUntil time.Duration
	// congestedUntil is congestionMemory after the last congested sample, and recoveringUntil after the last saturated one.
	congestedUntil, recoveringUntil time.Duration
}

// probeLatency ends the last round of probes and starts the next. It is called once in
// SweepPeriod, with isThrottling if the caller needs a prompt verdict. It takes the mutex.
func (p *latencyProber) probeLatency(isThrottling bool) (state admission.PathState, viewerCount int) {
	p.hub.Update(func() {
		p.hub.backpressure.startPeriod()
		if viewerCount = p.hub.Accounts.CountConnectedAccounts(); viewerCount < minProbedViewerCount {
			p.discardSample()
			state, *p = admission.PathClear, latencyProber{hub: p.hub, late: p.late, slow: p.slow, congestedUntil: p.congestedUntil}
			return
		}
		p.queue.endRound()
		if state = p.evaluateSample(p.hub.now); p.isLiveSample && !p.hasLiveAudience() {
			state = p.handleSilence(state)
			return
		}
		probeCount := 1
		if p.lastState == admission.PathSaturated {
			probeCount = minProbeCount / 2 // Retransmissions multiply their cost.
		} else if p.isAlert || isThrottling {
			probeCount = min(max(viewerCount/viewersPerProbe, minProbeCount), maxProbeCount)
		}
		for _, v := range p.queue.startRound(isThrottling && !p.isQueueTolerated()) {
			p.sendProbe(v)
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
		state = admission.PathSaturated
	case isRecovering && max(excess, p.slow.findExcess(p.probeCount)) >= congestedLateShare:
		state = admission.PathQueued
	case excess >= congestedLateShare:
		state = admission.PathCongested
	case excess < clearLateShare:
		state = admission.PathClear
	}
	p.hasBothSamples = p.otherState != admission.PathUnknown
	state = p.combineSamples(state)
	if state == admission.PathSaturated {
		p.recoveringUntil = now + congestionMemory
	} else if state == admission.PathClear && p.otherState == admission.PathUnknown {
		p.isAlert = isRecovering
	}
	if state >= admission.PathCongested {
		p.congestedUntil, p.liveSince = now+congestionMemory, now-livenessWindow
	}
	p.late.endSample(p.probeCount)
	p.slow.endSample(p.probeCount)
	p.round, p.probeCount, p.lastState, p.verdictAt = nil, 0, state, now
	return state
}

// combineSamples selects the kind of the next sample, and returns the verdict after one with the result state.
func (p *latencyProber) combineSamples(state admission.PathState) admission.PathState {
	otherState := p.otherState
	if !p.isLiveSample && state < admission.PathCongested {
		p.otherState = admission.PathUnknown
		return state
	}
	if !p.isLiveSample && otherState == admission.PathClear {
		p.deadConnectionsUntil = p.hub.now + congestionMemory
	} else if otherState == admission.PathUnknown && p.hub.now < p.deadConnectionsUntil {
		otherState = admission.PathLoaded // The live sample decides.
	}
	if p.isLiveSample, p.otherState = !p.isLiveSample, state; otherState == admission.PathUnknown {
		return state
	}
	return min(state, otherState)
}

// isQueueTolerated reports whether slowProbeDelay replaces the estimate of the queue.
func (p *latencyProber) isQueueTolerated() bool {
	return p.hub.now < p.recoveringUntil-congestionMemory+queueToleranceTime
}

func (p *latencyProber) isLive(v *viewer) bool {
	return v != nil && v.isLoggedIn() && v.heardAt >= p.liveSince
}

// hasLiveAudience reports whether the live viewers amount to minProbedViewerCount accounts.
func (p *latencyProber) hasLiveAudience() bool {
	accountCount := 0.0
	for _, v := range p.hub.viewers.slots {
		if p.isLive(v) {
			// The margin covers rounding errors.
			if accountCount += 1 / float64(v.account.ConnectionCount); accountCount > minProbedViewerCount-0.5 {
				return true
			}
		}
	}
	return false
}

// handleSilence returns the verdict while nearly the whole audience is silent. Its connections are
// kept, since they may outlast an outage, but new ones cannot be the cause, and are admitted.
func (p *latencyProber) handleSilence(state admission.PathState) admission.PathState {
	p.discardSample()
	if p.lastState >= admission.PathCongested {
		p.congestedUntil = p.hub.now + congestionMemory
	}
	if p.hub.now-p.verdictAt >= verdictTimeout {
		return admission.PathClear
	}
	return state
}

func (p *latencyProber) discardSample() {
	p.round, p.probeCount, p.late.timelyCount, p.slow.timelyCount = nil, 0, 0, 0
	p.queue = queueDelayEstimator{}
}

// sendProbes requires hasLiveAudience for a live sample.
func (p *latencyProber) sendProbes(probeCount int) {
	maxDrawsPerProbe := 16 * len(p.hub.viewers.slots) / minProbedViewerCount
	p.round, p.sentAt = make(map[*viewer]struct{}, probeCount), p.hub.now
	// A probe for which no viewer is found counts as late, since every live one still owes an answer.
	p.probeCount += probeCount
	for drawCount := probeCount * maxDrawsPerProbe; len(p.round) < probeCount && drawCount > 0; drawCount-- {
		v := p.hub.viewers.slots[rand.N(len(p.hub.viewers.slots))]
		// An unanswered ping shows past loss, for which TCP may back off long after its end.
		if v == nil || !v.isLoggedIn() || p.isLiveSample && !p.isLive(v) || v.probed || v.pinged || rand.N(v.account.ConnectionCount) != 0 {
			continue
		}
		p.round[v] = struct{}{}
		p.sendProbe(v)
	}
}

func (p *latencyProber) sendProbe(v *viewer) {
	if v.probed, v.probedAt = true, p.hub.now; !v.link.sendProbe() {
		p.hub.removeViewer(v, CauseWriteFailed)
	}
}

func (p *latencyProber) receiveProbeReply(v *viewer) {
	_, isInRound := p.round[v]
	if v.probed {
		p.hub.backpressure.recordAnswer(p.hub.now - v.probedAt)
		// The wait for the event loop is no queue of the network.
		p.queue.recordAnswer(v, p.hub.now-p.sentAt-v.link.ReadInputAge(), p.hub.now, isInRound)
	}
	if isInRound && p.hub.now-p.sentAt <= lateProbeDelay {
		if p.late.timelyCount++; p.hub.now-p.sentAt <= slowProbeDelay {
			p.slow.timelyCount++
		}
	}
	v.probed, v.heardAt = false, p.hub.now
	delete(p.round, v)
}

// cancelProbe takes a probe out of the sample if its connection has closed before it was late.
func (p *latencyProber) cancelProbe(v *viewer) {
	if _, isInRound := p.round[v]; isInRound && p.hub.now-p.sentAt <= lateProbeDelay {
		p.probeCount--
	}
	delete(p.round, v)
}

// ProbeLatency must be called once in SweepPeriod, with isThrottling if the caller needs a prompt result. It takes the mutex.
func (h *Hub) ProbeLatency(isThrottling bool) (state admission.PathState, viewerCount int) {
	return h.prober.probeLatency(isThrottling)
}

// GetQueueDelay returns the queue that the last ProbeLatency has measured, or 0. It takes the mutex.
func (h *Hub) GetQueueDelay() time.Duration {
	h.Lock()
	defer h.Unlock()
	if h.prober.isQueueTolerated() {
		return 0
	}
	return h.prober.queue.delay
}

// IsCongested reports whether the probes have shown congestion within congestionMemory. It takes the mutex.
func (h *Hub) IsCongested() bool {
	h.Lock()
	defer h.Unlock()
	return h.now < h.prober.congestedUntil
}
