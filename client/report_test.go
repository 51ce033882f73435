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
