package hub

import (
	"bytes"
	"math"
	"math/rand/v2"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/admission"
)

// A quiet connection retransmits after 200 ms, and learns of a queue only from the acknowledgement. Behind a
// queue of many seconds, it so sends each frame about seven times, and the viewer acknowledges every copy.
// A client sends nothing while it awaits a reply. So a gateway postpones its output until the queue has drained,
// and then releases it at a rate that the network carries. See journal/bugs/K17-long-packet-queue.md.
const (
	// A stall starts in a saturated network once no probe has been answered within longQueueDelay for stallTime, and
	// ends with an answer within SweepPeriod. Behind a shorter queue, the copies cost less than the postponement.
	longQueueDelay = 7 * time.Second
	stallTime      = 15 * time.Second
	// The postponement leaves the gateway's TCP with short timeouts. So for congestionMemory after a stall,
	// the next starts once no probe has been answered within SweepPeriod for relapseTime.
	relapseTime = 3 * time.Second
	// maxStallTime without a timely answer ends the postponement, since the output cannot be the cause.
	maxStallTime = 2 * time.Minute
	// releaseTime is the time in which the output of all viewers is released, if the probes stay timely.
	releaseTime = 25 * time.Second
	// The release is queuedReleaseFactor times slower while every answer exceeds the usual delay by maxQueueDelay.
	maxQueueDelay       = 50 * time.Millisecond
	queuedReleaseFactor = 4
	// The usual delay is a moving average of about usualSampleSize timely answers.
	usualSampleSize = 16
	// trialReleaseCount outputs leave with a probe in each SweepPeriod, since the prober skips a silent audience.
	trialReleaseCount = minProbeCount / 2
)

// backpressure postpones the output to viewers behind a long queue. The hub's mutex guards it.
type backpressure struct {
	hub *Hub
	// viewers holds those with isPostponed, which may have been closed.
	viewers []*viewer
	// isStalled is true while further output is postponed.
	isStalled bool
	// recoveringUntil is congestionMemory after the last period of a stall.
	recoveringUntil time.Duration
	// These are the times of the last answers to a probe within longQueueDelay, SweepPeriod and lateProbeDelay.
	answeredAt, promptAt, timelyAt time.Duration
	// usualDelay is that of an answer without congestion, and minDelay the least in this period.
	usualDelay, minDelay time.Duration
	// The release has covered the time until releasedUntil, and may continue until releaseEnd, with one output in releaseInterval.
	releasedUntil, releaseEnd, releaseInterval time.Duration
}

func (b *backpressure) recordAnswer(delay time.Duration) {
	if delay <= longQueueDelay {
		b.answeredAt = b.hub.now
	}
	if delay <= SweepPeriod {
		b.promptAt, b.isStalled = b.hub.now, false
	}
	if b.minDelay = min(b.minDelay, delay); delay > lateProbeDelay {
		return
	}
	if b.timelyAt = b.hub.now; b.hub.now >= b.hub.prober.congestedUntil {
		b.usualDelay += (delay - b.usualDelay) / usualSampleSize
	}
}

func (b *backpressure) updateStall() {
	now, prober := b.hub.now, &b.hub.prober
	isSaturated := prober.lastState == admission.PathSaturated && prober.hasBothSamples && now-prober.verdictAt < verdictTimeout
	isSilent := now-b.answeredAt >= stallTime || now < b.recoveringUntil && now-b.promptAt >= relapseTime
	if b.isStalled = isSaturated && isSilent && now-b.timelyAt < maxStallTime; b.isStalled {
		b.recoveringUntil = now + congestionMemory
	}
}

// postponeOutput reports whether the output of v must wait for its release.
func (b *backpressure) postponeOutput(v *viewer) bool {
	// A newer connection has measured the queue in its handshake.
	if !v.isPostponed && (!b.isStalled || !v.isLoggedIn() || v.connectedAt > b.timelyAt) {
		return false
	}
	if !v.isPostponed {
		v.isPostponed, b.viewers = true, append(b.viewers, v)
	}
	if cap(v.output) == outputBufferSize {
		// A whole audience may wait, so none keeps a pooled buffer.
		output := bytes.Clone(v.output)
		b.hub.outbox.releaseOutput(v)
		v.output = output
	}
	return true
}

// startPeriod is called once in SweepPeriod. It allows a release for that period if the last one had a timely answer.
func (b *backpressure) startPeriod() {
	b.releaseDueOutput()
	b.updateStall()
	now := b.hub.now
	b.releasedUntil, b.releaseEnd, b.releaseInterval = now, now+SweepPeriod, releaseTime/time.Duration(max(b.hub.viewers.countViewers(), 1))
	switch {
	case now-b.timelyAt >= maxStallTime:
	case b.minDelay > lateProbeDelay:
		b.releaseEnd = now
	case b.minDelay > b.usualDelay+maxQueueDelay:
		b.releaseInterval *= queuedReleaseFactor
	}
	b.minDelay = math.MaxInt64
	for range trialReleaseCount {
		if v := b.takeViewer(); v != nil {
			if !v.probed {
				b.hub.prober.sendProbe(v)
			}
			b.hub.outbox.writeOutput(v)
		}
	}
}

// releaseDueOutput spreads the release over its period, since a burst would form a queue.
func (b *backpressure) releaseDueOutput() {
	for ; len(b.viewers) > 0 && b.releasedUntil+b.releaseInterval <= min(b.hub.now, b.releaseEnd); b.releasedUntil += b.releaseInterval {
		if v := b.takeViewer(); v != nil {
			b.hub.outbox.writeOutput(v)
		}
	}
}

// takeViewer returns an open viewer, or nil. The choice is random, so that dead connections do not take all trials.
func (b *backpressure) takeViewer() *viewer {
	for len(b.viewers) > 0 {
		index, lastIndex := rand.N(len(b.viewers)), len(b.viewers)-1
		v := b.viewers[index]
		b.viewers[index], b.viewers[lastIndex] = b.viewers[lastIndex], nil
		if b.viewers, v.isPostponed, v.releasedAt = b.viewers[:lastIndex], false, b.hub.now; !v.closed {
			return v
		}
	}
	return nil
}
