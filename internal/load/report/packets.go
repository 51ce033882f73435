package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// peakSecondCount is the length of the span in which the peak of the packets is measured.
const peakSecondCount = 3

// computePeakPacketsRatio returns the rate of packets in the busiest peakSecondCount seconds, over their rate in the
// whole seconds before the first event. It returns nil without an event, or without packets before it.
func computePeakPacketsRatio(seconds []measure.Interval, events []workload.Event) *float64 {
	if len(events) == 0 || len(seconds) < peakSecondCount {
		return nil
	}
	countPackets := func(span []measure.Interval) (count int64) {
		for _, second := range span {
			count += second.Counters[measure.TotalPackets]
		}
		return count
	}
	firstEvent := slices.MinFunc(events, func(a, b workload.Event) int { return cmp.Compare(a.At, b.At) })
	steady := seconds[:min(int(firstEvent.At), len(seconds))]
	steadyCount := countPackets(steady)
	if steadyCount == 0 {
		return nil
	}
	var peakCount int64
	for end := peakSecondCount; end <= len(seconds); end++ {
		peakCount = max(peakCount, countPackets(seconds[end-peakSecondCount:end]))
	}
	return new(float64(peakCount*int64(len(steady))) / float64(steadyCount*peakSecondCount))
}

// formatFrameCauses lists the causes with their frames, the most frequent first.
func formatFrameCauses(counts map[string]int64) string {
	causes := slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	})
	var parts []string
	for _, cause := range causes {
		parts = append(parts, fmt.Sprintf("%s %d", cause, counts[cause]))
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}
