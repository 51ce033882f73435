//go:build linux

package overload

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/rawsocket"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/measure"
)

const (
	// faultStart leaves one period of the viewers' frames for the measurement of the demand.
	faultStart     = 65
	restartSeconds = 5
	shortQueueTime = 100 * time.Millisecond
)

// applyBudget limits the network to 1.5 times the steady demand, and returns that rate at second.
func (f *fixture) applyBudget(queueTime time.Duration, second int) int {
	const marginSeconds = 5
	demandStart, demandEnd := marginSeconds, second-marginSeconds
	f.waitForSecond(demandEnd)
	demand := (f.queueHistory[demandEnd].Packets - f.queueHistory[demandStart].Packets) / (demandEnd - demandStart)
	f.t.Logf("the steady demand is %d packets a second", demand)
	f.setPacketBudget(demand*3/2, queueTime)
	f.waitForSecond(second)
	return demand * 3 / 2
}

// runCongestion lowers the budget to a tenth for 30 s, and observes the recovery for recoverySeconds.
func (f *fixture) runCongestion(queueTime time.Duration, startSecond, recoverySeconds int) (line *timeline, faultEnd int) {
	faultEnd = startSecond + 30
	f.startBench(buildWorkload(faultEnd + recoverySeconds + windowSeconds))
	budget := f.applyBudget(queueTime, startSecond)
	f.setPacketBudget(budget/10, queueTime)
	f.waitForSecond(faultEnd)
	f.setPacketBudget(budget, queueTime)
	return f.finishBench(), faultEnd
}

// TestShortCongestion ends before the latency must have recovered. It checks what a collapse
// would already have lost by then: the connections and the throughput.
func TestShortCongestion(t *testing.T) {
	t.Parallel()
	const startSecond, recoverySeconds = 25, 50
	line, faultEnd := startService(t, noProxy).runCongestion(shortQueueTime, startSecond, recoverySeconds)
	end := faultEnd + recoverySeconds + windowSeconds
	share := line.findConnectedShare(end - 1)
	countBefore := line.sumSeconds(0, startSecond).Counters[measure.RedemptionsAcknowledged]
	countAfter := line.sumSeconds(end-startSecond, end).Counters[measure.RedemptionsAcknowledged]
	t.Logf("%.1f%% are connected, and redeem %d chains in %d s, against %d before", 100*share, countAfter, startSecond, countBefore)
	if share < 0.9 || countAfter < countBefore*2/3 {
		t.Error("expected at least 90% of the connections and two thirds of the redemptions")
	}
}

// TestShortCongestionBehindALongQueue ends once the queue must have drained. In a collapse it stays full.
func TestShortCongestionBehindALongQueue(t *testing.T) {
	t.Parallel()
	const startSecond, recoverySeconds, maxQueuedPacketCount = 25, 100, 2000
	line, faultEnd := startService(t, noProxy).runCongestion(10*time.Second, startSecond, recoverySeconds)
	lastCounts := line.queueHistory[faultEnd+recoverySeconds:]
	packetCount := slices.MinFunc(lastCounts, func(a, b queueCounts) int { return a.Qlen - b.Qlen }).Qlen
	if t.Logf("%d packets are queued %d s after the fault", packetCount, recoverySeconds); packetCount > maxQueuedPacketCount {
		t.Errorf("expected at most %d, which is less than a second of them", maxQueuedPacketCount)
	}
}

// TestShortCongestionAfterARestart ends once logins must have resumed. In a collapse there is none.
// Most viewers have not returned by then, so only the full scenario checks their redemptions.
func TestShortCongestionAfterARestart(t *testing.T) {
	t.Parallel()
	const startSecond, endSecond = 25, 160
	f := startService(t, noProxy)
	f.startBench(buildWorkload(endSecond + windowSeconds))
	f.restartGateways(2*time.Second, startSecond)
	f.waitForSecond(endSecond)
	count := f.sumGatewayMetric("viewers")
	if t.Logf("%d viewers are connected after %d s", count, endSecond-startSecond); count < viewerCount/10 {
		t.Errorf("expected at least %d", viewerCount/10)
	}
}

func TestCongestionEnds(t *testing.T) {
	t.Parallel()
	for queueTime, maxSeconds := range map[time.Duration]int{shortQueueTime: 120, 2 * time.Second: 120, 10 * time.Second: 150, 20 * time.Second: 150} {
		t.Run(fmt.Sprint("queue-", queueTime), func(t *testing.T) {
			t.Parallel()
			runVariants(t, func(t *testing.T, f *fixture) {
				line, faultEnd := f.runCongestion(queueTime, faultStart, 300)
				testutil.RequireNoError(t, line.findConnectionViolation(faultEnd, 0.99, 300))
				testutil.RequireNoError(t, line.findConnectionViolation(faultEnd, 0.95, maxSeconds))
				line.checkRecovery(faultEnd, 0.95, maxSeconds)
				line.checkRecovery(faultEnd, 0.99, 300)
			})
		})
	}
}

// sumGatewayMetric adds the series of a metric over all gateway processes.
func (f *fixture) sumGatewayMetric(name string) (sum int) {
	for index := range f.gatewayHosts {
		metrics := f.runCommand("ip netns exec %s curl -sSk --noproxy * https://%s:%d/metrics", f.service, serviceHost, 7201+20*index)
		for _, match := range regexp.MustCompile(`(?m)^chunkpay_gateway_`+name+`\b.* (\d+)$`).FindAllSubmatch(metrics, -1) {
			sum += testutil.Must(strconv.Atoi(string(match[1])))
		}
	}
	return sum
}

// countAnsweredSYNs is an upper bound on the handshakes, and includes those of joiners.
func (f *fixture) countAnsweredSYNs() int {
	counter := f.runCommand("ip netns exec %s nft list counter ip nat accepted", f.router)
	return testutil.Must(strconv.Atoi(string(regexp.MustCompile(`packets (\d+)`).FindSubmatch(counter)[1])))
}

func TestConnectionsOutlastATotalCut(t *testing.T) {
	t.Parallel()
	runVariants(t, func(t *testing.T, f *fixture) {
		const faultEnd, secondCount = faultStart + 40, faultStart + 160
		f.startBench(buildWorkload(secondCount))
		f.waitForSecond(faultStart)
		initialCount := f.countAnsweredSYNs()
		f.setPacketBudget(unlimitedRate, 0)
		f.waitForSecond(faultEnd)
		f.setPacketBudget(unlimitedRate, time.Second)
		f.waitForSecond(secondCount)
		handshakeCount := f.countAnsweredSYNs() - initialCount
		line := f.finishBench()
		line.checkRecovery(faultEnd, 0.99, 45)
		if p99 := line.findP99(measure.RedeemLatency, faultEnd+5, faultEnd+5+windowSeconds); p99 > rawsocket.MinRetransmissionLimit {
			t.Errorf("the p99 of redemptions is %v, expected at most one retransmission timeout of %v", p99, rawsocket.MinRetransmissionLimit)
		}
		// This goal is missed (K174), because TCP resumes only at its next retransmission.
		line.checkP99(measure.HonestLatency, faultEnd+5, faultEnd+5+windowSeconds)
		if t.Logf("the service has accepted %d connections", handshakeCount); handshakeCount > viewerCount/2 {
			t.Errorf("the handshake count is %d, expected at most %d", handshakeCount, viewerCount/2)
		}
	})
}

// restartGateways applies the budget, kills every gateway at startSecond, and starts them again.
func (f *fixture) restartGateways(queueTime time.Duration, startSecond int) {
	f.applyBudget(queueTime, startSecond)
	for _, host := range f.gatewayHosts {
		killGroup(host)
	}
	f.waitForSecond(startSecond + restartSeconds)
	f.startGateways()
}

func TestAudienceReturnsAfterEveryGatewayIsKilled(t *testing.T) {
	t.Parallel()
	for queueTime, observedSeconds := range map[time.Duration]int{shortQueueTime: 400, 2 * time.Second: 540} {
		t.Run(fmt.Sprint("queue-", queueTime), func(t *testing.T) { testAudienceReturns(t, queueTime, observedSeconds) })
	}
}

func testAudienceReturns(t *testing.T, queueTime time.Duration, observedSeconds int) {
	t.Parallel()
	runVariants(t, func(t *testing.T, f *fixture) {
		const faultEnd = faultStart + restartSeconds
		secondCount := faultStart + observedSeconds
		f.startBench(buildWorkload(secondCount))
		f.restartGateways(queueTime, faultStart)
		// A viewer whose reset was lost still believes that it is connected, so the gateways count.
		var counts []int
		for second := faultEnd + windowSeconds; second < secondCount; second += windowSeconds {
			f.waitForSecond(second)
			counts = append(counts, f.sumGatewayMetric("viewers"))
		}
		line := f.finishBench()
		t.Logf("the connected viewers, every %d s, are %v", windowSeconds, counts)
		for index, count := range counts {
			seconds := (index + 1) * windowSeconds
			if int64(count) >= line.Measurements.Seconds[faultEnd+seconds].Counters[measure.WatchingViewers]*99/100 {
				t.Logf("99%% are connected after %d s", seconds)
				testutil.RequireEqual(t, "the count has risen steadily", slices.IsSorted(counts[:index+1]), true)
				return
			}
		}
		t.Error("the count has not reached 99% of the audience")
	})
}
