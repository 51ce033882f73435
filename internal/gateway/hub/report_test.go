package hub

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	promtestutil "github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

func TestPlaybackIsExportedByGroupPlatformAndNetwork(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.Settings.ReportedNetworks = []string{" 198.18.0.0/16 "}
		f.reports = newReportCollector(f.Hub)
		named, unnamed := f.joinFrom("198.18.0.1", "finale"), f.joinFrom("198.19.0.1", "finale")
		named.send(&protocol.PackedReport{Platform: protocol.PlatformShaka, OriginKiB: 1, PeerKiB: 9, LocalKiB: 2, TURNKiB: 3})
		unnamed.send(&protocol.PackedReport{Platform: 200, PlayMillis: 1000, PlayedKiB: 500}, &protocol.Report{PlayMillis: 2000})
		f.ApplyMetadata(gatewaytest.NewMetadata(2, 0))
		unnamed.send(&protocol.PackedReport{Platform: protocol.PlatformIOS, OriginKiB: 5})

		expected := "# HELP chunkpay_gateway_playback_received_bytes_total Bytes by their route. Players report it.\n" +
			"# TYPE chunkpay_gateway_playback_received_bytes_total counter\n"
		for labels, sizes := range map[string][4]int{
			`group="peers",network="198.18.0.0/16",platform="shaka"`: {1, 2, 4, 3},
			`group="peers",network="other",platform="other"`:         {},
			`group="control",network="other",platform="ios"`:         {5},
		} {
			for index, route := range []string{"origin", "local", "external", "turn"} {
				expected += fmt.Sprintf("chunkpay_gateway_playback_received_bytes_total{%s,route=%q} %d\n", labels, route, sizes[index]<<10)
			}
		}
		collector := prometheus.CollectorFunc(f.reports.collectMetrics)
		err := promtestutil.CollectAndCompare(collector, strings.NewReader(expected), "chunkpay_gateway_playback_received_bytes_total")
		testutil.RequireNoError(t, err)
		// The report of release 0.5.0 must not lower the bit rate.
		sums := op.PlaybackSums{PlayMillis: 3000, MeasuredMillis: 1000, PlayedBytes: 500 << 10}
		testutil.RequireEqual(t, "sums of the second viewer", f.GetPlayback().ListTotals()[1].PlaybackSums, sums)
	})
}

func TestNoFieldOfAReportExceedsTheElapsedTime(t *testing.T) {
	// The account has a minute at the start, and another during the test.
	const maxMillis = 2 * 60_000 * budget.ReportingDeviceCount
	const maxBytes, maxCount = maxMillis / 1000 * budget.MaxReportedKiBPerSecond << 10, maxMillis / budget.ReportedEventMillis
	limits := op.PlaybackSums{
		PlayMillis: maxMillis, RebufferMillis: maxMillis, StartupMillis: maxMillis, StartupCount: maxMillis / 1000,
		MeasuredMillis: maxMillis, PlayedBytes: maxBytes, LowBufferMillis: maxMillis, StallCount: maxCount,
		OriginBytes: maxBytes, PeerBytes: maxBytes, LocalBytes: maxBytes, TURNBytes: maxBytes,
		DirectPairCount: maxCount, TURNPairCount: maxCount, FailedPairCount: maxCount,
	}
	for field := range reflect.TypeFor[protocol.Report]().Fields() {
		t.Run(field.Name, func(t *testing.T) {
			runHubTest(t, func(t *testing.T, f *hubFixture) {
				report := protocol.PackedReport{PeerKiB: 1000, PlayMillis: 1000, PlayedKiB: 1000}
				reflect.ValueOf(&report).Elem().FieldByIndex(field.Index).SetUint(math.MaxUint32)
				for range 60 {
					v := f.joinSwarm("mallory")
					v.send(&report, &report)
					v.disconnect()
					f.advanceClock(time.Second)
				}
				totals := f.GetPlayback().ListTotals()
				testutil.RequireEqual(t, "row count", len(totals), 1)
				for index, sum := range totals[0].ListFields() {
					if *sum > *limits.ListFields()[index] || totals[0].LocalBytes+totals[0].TURNBytes > totals[0].PeerBytes {
						t.Fatalf("a minute of false reports added %+v, expected at most %+v", totals[0].PlaybackSums, limits)
					}
				}
			})
		})
	}
}
