package hub

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxPanelSize is the number of viewers whose shortest round trip is kept.
	maxPanelSize = 4 * minProbeCount
	// A queue may last as long as a surge, so the panel then takes a new viewer only once in
	// surgeRenewalInterval. That still makes a lasting change normal.
	surgeRenewalInterval = 10 * time.Second
)

// panelMember is a viewer that is probed repeatedly.
type panelMember struct {
	viewer *viewer
	// minDelay is its fastest answer to a probe.
	minDelay time.Duration
	// isInRound is true from a probe of the current round until its answer.
	isInRound bool
}

// queueDelayEstimator measures the queue that all viewers of a host share. Such a queue delays every
// viewer beyond its own shortest round trip, which slow or distant viewers cannot do.
type queueDelayEstimator struct {
	// panel holds viewers that random probes have found, the oldest first.
	panel     []panelMember
	renewedAt time.Duration
	isSurging bool
	// answerCount members have answered in this round, and minExcess is their least excess over minDelay.
	answerCount int
	minExcess   time.Duration
	// delay is the result of the last round that had enough answers.
	delay time.Duration
}

// recordAnswer takes the answer to a probe of the current round. isRandom is true for one of the latencyProber.
func (e *queueDelayEstimator) recordAnswer(v *viewer, delay, now time.Duration, isRandom bool) {
	index := slices.IndexFunc(e.panel, func(member panelMember) bool { return member.viewer == v })
	if index >= 0 && e.panel[index].isInRound {
		member := &e.panel[index]
		member.minDelay, member.isInRound = min(member.minDelay, delay), false
		if e.answerCount++; e.answerCount == 1 || delay-member.minDelay < e.minExcess {
			e.minExcess = delay - member.minDelay
		}
	} else if index < 0 && isRandom && (!e.isSurging || len(e.panel) < 2*minProbeCount || now-e.renewedAt >= surgeRenewalInterval) {
		e.panel, e.renewedAt = append(e.panel[max(len(e.panel)+1-maxPanelSize, 0):], panelMember{viewer: v, minDelay: delay}), now
	}
}

// endRound updates delay. A queue that outlasts a round leaves the previous result.
func (e *queueDelayEstimator) endRound() {
	if e.answerCount >= minProbeCount/2 {
		e.delay = e.minExcess
	}
	// A member that owes an answer may be dead.
	e.panel = slices.DeleteFunc(e.panel, func(member panelMember) bool { return member.isInRound || member.viewer.closed })
	if e.answerCount = 0; !e.isSurging || len(e.panel) < minProbeCount {
		e.delay = 0
	}
}

// startRound returns the members to probe, of which there are none without a surge.
func (e *queueDelayEstimator) startRound(isSurging bool) (viewers []*viewer) {
	if e.isSurging = isSurging; !isSurging || len(e.panel) < minProbeCount {
		return nil
	}
	for _, index := range rand.Perm(len(e.panel)) {
		if member := &e.panel[index]; len(viewers) < minProbeCount && !member.viewer.probed && !member.viewer.closed {
			member.isInRound, viewers = true, append(viewers, member.viewer)
		}
	}
	return viewers
}
