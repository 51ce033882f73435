package archive

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
)

// maxReadyLag is the lag beyond which /readyz fails.
const maxReadyLag = 5 * time.Second

// measureLag returns an upper bound on the age of the oldest committed entry that
// is not archived. It is meaningful once [Writer.Fetch] has succeeded.
func (w *Writer) measureLag() (lag time.Duration) {
	for _, shard := range w.shards {
		lag = max(lag, time.Since(time.Unix(0, shard.fetcher.currentAsOf.Load())))
	}
	return lag
}

// Monitored is a part of the backup, such as a mirror, that has its own metrics and readiness.
type Monitored interface {
	ListCollectors() []prometheus.Collector
	CheckReadiness() error
}

// NewMonitoringHandler returns the handler of /metrics, /healthz and /readyz, which also covers parts.
func (w *Writer) NewMonitoringHandler(parts ...Monitored) http.Handler {
	registry := prometheus.NewRegistry()
	for _, part := range parts {
		registry.MustRegister(part.ListCollectors()...)
	}
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "chunkpay_archive_lag_seconds", Help: "Every entry that was committed this long ago is archived."},
		func() float64 { return w.measureLag().Seconds() }))
	addCount := func(name, help string, labels prometheus.Labels, count func(*ShardReport) int) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() (sum float64) {
			for _, report := range w.ListReports() {
				sum += float64(count(&report))
			}
			return sum
		}))
	}
	const gapsName, gapsHelp = "chunkpay_archive_gaps", "Spans that the archive lacks, of entries or of the history that statements need."
	addCount(gapsName, gapsHelp, prometheus.Labels{"kind": "entries"}, func(report *ShardReport) int { return report.EntryGapCount })
	addCount(gapsName, gapsHelp, prometheus.Labels{"kind": "history"}, func(report *ShardReport) int { return len(report.HistoryGaps) })
	addCount("chunkpay_archive_damaged_files", "Files that this backup has found damaged or missing, and has not replaced.", nil,
		func(report *ShardReport) int { return len(report.Damage) })
	mux := http.NewServeMux()
	httpserver.AddMonitoringRoutes(mux, registry, func() (string, error) {
		for _, shard := range w.shards {
			if refusal := shard.fetcher.refusal.Load(); refusal != nil {
				return "", fmt.Errorf("shard %d: %w", shard.id, refusal.err)
			}
		}
		if slices.ContainsFunc(w.shards, func(shard *shardArchive) bool { return shard.fetcher.currentAsOf.Load() == 0 }) {
			return "", errors.New("a shard has not been fetched since the backup started")
		}
		if lag := w.measureLag(); lag > maxReadyLag {
			return "", fmt.Errorf("the archive is %v behind, expected at most %v", lag.Round(time.Second), maxReadyLag)
		}
		for _, shard := range w.shards {
			if end, _ := shard.entries.findEnd(); shard.fetcher.historyTimeline.Load() < end.Timeline {
				return "", fmt.Errorf("the history of the last gap of shard %d has not been fetched yet", shard.id)
			}
		}
		for _, part := range parts {
			if err := part.CheckReadiness(); err != nil {
				return "", err
			}
		}
		return "ok", nil
	})
	return mux
}
