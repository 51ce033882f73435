//go:build linux

package overload

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/measure"
)

const (
	// The steady demand is measured over one period of the viewers' frames.
	demandStart, demandEnd = 5, 60
	faultStart             = demandEnd + 5
	shortQueueTime         = 100 * time.Millisecond
)

// applyBudget limits the network to 1.5 times the steady demand, and returns that rate at faultStart.
func (f *fixture) applyBudget(queueTime time.Duration) int {
	f.waitForSecond(demandEnd)
	demand := (f.queueHistory[demandEnd].Packets - f.queueHistory[demandStart].Packets) / (demandEnd - demandStart)
	f.t.Logf("the steady demand is %d packets a second", demand)
	f.setPacketBudget(demand*3/2, queueTime)
	f.waitForSecond(faultStart)
	return demand * 3 / 2
}

// runCongestion lowers the budget to a tenth for 30 s, and observes the recovery for recoverySeconds.
func (f *fixture) runCongestion(queueTime time.Duration, recoverySeconds int) (line *timeline, faultEnd int) {
	faultEnd = faultStart + 30
	f.startBench(viewerCount, faultEnd+recoverySeconds+windowSeconds)
	budget := f.applyBudget(queueTime)
	f.setPacketBudget(budget/10, queueTime)
	f.waitForSecond(faultEnd)
	f.setPacketBudget(budget, queueTime)
	return f.finishBench(), faultEnd
}

func TestCongestionEnds(t *testing.T) {
	t.Parallel()
	for _, queueTime := range []time.Duration{shortQueueTime, 2 * time.Second} {
		t.Run(fmt.Sprint("queue-", queueTime), func(t *testing.T) {
			t.Parallel()
			runVariants(t, func(_ *testing.T, f *fixture) {
				line, faultEnd := f.runCongestion(queueTime, 300)
				line.checkRecovery(faultEnd, 0.95, 120)
				line.checkRecovery(faultEnd, 0.99, 300)
			})
		})
	}
}

// countAcceptedConnections includes those of joiners, of health checks and of the proxy.
func (f *fixture) countAcceptedConnections() int {
	fields := strings.Fields(string(f.runCommand("ip netns exec %s nstat --ignore --noupdate --zeros TcpPassiveOpens", f.service)))
	return testutil.Must(strconv.Atoi(fields[len(fields)-2]))
}

func TestConnectionsOutlastATotalCut(t *testing.T) {
	t.Parallel()
	runVariants(t, func(t *testing.T, f *fixture) {
		const faultEnd, secondCount = faultStart + 40, faultStart + 160
		f.startBench(viewerCount, secondCount)
		f.waitForSecond(faultStart)
		initialCount := f.countAcceptedConnections()
		f.setPacketBudget(unlimitedRate, 0)
		f.waitForSecond(faultEnd)
		f.setPacketBudget(unlimitedRate, time.Second)
		f.waitForSecond(secondCount)
		handshakeCount := f.countAcceptedConnections() - initialCount
		line := f.finishBench()
		line.checkP99(measure.HonestLatency, faultEnd+5, faultEnd+5+windowSeconds)
		line.checkRecovery(faultEnd, 0.99, 45)
		if t.Logf("the service has accepted %d connections", handshakeCount); handshakeCount > viewerCount/2 {
			t.Errorf("the handshake count is %d, expected at most %d", handshakeCount, viewerCount/2)
		}
	})
}

func TestAudienceReturnsAfterEveryGatewayIsKilled(t *testing.T) {
	t.Parallel()
	runVariants(t, func(t *testing.T, f *fixture) {
		const faultEnd, secondCount = faultStart + 5, faultStart + 400
		f.startBench(viewerCount, secondCount)
		f.applyBudget(shortQueueTime)
		for _, host := range f.gatewayHosts {
			killGroup(host)
		}
		f.waitForSecond(faultEnd)
		f.startGateways()
		line, second := f.finishBench(), faultEnd
		for ; line.findConnectedShare(second) < 0.99; second += windowSeconds {
			if next := second + windowSeconds; next >= secondCount || line.findConnectedShare(next) < line.findConnectedShare(second) {
				t.Fatalf("%d s after the restart, the connected share stopped rising at %.3f, expected 0.99", second-faultEnd, line.findConnectedShare(second))
			}
		}
		t.Logf("99%% are connected after %d s", second-faultEnd)
	})
}
