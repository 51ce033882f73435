package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/timing"
)

func (f *fixture) setReplyDelay(delay time.Duration) { f.Update(func() { f.ReplyDelay = delay }) }

func (f *fixture) setDialDelay(delay time.Duration) {
	f.Update(func() { f.DialDelays = map[string]time.Duration{"a:1": delay, "b:1": delay} })
}

func requireBalanceRead(t *testing.T, client *Client) {
	t.Helper()
	_, err := client.GetBalance(t.Context())
	testutil.RequireNoError(t, err)
}

func TestDialsBecomeRareWhileTheyTimeOut(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.DialDelays = map[string]time.Duration{"a:1": time.Hour, "b:1": time.Hour}
		client := f.startClient("alice")
		advanceTime(time.Hour)
		if dialCount := f.countDials(); dialCount > 30 {
			t.Errorf("%d dials in an hour, expected at most 30", dialCount)
		}
		f.Update(func() { f.DialDelays = nil })
		advanceTime(timing.DialTimeout + timing.FindRetryLimit(timing.AcceptedDialPackets))
		testutil.RequireEqual(t, "Connected", client.Connected(), true)
	})
}

func TestClientConnectsThroughALongQueue(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.setDialDelay(24 * time.Second)
		client := f.startClient("alice")
		advanceTime(2 * time.Minute)
		testutil.RequireEqual(t, "Connected", client.Connected(), true)
	})
}

func TestSilentGatewaysDoNotHideALiveOne(t *testing.T) {
	for liveIndex := range 3 {
		runSimulated(t, func(t *testing.T, f *fixture) {
			f.DialDelays = map[string]time.Duration{"gateway:0": time.Hour, "gateway:1": time.Hour, "gateway:2": time.Hour}
			delete(f.DialDelays, fmt.Sprint("gateway:", liveIndex))
			client := f.startClient("alice", func(config *Config) { config.Directory = StaticGateways("gateway:0", "gateway:1", "gateway:2") })
			advanceTime(40 * time.Second)
			testutil.RequireEqual(t, fmt.Sprint("Connected with live gateway ", liveIndex), client.Connected(), true)
		})
	}
}
