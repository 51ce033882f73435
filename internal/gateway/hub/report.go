package hub

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/gateway/locality"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/rpc/delivery"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// reportCollector sums what viewers report, by title and by audience.
type reportCollector struct {
	hub        *Hub
	deliveries delivery.Collector
	playback   delivery.PlaybackCollector
	// networkNames has the name of each of gateway.reported_networks, by its label.
	networkNames map[uint32]string
}

func newReportCollector(h *Hub) *reportCollector {
	return &reportCollector{hub: h, networkNames: locality.IndexNetworks(h.Settings.ReportedNetworks)}
}

func (r *reportCollector) handleReport(v *viewer, message protocol.RawMessage) *protocol.Error {
	var report protocol.Report
	decoder := codec.NewDecoder(message.Body())
	if message.Type() == protocol.TypePackedReport {
		(*protocol.PackedReport)(&report).Transcode(&decoder)
	} else {
		report.Transcode(&decoder)
	}
	if refusal := protocol.ClassifyDecodeError(message.Type(), decoder.Finish()); refusal != nil {
		return refusal
	}
	r.hub.Accounts.ChargeReport(v.account, &report)
	r.hub.Metrics.RecordReport(&report)
	r.deliveries.Add(v.account.ID, v.membership.Announce.Title, &report, r.hub.wallTime)
	r.playback.Add(delivery.Audience{
		// Only the rollout is random. Freezes and the policies of networks affect both groups alike.
		IsControl: !wire.IsInRollout(v.account.ID, r.hub.access.rolloutPercent),
		Platform:  report.Platform, Network: r.networkNames[v.locality.Labels.Network],
	}, &report)
	if m := &v.membership; report.OriginKiB > 0 && m.Tracker != nil {
		m.OriginKiB, m.Changed = m.OriginKiB+report.OriginKiB, true
	}
	return nil
}

func (r *reportCollector) collectMetrics(metrics chan<- prometheus.Metric) {
	telemetry.CollectPlayback(metrics, r.playback.ListTotals())
}

// GetDeliveries returns the sums of the viewers' reports by title. It needs no mutex.
func (h *Hub) GetDeliveries() *delivery.Collector { return &h.reports.deliveries }

// GetPlayback returns the sums of the viewers' reports by audience. It needs no mutex.
func (h *Hub) GetPlayback() *delivery.PlaybackCollector { return &h.reports.playback }
