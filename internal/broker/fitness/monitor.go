// Package fitness decides which brokers lead shards and track titles: those of the leader
// zones, unless they are short of CPU time.
package fitness

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/pipeline"
	"github.com/novellastream/chunkpay/internal/broker/settings"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

const (
	sampleInterval = 500 * time.Millisecond
	// maxReportAge is the silence after which a peer no longer counts.
	maxReportAge = 4 * sampleInterval
	// minExcessDelay is the delay, beyond the wait for a round, below which a broker never yields.
	minExcessDelay = 50 * time.Millisecond

	// A timer's delay is random, because a fixed one could stay in phase with the period of a CPU quota.
	minTimerDelay, timerDelayRange = 20 * time.Millisecond, 80 * time.Millisecond
	// wakeUpsPerEntry counts the arrival of a batch, its round, and its commit.
	wakeUpsPerEntry = 3

	// yieldingRank follows the rank of every zone.
	yieldingRank = math.MaxUint8
)

// Options holds the dependencies of a Monitor.
type Options struct {
	BrokerID    uint16
	BatchWindow time.Duration
	Logger      *slog.Logger
	Settings    *settings.Store
	Pipeline    *pipeline.Pipeline
	Node        *replica.Node
}

// Monitor measures the broker's delay, and tells the replicas and the gateways how fit the broker is.
type Monitor struct {
	Options
	isYielding atomic.Bool
	// rankMutex orders the calls of UpdateRank.
	rankMutex sync.Mutex

	// mutex guards reports, which has the latest one of each other broker.
	mutex   sync.Mutex
	reports map[uint16]receivedReport
}

type receivedReport struct {
	wire.DelayReport
	receivedAt time.Time
}

// NewMonitor returns a Monitor, which acts once Run is called.
func NewMonitor(options Options) *Monitor {
	return &Monitor{Options: options, reports: map[uint16]receivedReport{}}
}

// ReceiveReport takes the report of any broker. It does not block.
func (m *Monitor) ReceiveReport(report wire.DelayReport) {
	if report.BrokerID != m.BrokerID {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.reports[report.BrokerID] = receivedReport{report, time.Now()}
	}
}

func (m *Monitor) listPeers(now time.Time) (peers []peerDelay) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, report := range m.reports {
		if now.Sub(report.receivedAt) <= maxReportAge {
			peers = append(peers, peerDelay{id, time.Duration(report.DelayMillis) * time.Millisecond, report.IsYielding})
		}
	}
	return peers
}

// Run reviews the broker's fitness until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	detector := shortageDetector{minDelay: minExcessDelay + m.BatchWindow/2}
	for {
		lateness, err := measureTimerLateness(ctx)
		if err != nil {
			return
		}
		// A broker that leads nothing has no entries, but its timers still show a shortage.
		delay := max(m.Pipeline.TakeLocalDelay(), wakeUpsPerEntry*lateness)
		// A broker that has just started spends its CPU time on catching up, and has nothing to yield.
		if m.Pipeline.IsTrackerOffered() {
			now := time.Now()
			m.setYielding(detector.review(now, delay, m.listPeers(now)), delay, detector.hold)
		}
		m.UpdateRank()
		m.Pipeline.BroadcastDelayReport(wire.DelayReport{
			BrokerID: m.BrokerID, DelayMillis: uint32(delay.Milliseconds()), IsYielding: m.isYielding.Load(),
		})
	}
}

// measureTimerLateness returns the mean lateness of timers during sampleInterval. It includes every
// cause for which the process does not run: other processes, a CPU quota, and the hypervisor.
func measureTimerLateness(ctx context.Context) (time.Duration, error) {
	var planned, timerCount time.Duration
	start := time.Now()
	for time.Since(start) < sampleInterval {
		delay := minTimerDelay + rand.N(timerDelayRange)
		if err := sleep.For(ctx, delay); err != nil {
			return 0, err
		}
		planned += delay
		timerCount++
	}
	return (time.Since(start) - planned) / timerCount, nil
}

func (m *Monitor) setYielding(isYielding bool, delay, hold time.Duration) {
	wasYielding := m.isYielding.Swap(isYielding)
	switch {
	case isYielding && !wasYielding:
		m.Logger.Warn("broker is short of CPU, and hands over its shards and titles", "delay", delay, "hold", hold)
	case wasYielding && !isYielding:
		m.Logger.Info("broker takes its shards and titles back", "delay", delay)
	}
}

// UpdateRank passes the leader zones and a shortage to the replicas, and their result to the gateways.
func (m *Monitor) UpdateRank() {
	m.rankMutex.Lock()
	defer m.rankMutex.Unlock()
	var zones replica.LeaderZones
	if active := m.Settings.GetActive(); active != nil {
		zones = active.LeaderZones
	}
	m.Node.SetLeaderZones(zones)
	switch {
	case m.isYielding.Load():
		m.Node.MarkDegraded("the process is short of CPU")
		m.Pipeline.SetTrackerRank(yieldingRank)
	case len(zones) == 0:
		m.Pipeline.SetTrackerRank(0)
	default:
		m.Pipeline.SetTrackerRank(uint8(zones.GetRank(m.findOwnZone())))
	}
}

func (m *Monitor) findOwnZone() string {
	for _, member := range m.Node.Status().Members {
		if uint16(member.ID) == m.BrokerID {
			return member.Zone
		}
	}
	return ""
}

// Collector returns the metric of a shortage. Its name has no prefix.
func (m *Monitor) Collector() prometheus.Collector {
	options := prometheus.GaugeOpts{
		Name: "short_of_cpu", Help: "1 while the broker leaves its shards and titles to others, because it is much slower.",
	}
	return prometheus.NewGaugeFunc(options, func() float64 {
		if m.isYielding.Load() {
			return 1
		}
		return 0
	})
}
