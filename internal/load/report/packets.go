package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

const (
	// peakSecondCount is the length of the span in which the peak of the packets is measured.
	peakSecondCount = 3
	// baselineSecondCount is one period of the viewers' frames. A longer baseline would add only the start of the run.
	baselineSecondCount = int(client.ExchangeInterval / time.Second)
)

// findBaseline returns the whole seconds just before the first event. The range is empty without an event.
func findBaseline(events []workload.Event) (start, end int) {
	if len(events) == 0 {
		return 0, 0
	}
	end = int(slices.MinFunc(events, func(a, b workload.Event) int { return cmp.Compare(a.At, b.At) }).At)
	return max(end-baselineSecondCount, 0), end
}

// computePeakPacketsRatio returns the rate of packets in the busiest peakSecondCount seconds from the first event on,
// over their rate in the baseline. It returns nil if the baseline has no packets, or too few seconds follow it.
func computePeakPacketsRatio(seconds []measure.Interval, events []workload.Event) *float64 {
	start, end := findBaseline(events)
	if end+peakSecondCount > len(seconds) {
		return nil
	}
	countPackets := func(span []measure.Interval) (count int64) {
		for _, second := range span {
			count += second.Counters[measure.TotalPackets]
		}
		return count
	}
	baselineCount := countPackets(seconds[start:end])
	if baselineCount == 0 {
		return nil
	}
	var peakCount int64
	for first := end; first+peakSecondCount <= len(seconds); first++ {
		peakCount = max(peakCount, countPackets(seconds[first:first+peakSecondCount]))
	}
	return new(float64(peakCount*int64(end-start)) / float64(baselineCount*peakSecondCount))
}

// hasUnsteadyBaseline reports whether the peak ratio is too low because its baseline includes the start of a
// run of sim. There all viewers extend their read-ahead at second 0, and so search for more uploaders at once.
func (r *Report) hasUnsteadyBaseline() bool {
	start, _ := findBaseline(r.Run.Workload.Events)
	return r.Run.Driver == "sim" && r.Service.PeakPacketsRatio != nil && start < steadyStartSecond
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
