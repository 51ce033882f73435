package client

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// A gateway attributes a report to the title of the last announcement before it.
func TestReportIsSentWhileItsTitleIsAnnounced(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		completeExchange()
		f.takeFrames("alice")
		for _, step := range []struct {
			title    string
			expected []protocol.Type
		}{
			{"first", []protocol.Type{protocol.TypeAnnounce, protocol.TypePackedReport}},
			{"second", []protocol.Type{protocol.TypePackedReport, protocol.TypeAnnounce}},
			{"", []protocol.Type{protocol.TypePackedReport, protocol.TypeAnnounce}},
		} {
			client.Report(Report{OriginKiB: 1})
			testutil.RequireNoError(t, client.Announce(Announce{Title: step.title}))
			advanceTime(2 * withdrawalDelay)
			f.requireFrames("alice", step.expected)
		}
	})
}

func TestOnlyAStallOrAFirstReportIsWorthALastFrame(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasReported   bool
		last          Report
		expectedCount int
	}{
		"first report": {false, Report{PlayMillis: 1}, 1},
		"later report": {true, Report{PlayMillis: 1}, 0},
		"later stall":  {true, Report{RebufferMillis: 1}, 1},
		"no playback":  {false, Report{Platform: protocol.PlatformWatch}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				client := f.startClient("alice")
				if testCase.hasReported {
					client.Report(Report{PlayMillis: 1})
				}
				testutil.Must(client.GetBalance(t.Context()))
				f.takeFrames("alice")
				client.Report(testCase.last)
				testutil.RequireNoError(t, client.Close(t.Context()))
				completeExchange()
				testutil.RequireEqual(t, "last frames", len(f.takeFrames("alice")), testCase.expectedCount)
			})
		})
	}
}
