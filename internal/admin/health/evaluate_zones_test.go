package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestZonesAreDescribed(t *testing.T) {
	for expected, change := range map[string]func(*admin.Status){
		"[{zones zones  ok the loss of any one stops no shard}] []": func(*admin.Status) {},
		"The loss of zone a would stop 1 of 2 shards.":              func(s *admin.Status) { s.Shards[1].CriticalZone = "a" },
		"not checked: give each broker its zone":                    func(s *admin.Status) { s.Brokers[0].Zone = "db1" },
		"not checked: a shard has no spare replica":                 func(s *admin.Status) { s.Shards[0].AtMinimumQuorum = true },
		"prefer a, then b}] [{warning No broker is in the leader zone b.": func(s *admin.Status) {
			s.LeaderZones = []string{"a", "b"}
		},
		"[] []": func(s *admin.Status) {
			s.Brokers[0].Address, s.Brokers[0].Zone, s.Shards[0].CriticalZone = "127.0.0.1:7100", "127.0.0.1", "127.0.0.1"
		},
	} {
		report := &Report{Status: admin.Status{
			Brokers: []admin.BrokerStatus{{Address: "db1:7100", Member: admin.Member{Zone: "a"}}},
			Shards:  []admin.ShardStatus{{Serving: true}, {Serving: true}},
		}}
		change(&report.Status)
		report.evaluateZones()
		if text := fmt.Sprint(report.Components, report.Problems); !strings.Contains(text, expected) {
			t.Errorf("the report has %s, expected %q", text, expected)
		}
		testutil.RequireEqual(t, "a rolling restart may go on", report.IsSettled(), true)
	}
}

func TestReplicationDelayIsNamedOnlyAsTheCause(t *testing.T) {
	for _, testCase := range []struct {
		latency, delay, sync float64
		expected             string
	}{
		{0.5, 0.08, 0.001, "Requests are slow because of replication delay: each write waits 80 ms"},
		{0.25, 0.08, 0.001, "Everything is serving."},
		{0.5, 0.002, 0.001, "Requests are slow: "},
		{0.5, 0.08, 0.064, "Requests are slow: "},
		{2.5, 0.03, 0.001, "Requests are slow: "},
	} {
		report := &Report{Status: admin.Status{Serving: true}, Rates: Rates{
			LatencyP99Seconds: &testCase.latency, ReplicationDelaySeconds: testCase.delay, medianSyncSeconds: testCase.sync,
		}}
		report.evaluateRates()
		if !strings.HasPrefix(report.Summary(), testCase.expected) {
			t.Errorf("the summary for %+v is %q", testCase, report.Summary())
		}
	}
}
