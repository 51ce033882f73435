package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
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

func TestSlowReplyPausesNewPairs(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var searchCount atomic.Int32
		downloader := f.startClient("downloader", func(config *Config) { config.Handlers.Peers = func([]Candidate) { searchCount.Add(1) } })
		uploader := f.startClient("uploader")
		pair := f.startPair(downloader, uploader)
		f.setReplyDelay(time.Second)
		requireBalanceRead(t, downloader)
		f.setReplyDelay(0)

		_, err := downloader.Offer(f.buildCandidate(uploader), nil, 0, nil)
		requireCode(t, err, protocol.CodeOverloaded)
		refusal, _ := errors.AsType[*Error](err)
		downloader.FindPeers(1)
		// The pause must not delay the next chain of an existing pair.
		pair.transferChunks(250)
		completeExchange()
		pair.transferChunks(50)
		advanceTime(refusal.RetryAfter() - time.Second)
		testutil.RequireEqual(t, "searches during the pause", searchCount.Load(), 0)

		advanceTime(time.Second)
		testutil.RequireEqual(t, "searches after the pause", searchCount.Load(), 1)
		_, err = downloader.Offer(f.buildCandidate(uploader), nil, 0, nil)
		testutil.RequireNoError(t, err)
	})
}

func TestOverdueRequestPausesNewPairs(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		f.startPair(downloader, uploader)
		f.interceptNext(1, protocol.TypeOpen, nil, true)
		_, err := downloader.Offer(f.buildCandidate(uploader), nil, 0, nil)
		testutil.RequireNoError(t, err)
		advanceTime(2 * congestedReplyDelay)
		_, err = downloader.Offer(f.buildCandidate(uploader), nil, 0, nil)
		requireCode(t, err, protocol.CodeOverloaded)
	})
}

func TestOverloadedReplyPausesNewPairs(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		downloader, uploader := f.startClient("downloader"), f.startClient("uploader")
		f.startPair(downloader, uploader)
		f.interceptNext(1, protocol.TypeGetBalance, &Error{Reason: protocol.CodeOverloaded, RetryAfterMillis: 250}, false)
		requireBalanceRead(t, downloader)
		_, err := downloader.Offer(f.buildCandidate(uploader), nil, 0, nil)
		requireCode(t, err, protocol.CodeOverloaded)
	})
}

func TestLongRoundTripAndFirstPairAreNotPaused(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		candidate, joiner := f.buildCandidate(f.startClient("uploader")), f.startClient("joiner")
		f.setReplyDelay(time.Second)
		distant := f.startClient("distant")
		advanceTime(2 * time.Second)
		distant.NewPayer(candidate, nil)
		for _, client := range []*Client{distant, joiner} {
			requireBalanceRead(t, client)
			_, err := client.Offer(candidate, nil, 0, nil)
			testutil.RequireNoError(t, err)
		}
	})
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
		advanceTime(dialTimeout + findRetryLimit(acceptedDialPackets))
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

func TestBacklogWaitsOnlyWhileCongestionLasts(t *testing.T) {
	for laterReplyDelay, expectedDelay := range map[time.Duration]time.Duration{0: 0, 2 * time.Second: 20 * time.Second} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			client := f.startClient("alice")
			f.setDialDelay(time.Hour)
			f.setReplyDelay(10 * time.Second)
			requireBalanceRead(t, client)
			f.setReplyDelay(laterReplyDelay)
			f.takeFrames("alice")
			start := time.Now()
			testutil.RequireNoError(t, client.Announce(Announce{Title: "title"}))
			advanceTime(30 * time.Second)
			frames := f.takeFrames("alice")
			testutil.RequireEqual(t, "frame count", len(frames), 2)
			testutil.RequireEqual(t, "type after the probe", frames[1].ListTypes()[0], protocol.TypeAnnounce)
			testutil.RequireEqual(t, "delay", frames[1].At.Sub(start).Round(time.Second), expectedDelay)
		})
	}
}

func TestLongestPausesOfBacklogsDiffer(t *testing.T) {
	var delays []time.Duration
	for range 20 {
		runSimulated(t, func(t *testing.T, f *fixture) {
			client := f.startClient("alice", func(config *Config) { config.Dialer = queuedDialer{config.Dialer, time.Second} })
			f.setDialDelay(time.Hour)
			f.setReplyDelay(28 * time.Second)
			requireBalanceRead(t, client)
			f.takeFrames("alice")
			start := time.Now()
			testutil.RequireNoError(t, client.Announce(Announce{Title: "title"}))
			advanceTime(ExchangeInterval + time.Second)
			for _, frame := range f.takeFrames("alice") {
				if slices.Contains(frame.ListTypes(), protocol.TypeAnnounce) {
					delays = append(delays, frame.At.Sub(start))
					break
				}
			}
		})
	}
	if len(delays) < 20 || slices.Min(delays) < ExchangeInterval/4 || slices.Max(delays)-slices.Min(delays) < ExchangeInterval/4 {
		t.Errorf("the pauses are %v, expected a spread between a quarter of %v and all of it", delays, ExchangeInterval)
	}
}

// queuedDialer returns connections whose TCP reports queueDelay.
type queuedDialer struct {
	Dialer
	queueDelay time.Duration
}

type queuedConn struct {
	Conn
	queueDelay time.Duration
}

func (d queuedDialer) Dial(ctx context.Context, address string) (Conn, error) {
	conn, err := d.Dialer.Dial(ctx, address)
	return queuedConn{conn, d.queueDelay}, err
}

func (c queuedConn) readQueueDelay() time.Duration { return c.queueDelay }

func TestLongRoundTripOfTCPReplacesTheProbe(t *testing.T) {
	for queueDelay, expectedType := range map[time.Duration]protocol.Type{20 * time.Millisecond: protocol.TypeGetBalance, 500 * time.Millisecond: protocol.TypeAnnounce} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			client := f.startClient("alice", func(config *Config) { config.Dialer = queuedDialer{config.Dialer, queueDelay} })
			f.setDialDelay(time.Hour)
			f.setReplyDelay(10 * time.Second)
			requireBalanceRead(t, client)
			f.takeFrames("alice")
			testutil.RequireNoError(t, client.Announce(Announce{Title: "title"}))
			advanceTime(30 * time.Second)
			testutil.RequireEqual(t, "type after the late reply", f.takeFrames("alice")[0].ListTypes()[0], expectedType)
		})
	}
}

func TestLongQueuePausesPairingForLonger(t *testing.T) {
	for queueDelay, isPaused := range map[time.Duration]bool{20 * time.Millisecond: false, 500 * time.Millisecond: true} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			client := f.startClient("alice", func(config *Config) { config.Dialer = queuedDialer{config.Dialer, queueDelay} })
			client.mutex.Lock()
			client.pairing.hasCommitment = true
			client.mutex.Unlock()
			f.setDialDelay(time.Hour)
			f.setReplyDelay(10 * time.Second)
			requireBalanceRead(t, client)
			f.setReplyDelay(0)
			isOfferRefused := func() bool {
				client.mutex.Lock()
				defer client.mutex.Unlock()
				return client.connection.checkPairing(time.Now()) != nil
			}
			advanceTime(maxQueuedPairingPause/4 - time.Second)
			testutil.RequireEqual(t, "paused after a minute", isOfferRefused(), isPaused)
			advanceTime(maxQueuedPairingPause)
			testutil.RequireEqual(t, "paused in the end", isOfferRefused(), false)
		})
	}
}

func TestLongWaitForAdmissionPausesTheFirstPairs(t *testing.T) {
	for _, testCase := range []struct {
		name               string
		isSilent, isPaused bool
		duration           time.Duration
	}{{"timeouts", true, true, 5 * time.Minute}, {"one slow dial", true, false, 10 * time.Second}, {"refusals", false, false, 5 * time.Minute}} {
		runSimulated(t, func(t *testing.T, f *fixture) {
			endTime := time.Now().Add(testCase.duration)
			f.RefuseDial = func(string) bool { return time.Now().Before(endTime) }
			if testCase.isSilent {
				f.setDialDelay(2 * slowFailureTime)
			}
			var searchCount atomic.Int32
			client := f.startClient("alice", func(config *Config) { config.Handlers.Peers = func([]Candidate) { searchCount.Add(1) } })
			testutil.RequireNoError(t, client.Announce(Announce{Title: "title"}))
			client.FindAndFundPeers(12, 3)
			requireBalanceRead(t, client)
			advanceTime(maxQueuedPairingPause/4 - 2*time.Second)
			testutil.RequireEqual(t, testCase.name+": the search is paused", searchCount.Load() == 0, testCase.isPaused)
			advanceTime(maxQueuedPairingPause)
			testutil.RequireEqual(t, testCase.name+": searches in the end", searchCount.Load(), 1)
		})
	}
}
