package report

import (
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// buildNetworkReport returns the report of a run of internet.json in which each second has counts. The
// network has lag for 10 s, and none in the rest of the run.
func buildNetworkReport(counts map[measure.Counter]int64, lag time.Duration) *Report {
	const secondCount = 600
	recorder := measure.NewRecorder(secondCount)
	recorder.SetStart(start)
	for second := range secondCount {
		at := start.Add(time.Duration(second) * time.Second)
		if second >= 100 && second < 110 {
			recorder.AddSample(at, measure.NetworkLag, lag)
		} else {
			recorder.AddSample(at, measure.NetworkLag, 0)
		}
		for counter, count := range counts {
			recorder.AddCountAt(at, counter, count)
		}
	}
	return Build(Run{Driver: "sim", Workload: testutil.Must(workload.Load("internet"))}, recorder.CopyMeasurements())
}

func TestPlaybackFiguresOfANetwork(t *testing.T) {
	playback := buildNetworkReport(map[measure.Counter]int64{
		measure.SettledMillis: 1000, measure.LowBufferMillis: 250, measure.OffersAnswered: 4, measure.OffersConnected: 3,
		measure.PairBytes: 800, measure.SameISPBytes: 100, measure.PlayedBytes: 1, measure.WatchingViewers: 2,
		measure.UploadCapacityKbps: 7800,
	}, 0).Playback
	testutil.RequireEqual(t, "low_buffer_fraction", *playback.LowBufferFraction, 0.25)
	testutil.RequireEqual(t, "connect_fraction", *playback.ConnectFraction, 0.75)
	testutil.RequireEqual(t, "same_isp_fraction", *playback.SameISPFraction, 0.125)
	testutil.RequireEqual(t, "peer_share_bound in percent", int(*playback.PeerShareBound*100+0.5), 50)

	playback = buildNetworkReport(nil, 0).Playback
	if playback.LowBufferFraction != nil || playback.ConnectFraction != nil || playback.SameISPFraction != nil {
		t.Errorf("figures that were not measured are not nil: %+v", playback)
	}
}

func TestSummaryWarnsOfNetworkLag(t *testing.T) {
	for lag, expected := range map[time.Duration]bool{2 * time.Millisecond: false, 20 * time.Millisecond: true} {
		var summary strings.Builder
		buildNetworkReport(nil, lag).WriteSummary(&summary)
		if hasWarning := strings.Contains(summary.String(), "short of CPU"); hasWarning != expected {
			t.Errorf("with a lag of %v, the warning is present: %t, expected %t\n%s", lag, hasWarning, expected, &summary)
		}
	}
}
