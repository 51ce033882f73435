package measure

import (
	"fmt"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/load/workload"
)

// Recorder files figures under the second of the run in which they occur. It is
// safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	// start is second 0, or the zero time while that is not yet known.
	start        time.Time
	measurements Measurements
}

// NewRecorder returns a Recorder for a run of secondCount seconds.
func NewRecorder(secondCount int) *Recorder {
	return &Recorder{measurements: Measurements{Seconds: make([]Interval, secondCount)}}
}

// SetStart sets the time of second 0. Until then, figures count as set-up.
func (r *Recorder) SetStart(start time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.start = start
}

func (r *Recorder) findIntervalLocked(at time.Time) *Interval {
	if r.start.IsZero() || at.Before(r.start) {
		return &r.measurements.SetUp
	}
	if second := int(at.Sub(r.start) / time.Second); second < len(r.measurements.Seconds) {
		return &r.measurements.Seconds[second]
	}
	return &r.measurements.Drain
}

// AddCount adds amount to counter in the current second. An amount of 0 marks
// the counter as measured.
func (r *Recorder) AddCount(counter Counter, amount int64) { r.AddCountAt(time.Now(), counter, amount) }

// AddCountAt adds amount to counter in the second that contains at.
func (r *Recorder) AddCountAt(at time.Time, counter Counter, amount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.findIntervalLocked(at).AddCount(counter, amount)
}

// AddSample records value in the second that contains at. A latency belongs to
// the second in which its request was due.
func (r *Recorder) AddSample(at time.Time, distribution Distribution, value time.Duration) {
	r.AddSamples(at, distribution, value)
}

// AddSamples is AddSample for each of values.
func (r *Recorder) AddSamples(at time.Time, distribution Distribution, values ...time.Duration) {
	if len(values) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	interval := r.findIntervalLocked(at)
	histogram := interval.Histograms[distribution]
	for _, value := range values {
		histogram.AddSample(value)
	}
	interval.setHistogram(distribution, histogram)
}

// AddViolation counts one violation, and keeps the first descriptions.
func (r *Recorder) AddViolation(violation Counter, format string, arguments ...any) {
	r.AddCount(violation, 1)
	r.Merge(&Measurements{ViolationExamples: []string{string(violation) + ": " + fmt.Sprintf(format, arguments...)}})
}

// AddCheaterResult adds result to the totals of behavior.
func (r *Recorder) AddCheaterResult(behavior workload.Behavior, result CheaterResult) {
	r.Merge(&Measurements{Cheaters: map[workload.Behavior]CheaterResult{behavior: result}})
}

// Merge adds other to the recorded figures.
func (r *Recorder) Merge(other *Measurements) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.measurements.Merge(other)
}

// CopySecond returns a copy of the figures of one second.
func (r *Recorder) CopySecond(second int) Interval {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return SumIntervals(r.measurements.Seconds[second])
}

// CopyMeasurements returns a copy of all figures.
func (r *Recorder) CopyMeasurements() *Measurements {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	copied := new(Measurements)
	copied.Merge(&r.measurements)
	return copied
}
