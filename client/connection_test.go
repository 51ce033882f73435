package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

func TestNewRefusesInvalidConfig(t *testing.T) {
	for expectedText, change := range map[string]func(*Config){
		"Config.Login": func(config *Config) { config.Login = nil },

		"Policy.ChainLength is": withPolicy(Policy{ChainLength: -1}),
	} {
		_, err := New((&fixture{newFakeService(), t}).buildConfig("alice", change))
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected one that contains %q", err, expectedText)
		}
	}
}

func TestFirstCommitmentTakesTwoFrames(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		uploader := f.startClient("uploader")
		candidate := f.buildCandidate(uploader)
		var joiner *Client
		var opens []OpenEvent
		released := make(chan struct{})
		joiner = f.startClient("joiner", func(config *Config) {
			config.Login = func(context.Context) (string, error) { <-released; return "joiner", nil }
			config.Observer.Open = func(event OpenEvent) { opens = append(opens, event) }
			config.Handlers.Peers = func([]Candidate) {
				for range 2 {
					if _, err := joiner.Offer(candidate, []byte("offer"), 0, nil); err != nil {
						t.Error(err)
					}
				}
			}
		})
		testutil.RequireNoError(t, joiner.Announce(Announce{Title: "title"}))
		joiner.FindPeers(6)
		close(released)
		completeExchange()
		f.requireFrames("joiner",
			[]protocol.Type{protocol.TypeHello, protocol.TypeAcceptExtensions, protocol.TypeAnnounce, protocol.TypeFindPeers},
			[]protocol.Type{protocol.TypeSignal, protocol.TypeSignal, protocol.TypeOpen})
		if len(opens) != 2 || !opens[0].First || opens[1].First {
			t.Errorf("open events are %+v, expected two, of which one is First", opens)
		}
	})
}

func TestIdleClientOnlyAnswersPings(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		f.takeFrames("alice")
		advanceTime(3*protocol.HeartbeatInterval + time.Second)
		pong := []protocol.Type{protocol.TypePong}
		f.requireFrames("alice", pong, pong, pong)
		testutil.RequireEqual(t, "Connections", client.Stats().Connections, 1)
	})
}

func TestAnnounceWaitsForAFrameUnlessSignificant(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		announce := Announce{Title: "title", ChunksPerMinute: 240, SpareKbps: 100}
		testutil.RequireNoError(t, client.Announce(announce))
		completeExchange()
		f.takeFrames("alice")

		announce.SpareKbps = 200
		testutil.RequireNoError(t, client.Announce(announce))
		client.Report(Report{PeerKiB: 1})
		advanceTime(30 * time.Second)
		f.requireFrames("alice")

		announce.Position = 5000
		testutil.RequireNoError(t, client.Announce(announce))
		advanceTime(ExchangeInterval - 31*time.Second)
		f.requireFrames("alice")
		advanceTime(time.Second)
		f.requireFrames("alice", []protocol.Type{protocol.TypeAnnounce, protocol.TypePackedReport})
		published := f.findConn(client).Announce
		testutil.RequireEqual(t, "extrapolated position", published.Position, 5099)
		testutil.RequireEqual(t, "nonce", published.Nonce, client.Handle().Nonce)

		announce.Position, announce.SpareKbps = 5099, 300
		testutil.RequireNoError(t, client.Announce(announce))
		for range 2 {
			client.FlushAnnounce()
			completeExchange()
		}
		f.requireFrames("alice", []protocol.Type{protocol.TypeAnnounce})
	})
}

func TestNewTitleKeepsTheConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		for index := range 8 {
			title := fmt.Sprint("title-", index)
			testutil.RequireNoError(t, client.Announce(Announce{Title: title}))
			completeExchange()
			testutil.RequireEqual(t, "announced title", f.findConn(client).Announce.Title, title)
		}
		testutil.RequireEqual(t, "dial count", f.countDials(), 1)
	})
}

func TestOversizedTitleIsRefused(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		requireCode(t, f.startClient("alice").Announce(Announce{Title: strings.Repeat("x", 129)}), protocol.CodeTooLarge)
	})
}

func TestAudienceReturnsSpreadOutAfterAnOutage(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		clients := make([]*Client, 200)
		for index := range clients {
			clients[index] = f.startClient(fmt.Sprint("viewer-", index))
		}
		f.Update(func() {
			f.RefuseDial = func(string) bool { return true }
			for _, conn := range f.Conns {
				conn.Close()
			}
		})
		advanceTime(time.Minute)
		f.Update(func() { f.RefuseDial, f.Dials = nil, nil })
		advanceTime(time.Second)
		if dialCount := f.countDials(); dialCount > len(clients)/8 {
			t.Errorf("%d of %d clients returned in the first second", dialCount, len(clients))
		}
		advanceTime(ExchangeInterval)
		for index, client := range clients {
			testutil.RequireEqual(t, fmt.Sprint("Connected of client ", index), client.Connected(), true)
		}
	})
}

func TestClientFindsTheOnlyLiveGateway(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		directory := new(Directory)
		for index := range 20 {
			directory.Gateways = append(directory.Gateways, fmt.Sprint("gateway:", index))
		}
		// Only the last gateway that the client finds is live.
		refused := map[string]bool{}
		f.RefuseDial = func(address string) bool {
			refused[address] = refused[address] || len(refused) < len(directory.Gateways)-1
			return refused[address]
		}
		client := f.startClient("alice", func(config *Config) { config.Directory = StaticDirectory(directory) })
		testutil.RequireEqual(t, "dials in the first round", f.countDials(), 1+timing.MaxImmediateRetries)
		advanceTime(10 * time.Minute)
		testutil.RequireEqual(t, "Connected", client.Connected(), true)
	})
}

func TestReconnectHonoursTheRetryTime(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		f.interceptNext(1, protocol.TypeHello, &Error{Reason: protocol.CodeGatewayFull, RetryAfterMillis: 20_000}, false)
		client := f.startClient("alice")
		testutil.RequireNoError(t, client.WaitConnected(t.Context()))
		if delay := f.Dials[1].At.Sub(f.Dials[0].At); delay < 20*time.Second || f.Dials[1].Address == f.Dials[0].Address {
			t.Errorf("dials are %v, expected another gateway after at least 20 s", f.Dials)
		}
	})
}

func TestWaitConnectedReportsAnInvalidLogin(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		requireCode(t, f.startClient("invalid").WaitConnected(t.Context()), CodeUnauthenticated)
	})
}

func TestExpiredLoginIsRefreshedOnTheSameConnection(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		loginCount := 0
		client := f.startClient("alice", func(config *Config) {
			config.Login = func(context.Context) (string, error) { loginCount++; return fmt.Sprint("alice/", loginCount), nil }
		})
		f.takeFrames("alice")
		f.findConn(client).Push(protocol.NewError(protocol.CodeLoginExpired))
		completeExchange()
		testutil.RequireEqual(t, "token", fakeservice.DecodeMessage[protocol.Hello](f.takeFrames("alice")[0].Messages[0]).LoginToken, "alice/2")
		testutil.RequireEqual(t, "Connections", client.Stats().Connections, 1)
	})
}

func TestOpenIsRepeatedUnchanged(t *testing.T) {
	for name, testCase := range map[string]struct {
		refusal             *Error
		dropReply           bool
		dialDelay           time.Duration
		expectedDelay       time.Duration
		expectedConnections int64
	}{
		"retry time": {&Error{Reason: protocol.CodeOverloaded, RetryAfterMillis: 3000}, false, 0, 3 * time.Second, 1},
		"lost reply": {nil, true, 0, timing.FailoverDelay, 2},
		"slow dial":  {nil, true, 5 * time.Second, timing.FailoverDelay + 5*time.Second, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, f *fixture) {
				var event OpenEvent
				downloader := f.startClient("downloader", func(config *Config) { config.Observer.Open = func(e OpenEvent) { event = e } })
				uploader := f.startClient("uploader")
				f.setDialDelay(testCase.dialDelay)
				f.interceptNext(1, protocol.TypeOpen, testCase.refusal, testCase.dropReply)
				downloader.NewPayer(f.buildCandidate(uploader), nil)
				advanceTime(2 * timing.ReplyTimeout)

				var bodies [][]byte
				for _, frame := range f.takeFrames("downloader") {
					if index := slices.Index(frame.ListTypes(), protocol.TypeOpen); index >= 0 {
						bodies = append(bodies, frame.Messages[index].Body())
					}
				}
				if len(bodies) != 2 || !bytes.Equal(bodies[0], bodies[1]) {
					t.Fatalf("opens are %x, expected two equal ones", bodies)
				}
				if event.Code != CodeOK || event.AttemptCount != 2 || event.Latency() < testCase.expectedDelay {
					t.Errorf("event is %+v, expected success in 2 attempts after at least %v", event, testCase.expectedDelay)
				}
				testutil.RequireEqual(t, "chain count", len(f.Chains), 1)
				testutil.RequireEqual(t, "Connections", downloader.Stats().Connections, testCase.expectedConnections)
			})
		})
	}
}

func TestCallOutcomes(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		client := f.startClient("alice")
		f.interceptNext(1, protocol.TypeGetBalance, protocol.NewError(protocol.CodeUnavailable), false)
		requireCode(t, client.CallOnce(t.Context(), &protocol.GetBalance{}, new(Balance)), protocol.CodeUnavailable)
		f.interceptNext(1, protocol.TypeGetBalance, nil, true)
		requireCode(t, client.CallOnce(t.Context(), &protocol.GetBalance{}, new(Balance)), CodeUnknown)
		requireCode(t, client.Call(t.Context(), &protocol.GetBalance{}, new(Spent)), CodeUnknown)
		requireCode(t, client.Call(t.Context(), &Signal{Payload: make([]byte, protocol.MaxFrameSize)}, nil), protocol.CodeTooLarge)

		client.Disconnect(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.GetBalance(ctx)
		requireCode(t, err, CodeUnknown)
		requireError(t, err, context.DeadlineExceeded)
		requireError(t, client.SendSignal(0, SignalAnswer, nil), ErrDisconnected)

		balance, err := client.GetBalance(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "Allowance", balance.Allowance, testFunds)
	})
}

func TestSignalsAreSplitAtTheFrameLimit(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture) {
		var received []byte
		receiver := f.startClient("receiver", func(config *Config) {
			config.Handlers.Signal = func(signal Signal) { received = append(received, signal.Payload[0]) }
		})
		sender, peer := f.startClient("sender"), f.findConn(receiver).ID
		for index := range byte(maxQueuedSignals) {
			testutil.RequireNoError(t, sender.SendSignal(peer, SignalAnswer, bytes.Repeat([]byte{index}, protocol.MaxSignalSize)))
		}
		requireCode(t, sender.SendSignal(peer, SignalAnswer, nil), protocol.CodeOverloaded)
		advanceTime(time.Second)
		if len(received) != maxQueuedSignals || !slices.IsSorted(received) {
			t.Errorf("received %v, expected %d signals in order", received, maxQueuedSignals)
		}
	})
}

func TestCacheDirectoryKeepsTheLastResult(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *fixture) {
		callCount, directory := 0, new(Directory)
		source := CacheDirectory(func(context.Context) (*Directory, error) {
			if callCount++; callCount == 2 {
				return directory, nil
			}
			return nil, ErrDisconnected
		}, time.Minute)
		_, err := source(t.Context())
		requireError(t, err, ErrDisconnected)
		for _, expectedCallCount := range []int{2, 2, 3, 3} {
			result, err := source(t.Context())
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "directory", result, directory)
			testutil.RequireEqual(t, "call count", callCount, expectedCallCount)
			advanceTime(40 * time.Second)
		}
	})
}

// FuzzGatewayFrame checks that no frame from a gateway stops a client for good,
// except a login to another account.
func FuzzGatewayFrame(fuzzer *testing.F) {
	for _, message := range []Message{
		&Signal{Kind: protocol.SignalRelease, Payload: []byte{1}}, protocol.NewError(protocol.CodeLoginExpired), &protocol.Ping{},
		&protocol.Opened{Results: make([]protocol.OpenResult, 1)}, &protocol.Opened{}, &Welcome{Account: deriveAccount("alice")},
	} {
		// Request 3 is the pending Open.
		fuzzer.Add(protocol.AppendMessage(nil, 3, message))
		fuzzer.Add(protocol.AppendMessage(nil, 0, message)[1:])
	}
	fuzzer.Fuzz(func(t *testing.T, frame []byte) {
		runSimulated(t, func(t *testing.T, f *fixture) {
			client := f.startClient("alice")
			f.interceptNext(1, protocol.TypeOpen, nil, true)
			client.NewPayer(f.buildCandidate(client), nil)
			completeExchange()
			f.findConn(client).Output <- frame
			completeExchange()
			if _, err := client.GetBalance(t.Context()); err != nil {
				requireError(t, err, ErrWalletAccount)
			}
		})
	})
}
