package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/wire"
)

func TestFailedLoginEndsTheConnection(t *testing.T) {
	for name, testCase := range map[string]struct {
		frame        []byte
		expectedCode wire.Code
	}{
		"forged token":    {buildFrame(newHello("forged"), &wire.GetBalance{}), wire.CodeUnauthenticated},
		"no Hello":        {buildFrame(&wire.GetBalance{}), wire.CodeUnauthenticated},
		"other version":   {[]byte{byte(wire.TypeHello), 1, 0, 0, 0, 2, 0, 2, 0}, wire.CodeUnsupportedVersion},
		"truncated frame": {buildFrame(newHello("alice"))[:10], wire.CodeMalformed},
		"oversized token": {buildFrame(newHello(string(make([]byte, wire.MaxLoginTokenSize+1)))), wire.CodeTooLarge},
	} {
		t.Run(name, func(t *testing.T) {
			runHubTest(t, func(t *testing.T, f *hubFixture) {
				v := f.connect()
				v.sendBytes(testCase.frame)
				v.expectRefusal(testCase.expectedCode)
				v.expectClosed(true)
				if len(f.submissions) > 0 {
					t.Errorf("%d requests reached the ledger, expected none", len(f.submissions))
				}
			})
		})
	}
}

func TestLoginNeedsMetadata(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		f.metadata = nil
		v := f.connect()
		v.send(newHello("alice"))
		v.expectRefusal(wire.CodeUnavailable)
	})
}

func TestLedgerRequestsAreForwardedUnchangedUnderTheLoginAccount(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		v, account := f.connect(), deriveTestAccount("alice")
		otherShard := (account.Shard(16) + 1) % 16
		frame := buildFrame(newHello("alice"), &wire.GetBalance{}, &wire.Redeem{Shard: otherShard})
		v.sendBytes(frame)
		v.expect(&wire.Welcome{})
		for index, expectedShard := range []uint16{account.Shard(16), otherShard} {
			request := f.submissions[index]
			if request.shard != expectedShard || request.account != account || !bytes.Equal(request.message, splitFrame(t, frame)[index+1]) {
				t.Errorf("submission %d = %+v, expected shard %d and account %v", index, request, expectedShard, account)
			}
		}
		f.answerSubmissions(&wire.Balance{Cash: 7})
		var balance wire.Balance
		if requestID := v.expect(&balance); requestID != 2 || balance.Cash != 7 {
			t.Errorf("reply has request ID %d and cash %d, expected 2 and 7", requestID, balance.Cash)
		}
	})
}

func TestReplyDoesNotReachTheNextViewerOfASlot(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		alice := f.joinSwarm("alice")
		alice.send(&wire.GetBalance{})
		alice.disconnect()
		bob := f.joinSwarm("bob")
		f.answerSubmissions(&wire.Balance{})
		bob.expectNothing()
	})
}

func TestInvalidMessageIsRefusedAndTheConnectionContinues(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		v := f.joinSwarm("alice")
		for _, messageType := range []wire.Type{0, wire.TypeWelcome, wire.TypeAnnounce, wire.TypeSignal, wire.TypeRedeem, wire.TypeOpened, 64, 255} {
			v.sendBytes(wire.BeginMessage(nil, messageType, 9))
			v.expectRefusal(wire.CodeMalformed)
		}
		v.send(&wire.Redeem{Shard: 16}, &wire.Signal{Kind: wire.SignalGone})
		v.expectRefusal(wire.CodeInvalidArgument)
		v.expectRefusal(wire.CodeInvalidArgument)
		v.expectClosed(false)
		if len(f.submissions) > 0 {
			t.Errorf("%d requests reached the ledger, expected none", len(f.submissions))
		}
		v.sendBytes(bytes.Repeat(wire.BeginMessage(nil, 255, 9), maxUnmeteredRequests))
		v.expectClosed(true)
	})
}

func TestPendingLedgerRequestsAreBounded(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		v := f.joinSwarm("alice")
		v.send(slices.Repeat([]wire.Message{&wire.GetBalance{}}, maxPendingLedgerRequests+1)...)
		v.expectRefusal(wire.CodeOverloaded)
		// The replies exceed one frame, which fakeViewer.sendFrame checks.
		f.answerSubmissions(wire.Errorf(wire.CodeUnknown, "%600s", ""))
		if len(v.received) != maxPendingLedgerRequests {
			t.Errorf("received %d replies, expected %d", len(v.received), maxPendingLedgerRequests)
		}
	})
}

func TestLedgerRateLimitSurvivesReconnection(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		for range f.settings.LedgerRequests.Burst {
			v := f.joinSwarm("alice")
			v.send(&wire.GetBalance{})
			v.expectNothing()
			v.disconnect()
		}
		v := f.connect()
		v.send(newHello("alice"), &wire.GetBalance{})
		v.expect(&wire.Welcome{})
		time.Sleep(v.expectRefusal(wire.CodeRateLimited))
		v.send(&wire.GetBalance{})
		v.expectNothing()

		v.disconnect()
		f.advanceClock(time.Minute)
		if count := len(f.accounts.accounts); count != 0 {
			t.Errorf("%d accounts remain a minute after the last connection, expected none", count)
		}
	})
}

func TestConnectionsPerAccountAreBounded(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		for range f.settings.MaxAccountConnections {
			f.joinSwarm("alice")
		}
		v := f.connect()
		v.send(newHello("alice"))
		v.expectRefusal(wire.CodeRateLimited)
		v.expectClosed(true)
	})
}

func TestExpiredLoginIsRefusedUntilRefreshed(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		f.advanceClock(testLoginLifetime+10*time.Second, alice, bob)
		alice.received = slices.DeleteFunc(alice.received, func(m wire.RawMessage) bool { return m.Type() == wire.TypePing })
		alice.expectRefusal(wire.CodeLoginExpired)
		alice.send(&wire.GetBalance{}, newHello("bob"), newHello("alice"), &wire.GetBalance{})
		alice.expectRefusal(wire.CodeLoginExpired)
		alice.expectRefusal(wire.CodeForbidden)
		alice.expect(&wire.Welcome{})
		if len(f.submissions) != 1 || f.submissions[0].message.RequestID() != 4 {
			t.Errorf("submissions = %+v, expected only request 4", f.submissions)
		}
		alice.expectCandidateCount(0)

		f.advanceClock(loginGraceSeconds*time.Second, alice, bob)
		alice.expectClosed(false)
		bob.expectClosed(true)
	})
}

func TestTimeouts(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		anonymous, silent, responsive := f.connect(), f.joinSwarm("alice"), f.joinSwarm("bob")
		f.advanceClock(wire.HeartbeatInterval-time.Second, anonymous)
		anonymous.expectRefusal(wire.CodeUnauthenticated)
		silent.expectNothing()

		f.advanceClock(10 * time.Second)
		silent.expect(&wire.Ping{})
		responsive.expect(&wire.Ping{})
		responsive.send(&wire.Pong{})
		f.advanceClock(30 * time.Second)
		silent.expectNothing()
		silent.expectClosed(true)
		responsive.expectClosed(false)

		unused := f.connect()
		f.advanceClock(wire.LoginTimeout + 8*time.Second)
		unused.expectRefusal(wire.CodeUnauthenticated)
		unused.expectClosed(true)
	})
}

func TestRolloutChangeReachesConnectedViewers(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		var viewers []*fakeViewer
		for index := range 200 {
			viewers = append(viewers, f.joinSwarm(fmt.Sprint("viewer-", index)))
		}
		f.applyMetadata(newTestMetadata(2, 50))
		if count := f.tracker.UploaderCount(); count < 70 || count > 130 {
			t.Errorf("%d of 200 uploaders remain at 50%%", count)
		}
		f.applyMetadata(newTestMetadata(3, 0))
		for _, v := range viewers {
			var welcome wire.Welcome
			if v.expect(&welcome); welcome.PeersEnabled {
				t.Fatal("Welcome has PeersEnabled at 0%")
			}
			v.send(newAnnounce("finale"), newOffer(viewers[0]), &wire.Redeem{})
			v.expectRefusal(wire.CodeDisabled)
			v.expectSignal(wire.SignalGone)
			v.expectNothing()
		}
		if len(f.submissions) != len(viewers) {
			t.Errorf("%d redemptions reached the ledger, expected %d", len(f.submissions), len(viewers))
		}
	})
}

func TestOutputWaitsBrieflyForRelatedReplies(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.holdTime = 100 * time.Millisecond
		payer, uploader := f.joinSwarm("alice"), f.joinSwarm("bob")
		payer.frameCount = 0
		payer.send(newOffer(uploader), &wire.Open{})
		f.answerSubmissions(&wire.Opened{})
		payer.expectNothing()
		uploader.send(&wire.Signal{Peer: uploader.expectSignal(wire.SignalOffer).Peer, Kind: wire.SignalAnswer})
		payer.expect(&wire.Opened{})
		payer.expectSignal(wire.SignalAnswer)
		if payer.frameCount != 1 {
			t.Errorf("the replies took %d frames, expected 1", payer.frameCount)
		}

		// Neither a missing answer nor later requests extend the wait.
		payer.send(newOffer(uploader), &wire.Open{})
		f.answerSubmissions(&wire.Opened{})
		time.Sleep(f.holdTime / 2)
		payer.send(newOffer(uploader))
		payer.expectNothing()
		time.Sleep(f.holdTime / 2)
		payer.send(newOffer(uploader))
		payer.expect(&wire.Opened{})
	})
}

func TestLastLedgerReplyDoesNotWaitForAFlush(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		v := f.joinSwarm("alice")
		f.scheduleFlush = func() {}
		v.send(&wire.GetBalance{})
		f.answerSubmissions(&wire.Balance{})
		v.expect(&wire.Balance{})
	})
}

func FuzzReceiveFrame(f *testing.F) {
	f.Add(buildFrame(newAnnounce("finale"), &wire.FindPeers{Count: 4}, &wire.Signal{Kind: wire.SignalOffer}, &wire.Report{}))
	f.Add(buildFrame(newHello("alice:pilot"), &wire.Open{}, &wire.Announce{Title: "pilot", Premium: true}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		synctest.Test(t, func(t *testing.T) {
			fixture := newHubFixture(t)
			sender, other := fixture.joinSwarm("alice"), fixture.joinSwarm("bob")
			sender.sendBytes(frame[:min(len(frame), wire.MaxFrameSize)])
			for _, request := range fixture.submissions {
				if request.account != deriveTestAccount("alice") {
					t.Errorf("a request was forwarded under account %v", request.account)
				}
			}
			other.expectClosed(false)
		})
	})
}
