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

func TestLastReportIsWorthAFrameOnlyForAStallOrOutsideASwarm(t *testing.T) {
	for name, testCase := range map[string]struct {
		title         string
		last          Report
		expectedCount int
	}{
		"playback outside a swarm": {"", Report{PlayMillis: 1}, 1},
		"playback in a swarm":      {"finale", Report{PlayMillis: 1}, 0},
		"stall in a swarm":         {"finale", Report{RebufferMillis: 1}, 1},
		"no playback":              {"", Report{Platform: protocol.PlatformWatch}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				client := f.startClient("alice")
				testutil.RequireNoError(t, client.Announce(Announce{Title: testCase.title}))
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
