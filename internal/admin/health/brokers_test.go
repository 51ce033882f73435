package health

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// observeHealthyCluster returns a cluster of one broker, two shards and one gateway.
func observeHealthyCluster() *observation {
	values := map[series]float64{{name: viewersMetric}: 1, {name: "chunkpay_gateway_served_shards"}: 2}
	return &observation{
		status: &admin.Status{
			Serving: true, Brokers: []admin.BrokerStatus{{ID: 1, Reachable: true}},
			Shards: []admin.ShardStatus{{Serving: true, Leader: 1}, {Shard: 1, Serving: true, Leader: 1}},
		},
		viewFailures: map[string]error{},
		brokers:      []*probe{{name: "broker-1", address: "db1:7101"}},
		gateways:     []*probe{{name: "edge1", metrics: scrape{"edge1": {values: values}}}},
	}
}

func TestJudgementUsesEveryAnswer(t *testing.T) {
	failure := errors.New("failure")
	for _, testCase := range []struct {
		expectedSummary string
		expectedSettled bool
		change          func(*observation)
	}{
		{"ok: Everything is serving.", true, func(*observation) {}},
		{"warning: The admin API of broker-1 fails.", false, func(o *observation) { o.viewFailures["db1:7101"] = failure }},
		{"warning: Not ready: broker-1.", false, func(o *observation) { o.brokers[0].readinessErr = failure }},
		{"warning: The admin address of broker-1", true, func(o *observation) { o.brokers[0].err = failure }},
		{"warning: Running, but cut off from other brokers: broker-1.", false, func(o *observation) { o.status.Brokers[0].Reachable = false }},
		{"warning: No answer from broker-1.", false, func(o *observation) { o.status.Brokers[0].Reachable, o.brokers[0].err = false, failure }},
		{"warning: Not every shard is reached by edge1.", false, func(o *observation) {
			o.gateways[0].metrics["edge1"].values[series{name: "chunkpay_gateway_served_shards"}] = 1
		}},
		{"warning: Files of history of shard 1", false, func(o *observation) { o.status.Shards[1].LostFiles.HistoryCount = 1 }},
		{"warning: Files of history of shard 1", true, func(o *observation) { o.status.Shards[1].LostFiles.HistoryCount, o.acceptsLostHistory = 1, true }},
		{"critical: The brokers do not agree on the time with broker-1.", false, func(o *observation) {
			o.status.Brokers[0].ClockUnconfirmed, o.status.Brokers[0].LeaderCount = true, 1
		}},
		{"critical: No gateway reaches the ledger", false, func(o *observation) {
			o.gateways[0].metrics["edge1"].values[series{name: "chunkpay_gateway_served_shards"}] = 0
		}},
		{"critical: No gateway has registered", false, func(o *observation) { o.gateways = nil }},
	} {
		o, report := observeHealthyCluster(), &Report{Level: OK}
		testCase.change(o)
		report.evaluateCluster(o, nil)
		if summary := string(report.Level) + ": " + report.Summary(); !strings.HasPrefix(summary, testCase.expectedSummary) || report.IsSettled() != testCase.expectedSettled {
			t.Errorf("the report is %q with settled=%t, expected %q with %t", summary, report.IsSettled(), testCase.expectedSummary, testCase.expectedSettled)
		}
	}
}

func TestLeaderThatCannotWriteGetsNoAdviceToEmptyADisk(t *testing.T) {
	o, report := observeHealthyCluster(), &Report{Level: OK}
	o.status.Serving, o.status.Shards[0].Serving = false, false
	o.status.Shards[0].Replicas = []admin.ReplicaStatus{{Broker: 1, Role: "leader"}, {Broker: 2, Role: "follower"}, {Broker: 3, Role: "unreachable"}}
	report.evaluateCluster(o, nil)
	testutil.RequireEqual(t, "level", report.Level, Critical)
	if advice := report.Problems[0].Advice; !strings.Contains(advice, "Free the full disks") || strings.Contains(advice, "empty") {
		t.Errorf("the advice is %q, expected that to free the disks", advice)
	}
}

func TestAuditThatFailedInAnOutageIsNoProblemAfterIt(t *testing.T) {
	var monitor Monitor
	monitor.audit.Store(&auditOutcome{err: errors.New("connection refused"), attemptTime: time.Now()})
	monitor.evaluateObservation(&observation{statusErr: errors.New("connection refused")})
	testutil.RequireEqual(t, "summary after the outage", monitor.evaluateObservation(observeHealthyCluster()).Summary(), "Everything is serving.")
	monitor.audit.Store(&auditOutcome{err: errors.New("timeout"), attemptTime: time.Now().Add(time.Minute)})
	testutil.RequireEqual(t, "summary after a later failure", monitor.evaluateObservation(observeHealthyCluster()).Summary(), "The audit could not run.")
}
