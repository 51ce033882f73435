package health

import (
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// series names a metric and the value of its label, if it has one besides process.
// A histogram has one series for each bucket, whose label is the upper bound.
type series struct{ name, label string }

// processMetrics holds one scrape of one process.
type processMetrics struct {
	time   time.Time
	values map[series]float64
}

// scrape holds the processes that answered, by admin address and process label.
type scrape map[string]processMetrics

func parseScrape(address string, text io.Reader) (scrape, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(text)
	result, now := scrape{}, time.Now()
	for name, family := range families {
		if !strings.HasPrefix(name, "chunkpay_") {
			continue
		}
		for _, metric := range family.GetMetric() {
			process, key := address, series{name: name}
			for _, label := range metric.GetLabel() {
				if label.GetName() == "process" {
					process += "/" + label.GetValue()
				} else {
					key.label += label.GetValue()
				}
			}
			if _, exists := result[process]; !exists {
				result[process] = processMetrics{now, map[series]float64{}}
			}
			for _, bucket := range metric.GetHistogram().GetBucket() {
				result[process].values[series{name, strconv.FormatFloat(bucket.GetUpperBound(), 'g', -1, 64)}] = float64(bucket.GetCumulativeCount())
			}
			if metric.Histogram == nil {
				result[process].values[key] = metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return result, err
}

// sumValues returns the sum of the series called name, and their number.
func (s scrape) sumValues(name string) (sum float64, count int) {
	for _, process := range s {
		for key, value := range process.values {
			if key.name == name {
				sum, count = sum+value, count+1
			}
		}
	}
	return sum, count
}

// findMeanPercent returns the mean of the series called name, and whether that is below 100.
func (s scrape) findMeanPercent(name string) (percent float64, isLimited bool) {
	sum, count := s.sumValues(name)
	return sum / float64(max(count, 1)), sum < 100*float64(count)
}

// rates holds increases a second, summed over processes.
type rates map[series]float64

// computeRates covers the processes that answered both scrapes. A counter that a
// restart has reset adds nothing.
func computeRates(before, after scrape, minInterval time.Duration) rates {
	result := rates{}
	for process, current := range after {
		if previous, exists := before[process]; exists {
			// A process that resumes answers two scrapes at once, while it works through its backlog.
			seconds := max(current.time.Sub(previous.time), minInterval).Seconds()
			for key, value := range current.values {
				result[key] += max(0, value-previous.values[key]) / seconds
			}
		}
	}
	return result
}

func (r rates) sumRates(name string) (sum float64) {
	for key, rate := range r {
		if key.name == name {
			sum += rate
		}
	}
	return sum
}

// findQuantileBound returns the upper bound of the bucket that holds the quantile,
// or nil without observations. Above the last finite bound, it returns that and true.
func (r rates) findQuantileBound(name string, quantile float64) (bound *float64, isAbove bool) {
	counts := map[float64]float64{}
	for key, rate := range r {
		if upperBound, err := strconv.ParseFloat(key.label, 64); key.name == name && err == nil {
			counts[upperBound] = rate
		}
	}
	total := counts[math.Inf(1)]
	if delete(counts, math.Inf(1)); total == 0 {
		return nil, false
	}
	for _, upperBound := range slices.Sorted(maps.Keys(counts)) {
		if bound = &upperBound; counts[upperBound] >= quantile*total {
			return bound, false
		}
	}
	return bound, true
}

func divide(numerator, denominator float64) *float64 {
	if denominator == 0 {
		return nil
	}
	return new(numerator / denominator)
}
