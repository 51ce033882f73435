package report

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// buildPacketReport returns the report of one of two workers, with 10 viewers and packetCounts in its seconds.
func buildPacketReport(workerIndex int, events []workload.Event, packetCounts ...int64) *Report {
	measurements := &measure.Measurements{Seconds: make([]measure.Interval, len(packetCounts))}
	for index, count := range packetCounts {
		second := &measurements.Seconds[index]
		second.AddCount(measure.ConnectedViewers, 10)
		second.AddCount(measure.TotalPackets, count)
		second.AddCount(measure.FormatFrameCounter("periodic"), 1)
		second.AddCount(measure.FormatFrameCounter("exit"), count/10)
	}
	run := Run{Workload: &workload.Workload{Events: events}, WorkerCount: 2, WorkerIndexes: []int{workerIndex}}
	return Build(run, measurements)
}

func TestPacketsMergeBeforeThePeakIsFound(t *testing.T) {
	events := []workload.Event{{At: 5, Type: workload.Leave}, {At: 2.5, Type: workload.Switch}}
	// The workers' own ratios are 5 and 2.67, and their peaks are in different seconds.
	merged := testutil.Must(Merge([]*Report{
		buildPacketReport(0, events, 5, 15, 50, 50, 50, 10, 10, 10),
		buildPacketReport(1, events, 30, 30, 30, 30, 30, 80, 80, 80),
	}))
	testutil.RequireEqual(t, "peak_packets_ratio", *merged.Service.PeakPacketsRatio, 90.0/40)
	testutil.RequireEqual(t, "total_packets_per_viewer_s", *merged.Service.TotalPacketsPerViewerSecond, 590.0/160)
	testutil.RequireEqual(t, "timeline[2].total_packets", *merged.Timeline[2].TotalPackets, 80)
	testutil.RequireEqual(t, "timeline[2].frames_by_cause", formatFrameCauses(merged.Timeline[2].FramesByCause), "exit 8, periodic 2")
	var summary strings.Builder
	merged.WriteSummary(&summary)
	summary.WriteString(merged.Timeline[2].String())
	for _, expected := range []string{"3.688 packets", "2.25 times", "exit 58, periodic 16", " 80 packets"} {
		if !strings.Contains(summary.String(), expected) {
			t.Errorf("the summary and the progress line lack %q:\n%s", expected, &summary)
		}
	}
}

func TestPeakRatioNeedsASteadyRateBeforeAnEvent(t *testing.T) {
	for name, r := range map[string]*Report{
		"no event":                  buildPacketReport(0, nil, 1, 1, 9, 9),
		"event in the first second": buildPacketReport(0, []workload.Event{{At: 0.5}}, 1, 1, 9, 9),
		"no packet before it":       buildPacketReport(0, []workload.Event{{At: 2}}, 0, 0, 9, 9),
		"two seconds after it":      buildPacketReport(0, []workload.Event{{At: 1}}, 1, 9, 9),
	} {
		if ratio := r.Service.PeakPacketsRatio; ratio != nil {
			t.Errorf("%s: peak_packets_ratio is %v, expected null", name, *ratio)
		}
	}
}

func TestPeakRatioLeavesOutTheStartOfALongRun(t *testing.T) {
	for _, testCase := range []struct {
		driver        string
		eventSecond   int
		expectedRatio float64
		expectsNote   bool
	}{
		{"sim", 85, 4, false},
		{"sim", 30, 2, true},
		{"bench", 30, 2, false},
	} {
		packetCounts := append(slices.Repeat([]int64{10}, testCase.eventSecond), 40, 40, 40)
		packetCounts[0] = 310
		r := buildPacketReport(0, []workload.Event{{At: workload.Seconds(testCase.eventSecond)}}, packetCounts...)
		r.Run.Driver = testCase.driver
		var summary strings.Builder
		r.WriteSummary(&summary)
		testutil.RequireEqual(t, "peak_packets_ratio", *r.Service.PeakPacketsRatio, testCase.expectedRatio)
		testutil.RequireEqual(t, "note on the baseline", strings.Contains(summary.String(), "too low"), testCase.expectsNote)
	}
}

func TestUncountedPacketsAndFramesAreNull(t *testing.T) {
	encoded := string(testutil.Must(json.Marshal(buildWorkerReport(t, 0))))
	for field, expectedCount := range map[string]int{
		"total_packets_per_viewer_s": 1, "peak_packets_ratio": 1, "total_packets": 2, "frames_by_cause": 3,
	} {
		testutil.RequireEqual(t, "null values of "+field, strings.Count(encoded, `"`+field+`":null`), expectedCount)
	}
}
