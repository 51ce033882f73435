package broker

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/protocol"
)

const metricPrefix = "chunkpay_broker_"

type metrics struct {
	acknowledgedRequests, failedRequests *prometheus.CounterVec
	chains, redemptions                  *prometheus.CounterVec
	tokens, entries                      prometheus.Counter
	latency                              prometheus.Histogram
	clockOffset                          prometheus.Gauge
}

// requestCounts accumulates the counters of one reply round, so that a request
// costs no atomic operation. The arrays are indexed by protocol.Type or protocol.Code.
type requestCounts struct {
	acknowledged, failures, chains, redemptions [256]int32
	tokens                                      int
}

func newMetrics() *metrics {
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	byCode := []string{"code"}
	return &metrics{
		acknowledgedRequests: prometheus.NewCounterVec(describe("requests_total", "Requests that were answered with a result."), []string{"type"}),
		failedRequests:       prometheus.NewCounterVec(describe("failed_requests_total", "Requests that were refused or ended as unknown."), byCode),
		chains:               prometheus.NewCounterVec(describe("chains_total", "Chains requested in opens, by outcome."), byCode),
		redemptions:          prometheus.NewCounterVec(describe("redemptions_total", "Redemptions, by outcome."), byCode),
		tokens:               prometheus.NewCounter(describe("credited_tokens_total", "Tokens that were credited.")),
		entries:              prometheus.NewCounter(describe("entries_total", "Log entries that this broker proposed.")),
		clockOffset:          prometheus.NewGauge(prometheus.GaugeOpts(describe("clock_offset_seconds", "Time of the majority of brokers less the local time, or 0 if they agree."))),
		latency: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "entry_latency_seconds", Help: "Time from the arrival of an entry's oldest request to its reply.",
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

func (b *broker) newRegistry() *prometheus.Registry {
	m, registry := b.metrics, prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), b.node.Collector(),
		m.acknowledgedRequests, m.failedRequests, m.chains, m.redemptions, m.tokens, m.entries, m.latency, m.clockOffset, stateCollector{b}, b.newHistoryGauge(),
	)
	mtls.RegisterRenewalGauges(registry, b.cluster.KeyFiles(), keystore.AuthorityName, b.network.Identity.String())
	return registry
}

var (
	backlogMetric        = prometheus.NewDesc(metricPrefix+"backlog_bytes", "Size of the requests that are accepted and not yet answered.", nil, nil)
	unservedShardsMetric = prometheus.NewDesc(metricPrefix+"unserved_shards", "Shards of which this broker reaches no leader.", nil, nil)
	accountsMetric       = prometheus.NewDesc(metricPrefix+"accounts", "Accounts of a shard that this broker serves.", []string{"shard"}, nil)
	openChainsMetric     = prometheus.NewDesc(metricPrefix+"open_chains", "Unsettled chains of a shard that this broker serves.", []string{"shard"}, nil)
	outboxMetric         = prometheus.NewDesc(metricPrefix+"outbox_items", "Unacknowledged settlement items of a shard that this broker serves.", []string{"shard"}, nil)
)

// stateCollector reads the gauges when they are scraped.
type stateCollector struct{ broker *broker }

func (stateCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{backlogMetric, unservedShardsMetric, accountsMetric, openChainsMetric, outboxMetric} {
		descriptions <- description
	}
}

func (c stateCollector) Collect(samples chan<- prometheus.Metric) {
	emit := func(description *prometheus.Desc, value int, labels ...string) {
		samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	emit(backlogMetric, c.broker.pipeline.measureBacklog())
	emit(unservedShardsMetric, len(c.broker.shards)-c.broker.router.CountServedShards())
	for _, s := range c.broker.shards {
		if s.IsServing() {
			status, label := s.Ledger.Status(), strconv.Itoa(int(s.ID))
			emit(accountsMetric, status.AccountCount, label)
			emit(openChainsMetric, status.OpenChainCount, label)
			emit(outboxMetric, status.OutboxLength, label)
		}
	}
}
