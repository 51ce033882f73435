package health

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/registry"
)

const (
	// maxRateInterval is the longest interval whose mean still counts as a current rate.
	maxRateInterval = 15 * time.Second
	// checkRateInterval is the time over which Check measures rates.
	checkRateInterval = time.Second
	// outageMargin covers the time from an observation to the next one of the page.
	outageMargin = 2 * time.Second
	// reportWindow covers one report of each player.
	reportWindow = time.Minute
)

// Monitor observes one cluster repeatedly. RunAudit may run concurrently with Observe.
type Monitor struct {
	// Directory is the cluster directory, which is read again each time, so that
	// added nodes and renewed certificates need no restart.
	Directory string
	// Token is as in [adminclient.New].
	Token string
	// AcceptsLostHistory makes the warning about lost files of history advisory.
	AcceptsLostHistory bool

	audit atomic.Pointer[auditOutcome]

	hosts        []registry.Host
	previous     *observation
	previousTime time.Time
	// outageTime is when the ledger was last seen not serving.
	outageTime time.Time
	// recentReports holds what players have reported within reportWindow.
	recentReports []playerTotals
}

type auditOutcome struct {
	// result is that of the last audit that completed, at resultTime. err is that of the last attempt.
	result     *admin.Audit
	resultTime time.Time
	err        error
	// attemptTime is the start of the last attempt.
	attemptTime time.Time
}

type playerTotals struct {
	time                                                          time.Time
	seconds, peerBytes, originBytes, playSeconds, rebufferSeconds float64
}

func (m *Monitor) connect() (*config.Cluster, *adminclient.Client, error) {
	cluster, err := config.Load(m.Directory)
	if err != nil {
		return nil, nil, err
	}
	client, err := adminclient.New(cluster, m.Token)
	if err == nil {
		client.RetryTimeout = 0
	}
	return cluster, client, err
}

// RunAudit audits the ledger, for the following reports, and returns any failure to do so.
func (m *Monitor) RunAudit(ctx context.Context) error {
	var outcome auditOutcome
	if previous := m.audit.Load(); previous != nil {
		outcome = *previous
	}
	outcome.attemptTime = time.Now()
	_, client, err := m.connect()
	var result *admin.Audit
	if err == nil {
		result, err = client.RunAudit(ctx)
	}
	if outcome.err = err; err == nil {
		outcome.result, outcome.resultTime = result, time.Now()
	}
	m.audit.Store(&outcome)
	return err
}

// Observe asks every node and evaluates the answers. Rates need a previous call. It
// fails only if the cluster directory cannot be read.
func (m *Monitor) Observe(ctx context.Context) (*Report, error) {
	current, err := m.collectObservation(ctx, m.hosts)
	if err != nil {
		return nil, err
	}
	return m.evaluateObservation(current), nil
}

// Check returns a report with an audit, and with rates if any viewer is connected. Rates
// need two observations. These overlap, so that a paused node costs one timeout and not two.
func (m *Monitor) Check(ctx context.Context) (*Report, error) {
	var observer sync.WaitGroup
	defer observer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	delay, endDelay := context.WithTimeout(ctx, checkRateInterval)
	defer endDelay()
	var second *observation
	var secondErr error
	knownHosts := m.hosts
	observer.Go(func() {
		<-delay.Done()
		second, secondErr = m.collectObservation(ctx, knownHosts)
	})

	report, err := m.Observe(ctx)
	if err != nil || !report.Serving {
		return report, err
	}
	m.outageTime = time.Time{} // The ledger serves, so no outage explains a failure of this audit.
	_ = m.RunAudit(ctx)        // The report describes a failure.
	if viewerCount := report.Rates.ViewerCount; viewerCount == nil || *viewerCount == 0 {
		endDelay()
	}
	if observer.Wait(); secondErr != nil {
		return nil, secondErr
	}
	return m.evaluateObservation(second), nil
}

func (m *Monitor) collectObservation(ctx context.Context, knownHosts []registry.Host) (*observation, error) {
	cluster, client, err := m.connect()
	if err != nil {
		return nil, err
	}
	return observeCluster(ctx, cluster, client, knownHosts)
}

func (m *Monitor) evaluateObservation(current *observation) *Report {
	// Round(0) selects the wall clock, which unlike the monotonic one counts a suspension.
	startTime := current.startTime.Round(0)
	if m.previous == nil || startTime.Sub(m.previousTime) > maxRateInterval {
		m.previous = new(observation)
	}
	report := &Report{ClusterID: current.clusterID, Time: current.startTime, Level: OK, Problems: []Problem{}, Rates: m.computeRates(current, startTime)}
	audit, isServing := m.audit.Load(), current.status != nil && current.status.Serving
	if !isServing {
		m.outageTime = time.Now()
	} else if audit != nil && audit.err != nil && audit.attemptTime.Before(m.outageTime.Add(outageMargin)) {
		// The outage explains the failure, and it has ended.
		if audit = (&auditOutcome{result: audit.result, resultTime: audit.resultTime}); audit.result == nil {
			audit = nil
		}
	}
	m.hosts, m.previous, m.previousTime = current.hosts, current, startTime
	current.acceptsLostHistory = m.AcceptsLostHistory
	report.evaluateCluster(current, audit)
	return report
}

func (m *Monitor) computeRates(current *observation, now time.Time) (result Rates) {
	result.GatewayHeadroom, result.BrokerHeadroom = measureHeadroom(current.gateways, "connections", "cpu", "memory"), measureHeadroom(current.brokers, "cpu")
	gatewayScrape, minInterval := mergeScrapes(current.gateways), now.Sub(m.previousTime)/2
	if viewerCount, processCount := gatewayScrape.sumValues(viewersMetric); processCount > 0 {
		result.ViewerCount = &viewerCount
	}
	if brokers := computeRates(mergeScrapes(m.previous.brokers), mergeScrapes(current.brokers), minInterval); len(brokers) > 0 {
		result.RequestsPerSecond = new(brokers.sumRates("chunkpay_broker_chains_total") + brokers.sumRates("chunkpay_broker_redemptions_total"))
		result.TokensPerSecond = new(brokers.sumRates("chunkpay_broker_credited_tokens_total"))
		result.LedgerLatencyP99Seconds, _ = brokers.findQuantileBound("chunkpay_broker_entry_latency_seconds", 0.99)
		if median, _ := brokers.findQuantileBound("chunkpay_replica_log_sync_seconds", 0.5); median != nil {
			result.medianSyncSeconds = *median
		}
	}
	for _, broker := range current.brokers {
		result.ReplicationDelaySeconds = max(result.ReplicationDelaySeconds, readReplicationDelay(broker))
	}
	gateways := computeRates(mergeScrapes(m.previous.gateways), gatewayScrape, minInterval)
	if len(gateways) == 0 {
		return result
	}
	result.LatencyP99Seconds, result.LatencyIsAbove = gateways.findQuantileBound("chunkpay_gateway_request_latency_seconds", 0.99)
	result.RefusalsPerSecond = new(gateways.sumRates("chunkpay_gateway_refusals_total"))
	result.overloadsPerSecond = gateways[series{"chunkpay_gateway_refusals_total", "overloaded"}]

	seconds := now.Sub(m.previousTime).Seconds()
	m.recentReports = append(m.recentReports, playerTotals{
		now.Round(0), seconds,
		seconds * gateways[series{"chunkpay_gateway_reported_bytes_total", "peer"}], seconds * gateways[series{"chunkpay_gateway_reported_bytes_total", "origin"}],
		seconds * gateways.sumRates("chunkpay_gateway_reported_play_seconds_total"), seconds * gateways.sumRates("chunkpay_gateway_reported_rebuffer_seconds_total"),
	})
	for now.Sub(m.recentReports[0].time) > reportWindow {
		m.recentReports = m.recentReports[1:]
	}
	var sum playerTotals
	for _, totals := range m.recentReports {
		result.ReportSeconds += totals.seconds
		sum.peerBytes, sum.originBytes = sum.peerBytes+totals.peerBytes, sum.originBytes+totals.originBytes
		sum.playSeconds, sum.rebufferSeconds = sum.playSeconds+totals.playSeconds, sum.rebufferSeconds+totals.rebufferSeconds
	}
	result.PeerShare, result.RebufferShare = divide(sum.peerBytes, sum.peerBytes+sum.originBytes), divide(sum.rebufferSeconds, sum.playSeconds)
	return result
}
