// Package measure collects the raw figures of a load run in a form that merges
// exactly across processes and hosts: sums and histograms, for each second.
package measure

import (
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// maxExampleCount is the limit on Measurements.ViolationExamples.
const maxExampleCount = 20

// Interval holds the figures of a span of time. A counter that is absent was
// not measured.
type Interval struct {
	Counters   map[Counter]int64          `json:"counters,omitempty"`
	Histograms map[Distribution]Histogram `json:"histograms,omitempty"`
}

// AddCount adds amount to counter.
func (i *Interval) AddCount(counter Counter, amount int64) {
	if i.Counters == nil {
		i.Counters = map[Counter]int64{}
	}
	i.Counters[counter] += amount
}

func (i *Interval) setHistogram(distribution Distribution, histogram Histogram) {
	if i.Histograms == nil {
		i.Histograms = map[Distribution]Histogram{}
	}
	i.Histograms[distribution] = histogram
}

// Merge adds the figures of other.
func (i *Interval) Merge(other Interval) {
	for counter, amount := range other.Counters {
		i.AddCount(counter, amount)
	}
	for distribution, histogram := range other.Histograms {
		sum := i.Histograms[distribution]
		sum.Merge(histogram)
		i.setHistogram(distribution, sum)
	}
}

// SumIntervals returns the figures of all intervals together.
func SumIntervals(intervals ...Interval) (sum Interval) {
	for _, interval := range intervals {
		sum.Merge(interval)
	}
	return sum
}

// CheaterResult is what the cheaters of one behavior tried and gained.
type CheaterResult struct {
	Count        int64 `json:"count"`
	AttemptCount int64 `json:"attempts"`
	// Gain is in micro-credits. Chunks that were not paid for count at their price.
	Gain int64 `json:"gain"`
}

// Measurements are the raw figures of one or more processes.
type Measurements struct {
	// SetUp covers the time before second 0, and Drain the time after the last second.
	SetUp   Interval   `json:"set_up"`
	Seconds []Interval `json:"seconds"`
	Drain   Interval   `json:"drain"`

	Cheaters map[workload.Behavior]CheaterResult `json:"cheaters,omitempty"`
	// GatewayConnections sums the samples of each gateway's connections, by its name.
	GatewayConnections map[string]int64 `json:"gateway_connections,omitempty"`
	// UploaderCounts holds the number of uploaders by the number of payments that they accepted.
	UploaderCounts map[int64]int64 `json:"uploader_counts,omitempty"`
	// MaxRingGain and AccountCount merge by their maximum; nil is not measured.
	MaxRingGain       *int64   `json:"max_ring_gain,omitempty"`
	AccountCount      *int64   `json:"account_count,omitempty"`
	ViolationExamples []string `json:"violation_examples,omitempty"`
}

// Merge adds the figures of other, which covers the same seconds.
func (m *Measurements) Merge(other *Measurements) {
	m.SetUp.Merge(other.SetUp)
	m.Drain.Merge(other.Drain)
	for index, second := range other.Seconds {
		if index == len(m.Seconds) {
			m.Seconds = append(m.Seconds, Interval{})
		}
		m.Seconds[index].Merge(second)
	}
	for behavior, result := range other.Cheaters {
		if m.Cheaters == nil {
			m.Cheaters = map[workload.Behavior]CheaterResult{}
		}
		sum := m.Cheaters[behavior]
		m.Cheaters[behavior] = CheaterResult{sum.Count + result.Count, sum.AttemptCount + result.AttemptCount, sum.Gain + result.Gain}
	}
	addSums(&m.GatewayConnections, other.GatewayConnections)
	addSums(&m.UploaderCounts, other.UploaderCounts)
	m.MaxRingGain = findMaximum(m.MaxRingGain, other.MaxRingGain)
	m.AccountCount = findMaximum(m.AccountCount, other.AccountCount)
	m.ViolationExamples = append(m.ViolationExamples, other.ViolationExamples...)
	m.ViolationExamples = m.ViolationExamples[:min(len(m.ViolationExamples), maxExampleCount)]
}

func addSums[Key comparable](sums *map[Key]int64, other map[Key]int64) {
	for key, amount := range other {
		if *sums == nil {
			*sums = map[Key]int64{}
		}
		(*sums)[key] += amount
	}
}

func findMaximum(a, b *int64) *int64 {
	if a == nil || b != nil && *b > *a {
		return b
	}
	return a
}
