package broker

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
)

func describeShardMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help+" Only the shard's leader reports it.", append([]string{"shard"}, labels...), nil)
}

var (
	issuedMetric        = describeShardMetric("issued_microcredits", "Credit that deposits and positive adjustments have ever issued.", "class")
	liabilityMetric     = describeShardMetric("liability_microcredits", "The shard's term of the liability. Only the sum of all shards has a meaning.", "class")
	dailyIssuedMetric   = describeShardMetric("issued_today_microcredits", "Credit issued since midnight UTC.")
	largestAmountMetric = describeShardMetric("largest_deposit_today_microcredits", "Largest accepted deposit or adjustment since midnight UTC.")
	refusedMetric       = describeShardMetric("issuance_refusals_today", "Deposits and adjustments that a limit has refused since midnight UTC.")
	limitMetric         = describeShardMetric("issuance_limit_microcredits", "The cluster's limit for one deposit or one day, or 0.", "limit")
)

// creditCollector reads the issuance and the liability when they are scraped. They are replicated state that passes
// between brokers and that a restore can lower, so none is a counter.
type creditCollector struct{ shards []*shardstate.Shard }

func (creditCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{issuedMetric, liabilityMetric, dailyIssuedMetric, largestAmountMetric, refusedMetric, limitMetric} {
		descriptions <- description
	}
}

func (c creditCollector) Collect(samples chan<- prometheus.Metric) {
	for _, s := range c.shards {
		if !s.IsServing() {
			continue
		}
		emit := func(description *prometheus.Desc, value int64, labels ...string) {
			labels = append([]string{strconv.Itoa(int(s.ID))}, labels...)
			samples <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
		}
		status := s.Ledger.Status()
		liability := status.Totals.Liability()
		for _, class := range ledger.Classes {
			emit(issuedMetric, *status.Totals.Deposited.Of(class)+*status.Totals.AdjustedUp.Of(class), class.String())
			emit(liabilityMetric, *liability.Of(class), class.String())
		}
		emit(dailyIssuedMetric, status.Issuance.Issued)
		emit(largestAmountMetric, status.Issuance.LargestAmount)
		emit(refusedMetric, status.Issuance.RefusedCount)
		emit(limitMetric, status.Issuance.Limits.Deposit, "deposit")
		emit(limitMetric, status.Issuance.Limits.Daily, "daily")
	}
}
