package control

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/settings"
)

// An audit that only people start finds a violation late, so the leader of the settings shard runs one each auditInterval.
const auditInterval, auditRetryDelay = time.Hour, time.Minute

func newAuditGauge() *prometheus.GaugeVec {
	gauge := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "last_audit_timestamp_seconds", Help: "Time of the last audit with this result that the broker has run since its start, or 0.",
	}, []string{"result"})
	gauge.WithLabelValues(describeAuditResult(true))
	gauge.WithLabelValues(describeAuditResult(false))
	return gauge
}

func describeAuditResult(isBalanced bool) string {
	if isBalanced {
		return "balanced"
	}
	return "unbalanced"
}

// runScheduledAudits runs until ctx ends.
func (a *auditor) runScheduledAudits(ctx context.Context) {
	for delay := auditInterval; sleep.For(ctx, delay) == nil; {
		delay = auditRetryDelay
		if !a.shards[settings.ShardID].IsServing() {
			continue
		}
		if _, failure := a.RunAudit(ctx); failure == nil {
			delay = auditInterval
		}
	}
}
