package hub

import "github.com/prometheus/client_golang/prometheus"

// RegisterGauges exports the state of h. It needs no mutex.
func (h *Hub) RegisterGauges(registerer prometheus.Registerer) {
	addGauge := func(name, help string, read func() int) {
		h.Metrics.AddGauge(name, help, func() int {
			h.Lock()
			defer h.Unlock()
			return read()
		})
	}
	addGauge("viewers", "Open WebSockets.", h.viewers.countViewers)
	addGauge("uploaders", "Viewers that a tracker can introduce.", h.viewers.countUploaders)
	addGauge("rollout_percent", "Share of accounts that may use peers, under the settings and any signed order.", func() int { return int(h.access.rolloutPercent) })
	registerer.MustRegister(prometheus.CollectorFunc(h.collectRequestLatency))
	registerer.MustRegister(prometheus.CollectorFunc(h.reports.collectMetrics))
	addGauge("trackers", "Brokers whose tracker the gateway reaches.", h.CountTrackers)
}
