package broker

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/novellastream/chunkpay/internal/config/keystore"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
)

const metricPrefix = "chunkpay_broker_"

func (b *broker) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), b.node.Collector(),
		stateCollector{b}, creditCollector{b.shards},
	)
	prefixed := prometheus.WrapRegistererWithPrefix(metricPrefix, registry)
	prefixed.MustRegister(append(b.pipeline.Collectors(), b.control.Collectors()...)...)
	prefixed.MustRegister(b.fitness.Collector())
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
	emit(backlogMetric, c.broker.pipeline.MeasureBacklog())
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
