package router

import (
	"math"
	"time"
)

const (
	// minLimitBytes holds about one request that redeems a dozen chains.
	minLimitBytes = 1 << 10
	// A limit starts at idleLimitBytes, and returns there with limitHalfLife while it is unused.
	// A burst thus starts with twice what the broker has recently answered in time.
	idleLimitBytes = 8 << 10
	limitHalfLife  = 4 * time.Second
	// maxLimitFactor is the most by which one round trip raises or lowers a limit.
	maxLimitFactor = 2
	// fairnessBytes is an additive increase, which makes the limits of all routers converge.
	fairnessBytes = 256

	// The target is one and a half times the unloaded reply time, and queueAllowance.
	queueAllowance           = 50 * time.Millisecond
	maxTargetReplyTime       = 400 * time.Millisecond
	initialUnloadedReplyTime = 25 * time.Millisecond
	// These are the time constants of the unloaded reply time. The slow one keeps a growing queue out of it.
	fastAveragingTime, slowAveragingTime = 4 * time.Second, 32 * time.Second
	// maxSampleInterval limits the weight of one reply after a silence.
	maxSampleInterval = 500 * time.Millisecond
)

// inFlightLimit bounds the unanswered bytes of one link by what the broker answers within a
// target time. Whatever the broker is short of, its queues then stay short but never empty.
type inFlightLimit struct {
	maxBytes float64
	// unloadedReplyTime is the mean reply time that a lower limit would not shorten, as that of a slow disk.
	unloadedReplyTime time.Duration
	updatedAt         time.Time
}

// flightState describes a lane of a link just after a batch has been sent on it.
type flightState struct{ inFlightBytes, maxBytes float64 }

func newInFlightLimit() inFlightLimit {
	return inFlightLimit{maxBytes: idleLimitBytes, unloadedReplyTime: initialUnloadedReplyTime, updatedAt: time.Now()}
}

// recordReply adjusts the limit for a batch that was answered, or timed out, after replyTime. It
// scales the state in which the batch was sent, so the replies of one round trip do not compound.
func (l *inFlightLimit) recordReply(sent flightState, replyTime time.Duration, now time.Time) {
	elapsed := now.Sub(l.updatedAt)
	if l.updatedAt = now; l.maxBytes > idleLimitBytes {
		l.maxBytes = max(l.maxBytes*math.Exp2(-elapsed.Seconds()/limitHalfLife.Seconds()), idleLimitBytes)
	}
	l.updateUnloadedReplyTime(sent, replyTime, min(elapsed, maxSampleInterval))
	target := min(l.unloadedReplyTime*3/2+queueAllowance, maxTargetReplyTime)
	if factor := float64(target) / float64(max(replyTime, 1)); factor < 1 {
		l.maxBytes = max(min(l.maxBytes, sent.maxBytes*max(factor, 1.0/maxLimitFactor)), minLimitBytes)
	} else {
		l.maxBytes = max(l.maxBytes, min(sent.inFlightBytes, sent.maxBytes)*min(factor, maxLimitFactor)+fairnessBytes)
	}
}

func (l *inFlightLimit) updateUnloadedReplyTime(sent flightState, replyTime, elapsed time.Duration) {
	averagingTime := slowAveragingTime
	if replyTime < l.unloadedReplyTime || sent.maxBytes == minLimitBytes {
		averagingTime = fastAveragingTime
	} else if sent.inFlightBytes > sent.maxBytes*3/4 {
		return // The limit itself keeps this reply time at the target.
	}
	l.unloadedReplyTime += time.Duration(float64(replyTime-l.unloadedReplyTime) * elapsed.Seconds() / averagingTime.Seconds())
}
