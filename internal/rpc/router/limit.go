package router

import (
	"math"
	"time"
)

const (
	// minLimitBytes holds about one request that redeems a dozen chains.
	minLimitBytes = 1 << 10
	// A limit starts at idleLimitBytes, and returns there with idleHalfLife while it is unused.
	idleLimitBytes = 8 << 10
	idleHalfLife   = 4 * time.Second
	// maxLimitFactor is the most by which one round trip raises or lowers a limit.
	maxLimitFactor = 2.0
	// For recoveryTime after saturation, a limit rises by at most recoveryFactor. The limit keeps
	// the queues short, so a few prompt pings do not show that the overload has ended.
	recoveryTime, recoveryFactor = time.Second, 1.25
	// fairnessBytes is an additive increase, which makes the limits of all routers converge.
	fairnessBytes = 256
	// activeTime is how long after it was last reached a limit is still lowered by late replies.
	activeTime = 2 * time.Second
	// A reply after overdueReplyTime, or a timeout, also undoes the last increase of a limit that has not been reached, down to idleLimitBytes.
	overdueReplyTime = time.Second

	// The target of saturated brokers is one and a half times the unloaded reply time, and queueAllowance.
	queueAllowance = 30 * time.Millisecond
	// maxTargetReplyTime is several batch windows, and well below the timeout.
	maxTargetReplyTime = 400 * time.Millisecond
	// averagingTime is the time constant of the means of inFlightLimit.
	averagingTime = 16 * time.Second
	// maxSampleInterval limits the weight of one reply after a silence.
	maxSampleInterval = 200 * time.Millisecond
)

// inFlightLimit bounds the unanswered bytes of one link by what the broker answers within a
// target time. Whether it is short of CPU or of bandwidth, its queues then stay short but not empty.
type inFlightLimit struct {
	maxBytes, meanMaxBytes float64
	// isReached is true while batches wait for the limit, as they last did at reachedAt.
	isReached            bool
	reachedAt, updatedAt time.Time
	// unloadedReplyTime is the mean reply time that a lower limit would not shorten.
	unloadedReplyTime time.Duration
}

// flightState describes a link just after it has sent a batch.
type flightState struct{ inFlightBytes, maxBytes float64 }

// replySample describes a batch that was answered or has timed out.
type replySample struct {
	flightState
	// pollDelay is the part of replyTime that may have passed in this process.
	replyTime, pollDelay time.Duration
	// mayBeSaturated is false if the brokers are known to have CPU and bandwidth to spare.
	mayBeSaturated bool
	// saturatedAt is when the pings of the link last showed saturation.
	saturatedAt time.Time
}

// recordReply scales the state in which the batch was sent, so the replies of one round trip do not compound.
func (l *inFlightLimit) recordReply(sample replySample, now time.Time) {
	if l.updatedAt.IsZero() {
		l.unloadedReplyTime = sample.replyTime
	}
	elapsed, isActive := now.Sub(l.updatedAt), now.Sub(l.reachedAt) < activeTime
	weight := min(elapsed, maxSampleInterval).Seconds() / averagingTime.Seconds()
	l.meanMaxBytes += weight * (l.maxBytes - l.meanMaxBytes)
	// Any other reply time is kept at the target by the limit itself.
	if !isActive || sample.maxBytes == minLimitBytes || sample.replyTime < l.unloadedReplyTime {
		l.unloadedReplyTime += time.Duration(weight * float64(sample.replyTime-l.unloadedReplyTime))
	}
	if l.updatedAt = now; l.maxBytes > idleLimitBytes {
		l.maxBytes = max(l.maxBytes*math.Exp2(-elapsed.Seconds()/idleHalfLife.Seconds()), idleLimitBytes)
	}
	maxFactor := maxLimitFactor
	if !sample.mayBeSaturated && now.Sub(sample.saturatedAt) < recoveryTime {
		maxFactor = recoveryFactor
	}
	if factor := float64(l.findTargetReplyTime(sample)) / float64(max(sample.replyTime-sample.pollDelay, 1)); factor >= 1 {
		l.maxBytes = max(l.maxBytes, sample.inFlightBytes*min(factor, maxFactor)+fairnessBytes)
	} else if isActive {
		l.maxBytes = max(min(l.maxBytes, sample.maxBytes*max(factor, 1/maxLimitFactor)), minLimitBytes)
	} else if sample.replyTime >= overdueReplyTime {
		l.maxBytes = min(l.maxBytes, max((sample.maxBytes-fairnessBytes)/maxLimitFactor, idleLimitBytes))
	}
}

func (l *inFlightLimit) findTargetReplyTime(sample replySample) time.Duration {
	if !sample.mayBeSaturated {
		return maxTargetReplyTime
	}
	// Below the usual load, the target rises as the limit falls. Brokers whose
	// empty round takes longer than the target would otherwise receive no work.
	scale := max(l.meanMaxBytes/maxLimitFactor/sample.maxBytes, 1)
	return min(time.Duration(scale*float64(l.unloadedReplyTime*3/2+queueAllowance)), maxTargetReplyTime)
}
