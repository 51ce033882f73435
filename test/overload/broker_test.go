//go:build linux

package overload

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// limitBrokerBandwidth caps all traffic of the brokers, replication included, at 2.5 times
// its mean up to second.
func (f *fixture) limitBrokerBandwidth(second int) (removeLimit func()) {
	f.addQueue(f.service)
	f.redirectToQueue(f.service, "lo", "sport 7100", "dport 7100", "sport 7102", "dport 7102", "sport 7104", "dport 7104")
	f.waitForSecond(second)
	byteRate := f.readQueueCounts(f.service).Bytes / second * 5 / 2
	f.t.Logf("the brokers have %d kB/s", byteRate/1000)
	f.runCommand("tc -n %s qdisc change dev queue root handle 1: tbf rate %dbps burst %d latency 50ms", f.service, byteRate, byteRate/50)
	return func() {
		f.runCommand("tc -n %s qdisc change dev queue root handle 1: tbf rate 10gbit burst 10m latency 1s", f.service)
	}
}

func TestFirstCommitmentsPassABurstOfRedemptions(t *testing.T) {
	t.Parallel()
	const burstStart, burstSeconds, secondCount = 15, 8, 75
	for _, resource := range []string{"cpu", "bandwidth"} {
		t.Run(resource, func(t *testing.T) {
			t.Parallel()
			runVariants(t, func(t *testing.T, f *fixture) {
				var cpu string
				if resource == "cpu" {
					cpu = f.pinToCPU(f.brokers)
				}
				audience := buildWorkload(secondCount,
					workload.Event{Type: workload.Join, Count: 20 * secondCount, Over: secondCount, Title: new(0)},
					workload.Event{At: burstStart, Type: workload.Leave, Count: 5 * viewerCount / 2, Over: burstSeconds})
				// With one title and ample upload, no joiner waits for an uploader to appear.
				audience.Viewers.InitialCount, audience.Catalog.TitleCount = 3*viewerCount, 1
				audience.UploadClasses = []workload.UploadClass{{Fraction: 1, UploadMbps: 200, CacheMiB: 1024}}
				f.startBench(audience)
				var removeLimit func()
				if resource == "cpu" {
					busyLoop := f.limitCPU(f.brokers, cpu, 10)
					removeLimit = func() { killGroup(busyLoop) }
				} else {
					removeLimit = f.limitBrokerBandwidth(burstStart - 2)
				}
				f.waitForSecond(secondCount)
				removeLimit()
				line := f.finishBench()
				line.checkP99(measure.FirstCommitmentLatency, burstStart, burstStart+30)
				redeemP99 := line.findP99(measure.RedeemLatency, burstStart, burstStart+30)
				if t.Logf("the p99 of the redemptions is %v", redeemP99); redeemP99 < 4*time.Second {
					t.Error("the brokers were not overloaded: expected a p99 of at least 4s")
				}
			})
		})
	}
}
