package client

import (
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

func TestFramesThatNobodyWaitsForFollowThePollTime(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.PollInterval = 160 * time.Millisecond
		uploader := f.startClient("uploader")
		pair := f.startPair(f.startClient("downloader"), uploader)
		testutil.Must(uploader.GetBalance(t.Context()))
		f.takeFrames("uploader")
		for range 300 {
			pair.transferChunks(1)
			advanceTime(2345 * time.Millisecond)
		}
		frames := f.takeFrames("uploader")
		if len(frames) < 12 {
			t.Fatalf("the uploader sent %d frames in 700 s, expected one in each period", len(frames))
		}
		for _, frame := range frames {
			testutil.RequireEqual(t, "time after the poll", frame.At.Sub(frame.At.Truncate(f.PollInterval)), 0)
			query := frame.Messages[len(frame.Messages)-1]
			fakeservice.DecodeMessage[protocol.GetPollTime](query)
		}
	})
}

func TestOnlyARequestOfTheSlowLaneWaitsForThePollTime(t *testing.T) {
	for name, testCase := range map[string]struct {
		start           func(viewer *Client)
		expectedToDelay bool
	}{
		"search":  {func(viewer *Client) { viewer.FindPeers(1) }, true},
		"join":    {func(viewer *Client) { viewer.FindAndFundPeers(1, 1) }, false},
		"suspend": {(*Client).Suspend, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				f.PollInterval = 160 * time.Millisecond
				downloader := f.startClient("downloader")
				f.startPair(downloader, f.startClient("uploader")).transferChunks(1)
				pollAt := time.Now().Truncate(f.PollInterval).Add(2 * f.PollInterval)
				advanceTime(time.Until(pollAt) - 50*time.Millisecond)
				f.takeFrames("downloader")
				testCase.start(downloader)
				advanceTime(time.Second)
				testutil.RequireEqual(t, "frame leaves at the poll time", f.takeFrames("downloader")[0].At.Equal(pollAt), testCase.expectedToDelay)
			})
		})
	}
}
