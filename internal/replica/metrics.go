package replica

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

const metricPrefix = "chunkpay_replica_"

type metrics struct {
	logSyncSeconds, snapshotSaveSeconds prometheus.Histogram
	sentBytes, droppedMessages          prometheus.Counter
}

func newMetrics() *metrics {
	newHistogram := func(name, help string) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		logSyncSeconds:      newHistogram("log_sync_seconds", "Time to write and sync one batch of the log."),
		snapshotSaveSeconds: newHistogram("snapshot_save_seconds", "Time to save one snapshot."),
		sentBytes:           newCounter("sent_bytes_total", "Bytes of messages and snapshots sent to peers."),
		droppedMessages:     newCounter("dropped_messages_total", "Messages dropped because a peer was unreachable or slow."),
	}
}

type groupGauge struct {
	description *prometheus.Desc
	getValue    func(*GroupStatus) uint64
}

func newGroupGauge(name, help string, getValue func(*GroupStatus) uint64) groupGauge {
	return groupGauge{prometheus.NewDesc(metricPrefix+name, help, []string{"group"}, nil), getValue}
}

var groupGauges = []groupGauge{
	newGroupGauge("leader", "ID of the node that leads the group, or 0.", func(s *GroupStatus) uint64 { return uint64(s.Leader) }),
	newGroupGauge("voters", "Number of voting replicas.", func(s *GroupStatus) uint64 { return uint64(len(s.Voters)) }),
	newGroupGauge("at_minimum_quorum", "1 on a leader whose group stops if one more voter reboots or fails.", func(s *GroupStatus) uint64 {
		if s.AtMinimumQuorum {
			return 1
		}
		return 0
	}),
	newGroupGauge("depends_on_one_zone", "1 on a leader whose group stops if one zone is lost.", func(s *GroupStatus) uint64 {
		return uint64(min(len(s.CriticalZone), 1))
	}),
	newGroupGauge("writes_stopped", "1 on a leader that completes no write.", func(s *GroupStatus) uint64 { return uint64(min(len(s.WriteFailure), 1)) }),
	newGroupGauge("term", "Raft term of the local replica.", func(s *GroupStatus) uint64 { return s.Term }),
	newGroupGauge("commit_index", "Last entry known to be committed.", func(s *GroupStatus) uint64 { return s.CommitIndex }),
	newGroupGauge("applied_index", "Last entry applied locally.", func(s *GroupStatus) uint64 { return s.AppliedIndex }),
	newGroupGauge("snapshot_index", "Last entry in the local snapshot.", func(s *GroupStatus) uint64 { return s.SnapshotIndex }),
}

// Collector returns the node's Prometheus metrics.
func (n *Node) Collector() prometheus.Collector {
	return prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		for _, metric := range []prometheus.Metric{n.metrics.logSyncSeconds, n.metrics.snapshotSaveSeconds, n.metrics.sentBytes, n.metrics.droppedMessages} {
			output <- metric
		}
		for _, status := range n.Status().Groups {
			for _, gauge := range groupGauges {
				output <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, float64(gauge.getValue(&status)), strconv.Itoa(int(status.Group)))
			}
		}
	})
}
