package hub

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

func TestFailedLoginEndsTheConnection(t *testing.T) {
	for name, testCase := range map[string]struct {
		frame        []byte
		expectedCode protocol.Code
	}{
		"forged token":    {gatewaytest.BuildFrame(gatewaytest.NewHello("forged"), &protocol.GetBalance{}), protocol.CodeUnauthenticated},
		"no Hello":        {gatewaytest.BuildFrame(&protocol.GetBalance{}), protocol.CodeUnauthenticated},
		"other version":   {[]byte{byte(protocol.TypeHello), 1, 0, 0, 0, 2, 0, 2, 0}, protocol.CodeUnsupportedVersion},
		"truncated frame": {gatewaytest.BuildFrame(gatewaytest.NewHello("alice"))[:10], protocol.CodeMalformed},
		"oversized token": {gatewaytest.BuildFrame(gatewaytest.NewHello(string(make([]byte, protocol.MaxLoginTokenSize+1)))), protocol.CodeTooLarge},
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
		v.send(gatewaytest.NewHello("alice"))
		v.expectRefusal(protocol.CodeUnavailable)
	})
}

func TestLedgerRequestsAreForwardedUnchangedUnderTheLoginAccount(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		v, account := f.connect(), deriveTestAccount("alice")
		otherShard := (account.Shard(16) + 1) % 16
		frame := gatewaytest.BuildFrame(gatewaytest.NewHello("alice"), &protocol.GetBalance{}, &protocol.Redeem{Shard: otherShard})
		v.sendBytes(frame)
		v.expect(&protocol.Welcome{})
		for index, expectedShard := range []uint16{account.Shard(16), otherShard} {
			request := f.submissions[index]
			if request.shard != expectedShard || request.account != account || !bytes.Equal(request.message, gatewaytest.SplitFrame(t, frame)[index+1]) {
				t.Errorf("submission %d = %+v, expected shard %d and account %v", index, request, expectedShard, account)
			}
		}
		f.answerSubmissions(&protocol.Balance{Cash: 7})
		var balance protocol.Balance
		if requestID := v.expect(&balance); requestID != 2 || balance.Cash != 7 {
			t.Errorf("reply has request ID %d and cash %d, expected 2 and 7", requestID, balance.Cash)
		}
	})
}

func TestReplyDoesNotReachTheNextViewerOfASlot(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		alice := f.joinSwarm("alice")
		alice.send(&protocol.GetBalance{})
		alice.disconnect()
		bob := f.joinSwarm("bob")
		f.answerSubmissions(&protocol.Balance{})
		bob.expectNothing()
	})
}

func TestInvalidMessageIsRefusedAndTheConnectionContinues(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		v := f.joinSwarm("alice")
		for _, messageType := range []protocol.Type{0, protocol.TypeWelcome, protocol.TypeAnnounce, protocol.TypeSignal, protocol.TypeRedeem, protocol.TypeOpened, 64, 255} {
			v.sendBytes(protocol.BeginMessage(nil, messageType, 9))
			v.expectRefusal(protocol.CodeMalformed)
		}
		v.send(&protocol.Redeem{Shard: 16}, &protocol.Signal{Kind: protocol.SignalGone})
		v.expectRefusal(protocol.CodeInvalidArgument)
		v.expectRefusal(protocol.CodeInvalidArgument)
		v.expectClosed(false)
		if len(f.submissions) > 0 {
			t.Errorf("%d requests reached the ledger, expected none", len(f.submissions))
		}
		v.sendBytes(bytes.Repeat(protocol.BeginMessage(nil, 255, 9), 4000))
		v.expectClosed(true)
	})
}

func TestPendingLedgerRequestsAreBounded(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		v := f.joinSwarm("alice")
		v.send(slices.Repeat([]protocol.Message{&protocol.GetBalance{}}, maxPendingRequests+1)...)
		v.expectRefusal(protocol.CodeOverloaded)
		// The replies exceed one frame, which fakeViewer.sendFrame checks.
		f.answerSubmissions(protocol.Errorf(protocol.CodeUnknown, "%600s", ""))
		if len(v.received) != maxPendingRequests {
			t.Errorf("received %d replies, expected %d", len(v.received), maxPendingRequests)
		}
	})
}

func TestLedgerRateLimitSurvivesReconnection(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		for range f.Settings.LedgerRequests.Burst {
			v := f.joinSwarm("alice")
			v.send(&protocol.GetBalance{})
			v.expectNothing()
			v.disconnect()
		}
		v := f.connect()
		v.send(gatewaytest.NewHello("alice"), &protocol.GetBalance{})
		v.expect(&protocol.Welcome{})
		time.Sleep(v.expectRefusal(protocol.CodeRateLimited))
		v.send(&protocol.GetBalance{})
		v.expectNothing()

		v.disconnect()
		f.advanceClock(time.Minute)
		if f.Accounts.HasAccount(deriveTestAccount("alice")) {
			t.Error("the account has an entry a minute after its last connection, expected none")
		}
	})
}

func TestConnectionsPerAccountAreBounded(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		for range f.Settings.MaxAccountConnections {
			f.joinSwarm("alice")
		}
		v := f.connect()
		v.send(gatewaytest.NewHello("alice"))
		v.expectRefusal(protocol.CodeRateLimited)
		v.expectClosed(true)
	})
}

func TestExpiredLoginIsRefusedUntilRefreshed(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		alice, bob := f.joinSwarm("alice"), f.joinSwarm("bob")
		f.advanceClock(testLoginLifetime+10*time.Second, alice, bob)
		alice.received = slices.DeleteFunc(alice.received, func(m protocol.RawMessage) bool { return m.Type() == protocol.TypePing })
		alice.expectRefusal(protocol.CodeLoginExpired)
		alice.send(&protocol.GetBalance{}, gatewaytest.NewHello("bob"), gatewaytest.NewHello("alice"), &protocol.GetBalance{})
		alice.expectRefusal(protocol.CodeLoginExpired)
		alice.expectRefusal(protocol.CodeForbidden)
		alice.expect(&protocol.Welcome{})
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
		f.advanceClock(protocol.HeartbeatInterval-time.Second, anonymous)
		anonymous.expectRefusal(protocol.CodeUnauthenticated)
		silent.expectNothing()

		f.advanceClock(2 * time.Second)
		silent.expect(&protocol.Ping{})
		responsive.expect(&protocol.Ping{})
		responsive.send(&protocol.Pong{})
		f.advanceClock(protocol.IdleTimeout - protocol.HeartbeatInterval + 8*time.Second)
		silent.expectNothing()
		silent.expectClosed(true)
		responsive.expectClosed(false)

		unused := f.connect()
		f.advanceClock(protocol.LoginTimeout + 8*time.Second)
		unused.expectRefusal(protocol.CodeUnauthenticated)
		unused.expectClosed(true)
	})
}

func TestProxiedConnectionIsNeverSilentFor50Seconds(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		direct := f.joinSwarm("alice")
		// The viewers cover every phase of the sweep.
		var proxied []*fakeViewer
		for range sweepsPerCycle {
			proxied = append(proxied, f.joinSwarm("bob"))
			proxied[len(proxied)-1].viewer.behindProxy = true
		}
		for _, step := range []struct {
			duration                          time.Duration
			expectedKeepAlives, expectedPings int
		}{{46 * time.Second, 0, 0}, {2 * time.Second, 1, 0}, {8 * time.Second, 1, 0}, {2 * time.Second, 1, 1}} {
			f.advanceClock(step.duration)
			for _, v := range proxied {
				testutil.RequireEqual(t, "keep-alives and pings", [2]int{v.keepAliveCount, len(v.received)}, [2]int{step.expectedKeepAlives, step.expectedPings})
			}
		}
		testutil.RequireEqual(t, "keep-alives of a direct connection", direct.keepAliveCount, 0)
	})
}

func TestRolloutChangeReachesConnectedViewers(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		var viewers []*fakeViewer
		for index := range 200 {
			viewers = append(viewers, f.joinSwarm(fmt.Sprint("viewer-", index)))
		}
		f.ApplyMetadata(gatewaytest.NewMetadata(2, 50))
		if count := f.fleet.readGauge("uploaders"); count < 70 || count > 130 {
			t.Errorf("%d of 200 uploaders remain at 50%%", count)
		}
		f.ApplyMetadata(gatewaytest.NewMetadata(3, 0))
		for _, v := range viewers {
			var welcome protocol.Welcome
			if v.expect(&welcome); welcome.PeersEnabled {
				t.Fatal("Welcome has PeersEnabled at 0%")
			}
			v.send(gatewaytest.NewAnnounce("finale"), newOffer(viewers[0]), &protocol.Redeem{})
			v.expectRefusal(protocol.CodeDisabled)
			v.expectSignal(protocol.SignalGone)
			v.expectNothing()
		}
		if len(f.submissions) != len(viewers) {
			t.Errorf("%d redemptions reached the ledger, expected %d", len(f.submissions), len(viewers))
		}
	})
}

func TestOutputWaitsBrieflyForRelatedReplies(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.HoldTime = 100 * time.Millisecond
		v := f.joinSwarm("alice")
		v.frameCount = 0
		v.send(&protocol.Open{}, &protocol.FindPeers{}, &protocol.IssueTicket{})
		v.expectNothing()
		f.answerSubmissions(&protocol.Opened{})
		v.expect(&protocol.TicketIssued{})
		v.expect(&protocol.Peers{})
		v.expect(&protocol.Opened{})
		if v.frameCount != 1 {
			t.Errorf("the replies took %d frames, expected 1", v.frameCount)
		}

		// Neither a missing reply nor later requests extend the wait.
		v.send(&protocol.Open{}, &protocol.FindPeers{})
		time.Sleep(f.HoldTime / 2)
		v.send(&protocol.Open{})
		v.expectNothing()
		time.Sleep(f.HoldTime / 2)
		v.send(&protocol.Open{})
		v.expect(&protocol.Peers{})
	})
}

func TestAnswersToTheOffersOfOneFrameReturnTogether(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.HoldTime = 100 * time.Millisecond
		alice, bob, carol := f.joinSwarm("alice"), f.joinSwarm("bob"), f.joinSwarm("carol")
		answer := &protocol.Signal{Peer: alice.findPeerID(), Kind: protocol.SignalAnswer}
		for _, hasSecondAnswer := range []bool{true, false} {
			alice.frameCount = 0
			alice.send(newOffer(bob), newOffer(carol))
			time.Sleep(time.Second)
			bob.send(answer)
			alice.expectNothing()
			if hasSecondAnswer {
				carol.send(answer)
				alice.expectSignal(protocol.SignalAnswer)
			} else {
				time.Sleep(f.HoldTime)
				f.Update(func() {})
			}
			alice.expectSignal(protocol.SignalAnswer)
			testutil.RequireEqual(t, "frames", alice.frameCount, 1)
		}
	})
}

func TestLastLedgerReplyDoesNotWaitForAFlush(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		v := f.joinSwarm("alice")
		f.ScheduleFlush = func() {}
		v.send(&protocol.GetBalance{})
		f.answerSubmissions(&protocol.Balance{})
		v.expect(&protocol.Balance{})
	})
}

func FuzzReceiveFrame(f *testing.F) {
	f.Add(gatewaytest.BuildFrame(gatewaytest.NewAnnounce("finale"), &protocol.FindPeers{Count: 4}, &protocol.Signal{Kind: protocol.SignalOffer}, &protocol.Report{}))
	f.Add(gatewaytest.BuildFrame(gatewaytest.NewHello("alice:pilot"), &protocol.Open{}, &protocol.Announce{Title: "pilot", Premium: true}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		synctest.Test(t, func(t *testing.T) {
			fixture := newHubFixture(t)
			sender, other := fixture.joinSwarm("alice"), fixture.joinSwarm("bob")
			sender.sendBytes(frame[:min(len(frame), protocol.MaxFrameSize)])
			for _, request := range fixture.submissions {
				if request.account != deriveTestAccount("alice") {
					t.Errorf("a request was forwarded under account %v", request.account)
				}
			}
			other.expectClosed(false)
		})
	})
}
