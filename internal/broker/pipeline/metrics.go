package pipeline

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/protocol"
)

type metrics struct {
	acknowledgedRequests, failedRequests *prometheus.CounterVec
	chains, redemptions                  *prometheus.CounterVec
	tokens, entries                      prometheus.Counter
	latency                              prometheus.Histogram
}

// requestCounts accumulates the counters of one reply round, so that a request
// costs no atomic operation. The arrays are indexed by protocol.Type or protocol.Code.
type requestCounts struct {
	acknowledged, failures, chains, redemptions [256]int32
	tokens                                      int
}

func newMetrics() *metrics {
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: name, Help: help}
	}
	byCode := []string{"code"}
	return &metrics{
		acknowledgedRequests: prometheus.NewCounterVec(describe("requests_total", "Requests that were answered with a result."), []string{"type"}),
		failedRequests:       prometheus.NewCounterVec(describe("failed_requests_total", "Requests that were refused or ended as unknown."), byCode),
		chains:               prometheus.NewCounterVec(describe("chains_total", "Chains requested in opens, by outcome."), byCode),
		redemptions:          prometheus.NewCounterVec(describe("redemptions_total", "Redemptions, by outcome."), byCode),
		tokens:               prometheus.NewCounter(describe("credited_tokens_total", "Tokens that were credited.")),
		entries:              prometheus.NewCounter(describe("entries_total", "Log entries that this broker proposed.")),
		latency: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "entry_latency_seconds", Help: "Time from the arrival of an entry's oldest request to its reply.",
			Buckets: []float64{.005, .01, .025, .05, .1, .25, .5, 1},
		}),
	}
}

func (m *metrics) addCounts(counts *requestCounts) {
	for messageType, count := range counts.acknowledged {
		if count > 0 {
			m.acknowledgedRequests.WithLabelValues(requestHandlers[messageType].name).Add(float64(count))
		}
	}
	addByCode(m.failedRequests, &counts.failures)
	addByCode(m.chains, &counts.chains)
	addByCode(m.redemptions, &counts.redemptions)
	m.tokens.Add(float64(counts.tokens))
}

func addByCode(counter *prometheus.CounterVec, counts *[256]int32) {
	for code, count := range counts {
		if count > 0 {
			counter.WithLabelValues(protocol.Code(code).String()).Add(float64(count))
		}
	}
}

// Collectors returns the metrics of requests. Their names have no prefix.
func (p *Pipeline) Collectors() []prometheus.Collector {
	m := p.metrics
	replicationDelay := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "replication_delay_seconds", Help: "Fastest recent commit of the slowest shard that this broker leads, or 0.",
	}, func() float64 { return p.delays.measureReplicationDelay(time.Now()).Seconds() })
	return []prometheus.Collector{
		m.acknowledgedRequests, m.failedRequests, m.chains, m.redemptions, m.tokens, m.entries, m.latency, replicationDelay,
	}
}
