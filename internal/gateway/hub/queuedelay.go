package hub

import "time"

const (
	// calmSampleCount samples without a surge must precede the first estimate.
	calmSampleCount = 4
	// The baseline is a moving average. A queue may last as long as a surge, so a sample of a
	// surge has a small weight, with which a lasting change still becomes normal.
	calmSampleWeight, surgeSampleWeight = 1.0 / 8, 1.0 / 512
	// maxBaselineStep limits the effect of one slow sample on the baseline.
	maxBaselineStep = 100 * time.Millisecond
)

// queueDelayEstimator measures the queue that all viewers of a host share. Such a queue delays
// even the fastest answer to a sample of probes, which slow or distant viewers cannot do.
type queueDelayEstimator struct {
	// probeCount is the size of the sample so far. minDelay is its fastest answer, or 0.
	probeCount int
	minDelay   time.Duration
	// baseline is the usual minDelay, and calmCount the number of its samples without a surge.
	baseline  time.Duration
	calmCount int
	// delay is the result of the last sample that had an answer.
	delay time.Duration
}

func (e *queueDelayEstimator) recordAnswer(delay time.Duration) {
	if delay = max(delay, 1); e.minDelay == 0 || delay < e.minDelay {
		e.minDelay = delay
	}
}

// discardSample also forgets the last result.
func (e *queueDelayEstimator) discardSample() { e.probeCount, e.minDelay, e.delay = 0, 0, 0 }

// endSample updates delay if the sample is complete.
func (e *queueDelayEstimator) endSample(isSurging bool) {
	if e.probeCount < minProbeCount {
		return
	}
	minDelay := e.minDelay
	if e.probeCount, e.minDelay = 0, 0; minDelay == 0 {
		return
	}
	excess := minDelay - e.baseline
	if e.calmCount < calmSampleCount {
		if !isSurging {
			e.calmCount++
			e.baseline += excess / time.Duration(e.calmCount)
		}
		return
	}
	weight := calmSampleWeight
	if isSurging {
		weight = surgeSampleWeight
	}
	e.baseline += time.Duration(weight * float64(min(excess, maxBaselineStep)))
	e.delay = max(excess, 0)
}
