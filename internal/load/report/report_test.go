package report

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

var start = time.Unix(1_800_000_000, 0)

// buildReport returns the report of a two-second run, after a pass through a file.
func buildReport(t *testing.T, run Run, record func(recorder *measure.Recorder, at time.Time)) *Report {
	t.Helper()
	recorder := measure.NewRecorder(2)
	recorder.SetStart(start)
	record(recorder, start)
	record(recorder, start.Add(time.Second))
	run.StartedAt = start
	path := filepath.Join(t.TempDir(), "report.json")
	if err := Build(run, recorder.CopyMeasurements()).WriteFile(path); err != nil {
		t.Fatal(err)
	}
	read, err := ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return read
}

func buildWorkerReport(t *testing.T, index int) *Report {
	source := &workload.Workload{Events: []workload.Event{{At: 1, Type: workload.Fault, Action: workload.Kill}}}
	return buildReport(t, Run{Driver: "bench", Workload: source, WorkerCount: 2, WorkerIndexes: []int{index}}, func(recorder *measure.Recorder, at time.Time) {
		recorder.AddCountAt(at, measure.ConnectedViewers, 50_000)
		recorder.AddCountAt(at, measure.PairsDue, 10)
		recorder.AddCountAt(at, measure.PairsFormed, int64(10-index*2))
		recorder.AddCountAt(at, measure.Lost, int64(index))
		recorder.AddSample(at, measure.OpenLatency, time.Duration(1+index*99)*time.Millisecond)
	})
}

func TestMergeComputesFiguresOverAllHosts(t *testing.T) {
	service := buildReport(t, Run{ServiceNodes: []string{"broker-1"}}, func(recorder *measure.Recorder, at time.Time) {
		recorder.AddCountAt(at, measure.ServiceCPU, 600_000)
	})
	merged, err := Merge([]*Report{service, buildWorkerReport(t, 1), buildWorkerReport(t, 0)})
	if err != nil {
		t.Fatal(err)
	}
	for _, figure := range []struct {
		name     string
		actual   *float64
		expected float64
	}{
		{"viewers.mean", merged.Viewers.Mean, 100_000},
		{"service.cpu_s", merged.Service.CPUSeconds, 1.2},
		{"service.cores_per_million_viewers", merged.Service.CoresPerMillionViewers, 6},
		{"load.pair_fraction", merged.Load.PairFraction, 0.9},
		{"latency_ms.open.p99", merged.LatencyMillis[measure.OpenLatency].P99, 100},
		{"faults[0].stall_ms", merged.Faults[0].StallMillis, 100},
		{"timeline[1].service_cores", merged.Timeline[1].ServiceCores, 0.6},
	} {
		if figure.actual == nil || *figure.actual != figure.expected {
			t.Errorf("%s is %s, expected %v", figure.name, formatValue("%v", figure.actual, 1), figure.expected)
		}
	}
	var summary strings.Builder
	merged.WriteSummary(&summary)
	if merged.CountViolations() != 2 || !strings.Contains(summary.String(), "lost 2") {
		t.Errorf("%d violations, expected 2, in summary:\n%s", merged.CountViolations(), &summary)
	}
}

func TestUnmeasuredValuesAreNull(t *testing.T) {
	r := buildWorkerReport(t, 0)
	for name, value := range map[string]*float64{
		"service.cores_per_million_viewers": r.Service.CoresPerMillionViewers,
		"load.payment_fraction":             r.Load.PaymentFraction,
		"latency_ms.redeem.p99":             r.LatencyMillis[measure.RedeemLatency].P99,
		"playback.peer_share_bound":         r.Playback.PeerShareBound,
	} {
		if value != nil {
			t.Errorf("%s is %v, expected null", name, *value)
		}
	}
	if r.Violations[measure.BadChunksPlayed] != nil || r.Violations[measure.Lost] == nil {
		t.Errorf("violations are %v, expected bad_chunks_played to be null and lost to be 0", r.Violations)
	}
}

func TestMergeRefusesMismatchedReports(t *testing.T) {
	for expectedText, change := range map[string]func(*Report){
		"worker 0 is covered twice": func(r *Report) { r.Run.WorkerIndexes = []int{0} },
		"started_at":                func(r *Report) { r.Run.StartedAt = start.Add(time.Second) },
		"seed":                      func(r *Report) { r.Run.Workload.Seed++ },
		"covers 1 seconds":          func(r *Report) { r.Measurements.Seconds = r.Measurements.Seconds[:1] },
	} {
		second := buildWorkerReport(t, 1)
		change(second)
		if _, err := Merge([]*Report{buildWorkerReport(t, 0), second}); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("Merge returned %v, expected an error with %q", err, expectedText)
		}
	}
}

func TestOffloadCountsSeedingAtAnyTime(t *testing.T) {
	recorder := measure.NewRecorder(offloadStartSecond + 1)
	recorder.AddCount(measure.SeedBytes, 10) // During set-up.
	recorder.SetStart(start)
	for _, at := range []time.Time{start, start.Add(offloadStartSecond * time.Second)} {
		recorder.AddCountAt(at, measure.PlayedBytes, 100)
		recorder.AddCountAt(at, measure.OriginBytes, 30)
		recorder.AddCountAt(at, measure.SeedBytes, 5)
	}
	if offload := Build(Run{}, recorder.CopyMeasurements()).Playback.Offload; *offload != 0.5 {
		t.Errorf("offload is %v, expected 1 - (30 + 20) / 100", *offload)
	}
}
