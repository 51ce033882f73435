package savings

import (
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/protocol"
)

func TestRelayedBytesSaveNothing(t *testing.T) {
	for name, testCase := range map[string]struct {
		reportedTURNBytes int64
		expectedSaved     float64
	}{"none": {0, 10.48576}, "a quarter": {250, 7.86432}, "more than all": {2000, 0}} {
		usage := &history.Usage{
			Payments:   []history.DayPayments{{TokenCount: 4000}},
			Deliveries: map[int64][]byte{0: encodeDeliveries(op.Delivery{Title: "a", PeerKiB: 1 << 30}, op.Delivery{Title: "b", PeerKiB: 7})},
			Playback:   map[int64][]op.Playback{0: {{PlaybackSums: op.PlaybackSums{PeerBytes: 1000, TURNBytes: testCase.reportedTURNBytes}}}},
		}
		total := testutil.Must(BuildReport(testutil.Must(parseQuery("by=title&cdn_price=10")), []*history.Usage{usage})).Total
		testutil.RequireEqual(t, name+": peer bytes", total.PeerBytes, 4000<<18)
		testutil.RequireEqual(t, name+": relayed bytes", total.TURNBytes, 4000<<18*min(testCase.reportedTURNBytes, 1000)/1000)
		testutil.RequireEqual(t, name+": saved", total.Saved, testCase.expectedSaved)
	}
}

func TestGroupsAreComparedSideBySide(t *testing.T) {
	buildRow := func(isControl bool, platform protocol.Platform, network string, playMillis int64) op.Playback {
		audience := op.Audience{IsControl: isControl, Platform: platform, Network: network}
		return op.Playback{Audience: audience, PlaybackSums: op.PlaybackSums{PlayMillis: playMillis}}
	}
	usage := &history.Usage{Playback: map[int64][]op.Playback{
		0: {buildRow(true, protocol.PlatformShaka, "", 1), buildRow(false, protocol.PlatformShaka, "=A", 2)},
		1: {buildRow(false, protocol.PlatformIOS, "", 4), buildRow(false, protocol.PlatformIOS, "", 8)},
	}}
	for comparison, expected := range map[string]string{
		"":         ",peers,14 ,control,1",
		"day":      "1970-01-01,peers,2 1970-01-01,control,1 1970-01-02,peers,12",
		"platform": "ios,peers,12 shaka,peers,2 shaka,control,1",
		"network":  "'=A,peers,2 other,peers,12 other,control,1",
	} {
		var output strings.Builder
		report := testutil.Must(BuildReport(testutil.Must(parseQuery("compare="+comparison)), []*history.Usage{usage}))
		testutil.RequireNoError(t, report.WriteGroupsCSV(&output))
		header, rows, _ := strings.Cut(strings.ReplaceAll(output.String(), strings.Repeat(",0", 14), ""), "\n")
		testutil.RequireEqual(t, "rows of "+comparison, strings.Join(strings.Fields(rows), " "), expected)
		if !strings.HasPrefix(header, "label,group,play_ms,rebuffer_ms,") || strings.Count(header, ",") != 16 {
			t.Errorf("the header is %q, expected the labels and 15 sums", header)
		}
	}
}
