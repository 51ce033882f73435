package measure

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// precisionBits gives each power of two 64 buckets, so a quantile is at most
// 1.6% above the exact value.
const precisionBits = 6

// Histogram is a sparse log-linear histogram of durations, in microseconds.
// The zero value is empty.
type Histogram struct {
	// Buckets maps a bucket index to its sample count.
	Buckets map[uint16]int64 `json:"buckets"`
	Max     time.Duration    `json:"max_ns"`
}

func findBucket(value time.Duration) uint16 {
	microseconds := uint64(max(value.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-precisionBits-1, 0)
	return uint16(shift<<precisionBits) + uint16(microseconds>>shift)
}

// findBucketEnd returns the lowest duration above bucket.
func findBucketEnd(bucket uint16) time.Duration {
	shift := max(int(bucket>>precisionBits)-1, 0)
	return time.Duration(int(bucket)-shift<<precisionBits+1) << shift * time.Microsecond
}

// AddSample records value.
func (h *Histogram) AddSample(value time.Duration) {
	if h.Buckets == nil {
		h.Buckets = map[uint16]int64{}
	}
	h.Buckets[findBucket(value)]++
	h.Max = max(h.Max, value)
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) {
	if h.Buckets == nil {
		h.Buckets = make(map[uint16]int64, len(other.Buckets))
	}
	for bucket, count := range other.Buckets {
		h.Buckets[bucket] += count
	}
	h.Max = max(h.Max, other.Max)
}

// CountSamples returns the number of samples.
func (h Histogram) CountSamples() (total int64) {
	for _, count := range h.Buckets {
		total += count
	}
	return total
}

// FindQuantile returns an upper bound on the given quantile, or 0 without samples.
func (h Histogram) FindQuantile(quantile float64) time.Duration {
	remaining := int64(math.Ceil(quantile * float64(h.CountSamples())))
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if remaining -= h.Buckets[bucket]; remaining <= 0 {
			return min(findBucketEnd(bucket), h.Max)
		}
	}
	return h.Max
}
