//go:build linux

package monitoring_test

import (
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/health"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/report"
)

// writeWorkload returns the path of a short, steady part of the finale.
func writeWorkload(t *testing.T, viewerCount int) string {
	var workload map[string]any
	testutil.RequireNoError(t, json.Unmarshal([]byte(readFile("workloads/finale.json")), &workload))
	delete(workload, "events")
	delete(workload, "cheaters")
	workload["duration_s"] = 24
	workload["viewers"].(map[string]any)["initial_count"] = viewerCount
	workload["catalog"].(map[string]any)["title_count"] = 1
	workload["peering"].(map[string]any)["mean_pair_lifetime_s"] = 15
	path := filepath.Join(t.TempDir(), "workload.json")
	testutil.RequireNoError(t, os.WriteFile(path, testutil.Must(json.Marshal(workload)), 0o600))
	return path
}

// The gateway is paused once, which delays viewers and no broker.
func TestFiguresAgreeWithABenchReport(t *testing.T) {
	t.Parallel()
	const viewerCount, pause = 400, 1200 * time.Millisecond
	running := clustertest.Start(t, cluster.Options{GatewayCount: 1, Configure: func(settings *config.Cluster) { settings.ShardCount = 4 }})
	monitor := &health.Monitor{Directory: running.Config.Directory}
	reports := []*health.Report{testutil.Must(monitor.Observe(t.Context()))}
	reportPath, progressPath := filepath.Join(t.TempDir(), "report.json"), filepath.Join(t.TempDir(), "progress.log")
	progress := testutil.Must(os.Create(progressPath))
	defer progress.Close()
	readProgress := func() string { return string(testutil.Must(os.ReadFile(progressPath))) }
	defer func() { t.Log(readProgress()) }()
	bench := exec.CommandContext(t.Context(), clustertest.BuildExecutable(t), "bench", writeWorkload(t, viewerCount),
		"--dir", running.Config.Directory, "--report", reportPath)
	bench.Stderr = progress
	ended := make(chan error, 1)
	go func() { ended <- bench.Run() }()
	hasPaused := false
	for ; len(ended) == 0; reports = append(reports, testutil.Must(monitor.Observe(t.Context()))) {
		if !hasPaused && strings.Contains(readProgress(), " 10 s  ") {
			hasPaused = true
			testutil.RequireNoError(t, running.Pause(cluster.Gateway(1)))
			time.Sleep(pause)
			testutil.RequireNoError(t, running.Resume(cluster.Gateway(1)))
		}
		time.Sleep(250 * time.Millisecond)
	}
	testutil.RequireNoError(t, <-ended)
	testutil.RequireEqual(t, "the gateway was paused at second 10 of the progress log", hasPaused, true)
	var measured report.Report
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile(reportPath)), &measured))

	var requestCount, peakViewerCount, worstLatencyMillis float64
	for index, current := range reports[1:] {
		if second := current.Time.Sub(measured.Run.StartedAt).Seconds(); second > 0 && second < 24 && current.Rates.RequestsPerSecond != nil && current.Rates.ViewerCount != nil {
			requestCount += *current.Rates.RequestsPerSecond * current.Time.Sub(reports[index].Time).Seconds()
			peakViewerCount = max(peakViewerCount, *current.Rates.ViewerCount)
			if latency := current.Rates.LatencyP99Seconds; latency != nil {
				worstLatencyMillis = max(worstLatencyMillis, 1000**latency)
			}
		}
	}
	opens, redemptions := measured.LatencyMillis[measure.OpenLatency], measured.LatencyMillis[measure.RedeemLatency]
	requireAgreement := func(name string, shown, reported, maxRatio float64) {
		t.Logf("%s: status has %.0f, and bench %.0f", name, shown, reported)
		if ratio := math.Max(shown/reported, reported/shown); !(ratio <= maxRatio) {
			t.Errorf("%s differ by a factor of %.2f, expected at most %.2f", name, ratio, maxRatio)
		}
	}
	requireAgreement("viewers", peakViewerCount, float64(*measured.Viewers.Peak), 1.1)
	requireAgreement("opens and redemptions", requestCount, float64(opens.Count+redemptions.Count), 1.15)
	// The page shows the bound of a bucket, which is up to twice the value.
	requireAgreement("worst latencies in milliseconds", worstLatencyMillis, max(*opens.Max, *redemptions.Max), 2)
}
