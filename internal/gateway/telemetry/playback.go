package telemetry

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/rpc/delivery"
)

func describePlayback(name, help string, labels ...string) *prometheus.Desc {
	labels = append([]string{"group", "platform", "network"}, labels...)
	return prometheus.NewDesc(MetricPrefix+"playback_"+name+"_total", help+" Players report it.", labels, nil)
}

var (
	playSeconds      = describePlayback("seconds", "Watch time.")
	rebufferSeconds  = describePlayback("rebuffer_seconds", "Stall time.")
	startupSeconds   = describePlayback("startup_seconds", "Delay of starts and seeks.")
	startupCount     = describePlayback("startups", "Starts and seeks with a delay.")
	measuredSeconds  = describePlayback("measured_seconds", "Watch time that the played bytes, low buffer and stalls cover.")
	playedBytes      = describePlayback("played_bytes", "Size of the played video.")
	lowBufferSeconds = describePlayback("low_buffer_seconds", "Watch time with less than 6 s buffered.")
	stallCount       = describePlayback("stalls", "Interruptions of playback.")
	receivedBytes    = describePlayback("received_bytes", "Bytes by their route.", "route")
	pairCount        = describePlayback("pairs", "Accepted offers by the result of ICE.", "result")
)

// CollectPlayback exports the counters of each audience.
func CollectPlayback(metrics chan<- prometheus.Metric, totals []delivery.Playback) {
	for _, row := range totals {
		group, platform, network := delivery.FormatLabels(row.Audience)
		export := func(description *prometheus.Desc, value float64, labels ...string) {
			labels = append([]string{group, platform, network}, labels...)
			metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, value, labels...)
		}
		export(playSeconds, float64(row.PlayMillis)/1000)
		export(rebufferSeconds, float64(row.RebufferMillis)/1000)
		export(startupSeconds, float64(row.StartupMillis)/1000)
		export(startupCount, float64(row.StartupCount))
		export(measuredSeconds, float64(row.MeasuredMillis)/1000)
		export(playedBytes, float64(row.PlayedBytes))
		export(lowBufferSeconds, float64(row.LowBufferMillis)/1000)
		export(stallCount, float64(row.StallCount))
		export(receivedBytes, float64(row.OriginBytes), "origin")
		export(receivedBytes, float64(row.LocalBytes), "local")
		export(receivedBytes, float64(row.PeerBytes-row.LocalBytes-row.TURNBytes), "external")
		export(receivedBytes, float64(row.TURNBytes), "turn")
		export(pairCount, float64(row.DirectPairCount), "direct")
		export(pairCount, float64(row.TURNPairCount), "turn")
		export(pairCount, float64(row.FailedPairCount), "failed")
	}
}
