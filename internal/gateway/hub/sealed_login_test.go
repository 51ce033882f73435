package hub

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	promtest "github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/protocol/loginseal"
)

var testGatewayKey = testutil.Must(loginseal.DeriveKey(make([]byte, 32)))

// loggedHeader is a sealed login. Only its viewer has sender.
type loggedHeader struct {
	sealedLogin []byte
	sender      *loginseal.Sender
}

func sealMessages(messages ...protocol.Message) loggedHeader {
	sealedLogin, sender, err := loginseal.SealLogin(testGatewayKey.PublicKey(), gatewaytest.BuildFrame(messages...))
	return loggedHeader{testutil.Must(sealedLogin, err), sender}
}

// sealJoiner returns the header of a viewer that holds the title too, and would be a candidate in a swarm.
func sealJoiner(token string) loggedHeader {
	announce := gatewaytest.NewAnnounce("finale")
	announce.HeldAhead = 50
	return sealMessages(gatewaytest.NewHello(token), announce, newJoin())
}

// sendHeader returns the connection of header, or nil if the gateway has declined it.
func (f *hubFixture) sendHeader(header loggedHeader) *fakeViewer {
	f.GatewayKeys = []*loginseal.PrivateKey{testGatewayKey}
	admitted := f.AdmitSealedLogin(header.sealedLogin)
	if admitted == nil {
		return nil
	}
	v := f.connect()
	f.Update(func() { f.sealedLogins.startLogin(v.viewer, admitted) })
	f.fleet.deliverItems()
	return v
}

func (f *hubFixture) expectDecline(header loggedHeader, expected telemetry.SealOutcome) {
	f.t.Helper()
	previousCount := promtest.ToFloat64(f.Metrics.SealedLogins[expected])
	testutil.RequireEqual(f.t, "the login is declined", f.sendHeader(header) == nil, true)
	testutil.RequireEqual(f.t, "count of the outcome", promtest.ToFloat64(f.Metrics.SealedLogins[expected]), previousCount+1)
	testutil.RequireEqual(f.t, "submissions", len(f.submissions), 0)
}

// openReplies replaces the received messages, which must all be sealed, with their content.
func (v *fakeViewer) openReplies(header loggedHeader) *protocol.Proof {
	v.fixture.t.Helper()
	var opened []protocol.RawMessage
	var proof protocol.Proof
	for len(v.received) > 0 {
		var sealed protocol.Sealed
		v.expect(&sealed)
		frame, frameProof, err := header.sender.OpenReply(&sealed)
		testutil.RequireNoError(v.fixture.t, err)
		opened, proof = append(opened, gatewaytest.SplitFrame(v.fixture.t, frame)...), frameProof
	}
	v.received = opened
	return &proof
}

func TestSealedJoinerGetsItsChainsAndEntersTheSwarmWithItsProof(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		bob, searcher := f.addHolder(), f.joinSwarm("carol")
		header := sealMessages(gatewaytest.NewHello("alice"), gatewaytest.NewAnnounce("finale"), new(protocol.IssueTicket), newJoin())
		alice := f.sendHeader(header)
		f.answerSubmissions(f.grantJoin(1))
		proof := alice.openReplies(header)
		alice.expect(new(protocol.Welcome))
		alice.expect(new(protocol.TicketIssued))
		alice.expectJoined(2, 1, false)
		searcher.expectCandidateCount(1)

		alice.send(proof, newOffer(bob))
		bob.expectSignal(protocol.SignalOffer)
		searcher.expectCandidateCount(2)
		alice.expectCandidateCount(2)
		testutil.RequireEqual(t, "connections of the account", alice.viewer.account.ConnectionCount, 1)
		alice.disconnect()
		bob.expectNothing()
		testutil.RequireEqual(t, "unproven connections", f.sealedLogins.unprovenCount, 0)
	})
}

func TestCopyOfAHeaderGetsOnlyCiphertextAndNoSignal(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		bob, account := f.addHolder(), deriveTestAccount("alice")
		copied := f.sendHeader(sealJoiner("alice"))
		f.answerSubmissions(f.grantJoin(1))
		bob.send(newOffer(copied), gatewaytest.NewRelease(copied.findPeerID(), deriveTestAccount("bob"), account))
		bob.expectSignal(protocol.SignalGone)
		bob.expectSignal(protocol.SignalGone)
		bob.expectCandidateCount(0)
		f.ApplyMetadata(gatewaytest.NewMetadata(2, 0))
		f.advanceClock(protocol.LoginTimeout + sweepsPerCycle*SweepPeriod)
		copied.expectClosed(true)
		testutil.RequireEqual(t, "frames: Welcome, Joined, the kill switch and the timeout", len(copied.received), 4)
		for _, message := range copied.received {
			if message.Type() != protocol.TypeSealed || bytes.Contains(message, account[:]) {
				t.Errorf("the copy has received %q, expected only ciphertext", message)
			}
		}
	})
}

func TestUnprovenConnectionRunsNoOtherMessage(t *testing.T) {
	for name, buildFrame := range map[string]func(otherProof *protocol.Proof) []byte{
		"no proof":       func(*protocol.Proof) []byte { return gatewaytest.BuildFrame(new(protocol.GetBalance)) },
		"an empty frame": func(*protocol.Proof) []byte { return nil },
		"a wrong proof": func(*protocol.Proof) []byte {
			return gatewaytest.BuildFrame(new(protocol.Proof), new(protocol.GetBalance))
		},
		"another connection's proof": func(proof *protocol.Proof) []byte { return gatewaytest.BuildFrame(proof, new(protocol.GetBalance)) },
		"a login of its own":         func(*protocol.Proof) []byte { return gatewaytest.BuildFrame(gatewaytest.NewHello("mallory")) },
		"another Join":               func(*protocol.Proof) []byte { return gatewaytest.BuildFrame(newJoin()) },
	} {
		runHubTest(t, func(t *testing.T, f *hubFixture) {
			header := sealJoiner("alice")
			original, copied := f.sendHeader(header), f.sendHeader(header)
			f.submissions = nil
			copied.sendBytes(buildFrame(original.openReplies(header)))
			copied.expectClosed(true)
			original.expectClosed(false)
			testutil.RequireEqual(t, "submissions after "+name, len(f.submissions), 0)
		})
	}
}

func TestInvalidSealedLoginIsDeclined(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		hello := gatewaytest.NewHello("alice")
		for _, forbidden := range []protocol.Message{new(protocol.Spend), new(protocol.Open), new(protocol.Signal), newJoin(), hello} {
			f.expectDecline(sealMessages(hello, newJoin(), forbidden), telemetry.SealMalformed)
		}
		f.expectDecline(sealMessages(hello, &protocol.Join{Release: true}), telemetry.SealMalformed)
		f.expectDecline(sealMessages(&protocol.Hello{Version: 2, LoginToken: "alice"}, newJoin()), telemetry.SealMalformed)
		f.expectDecline(sealJoiner("forged"), telemetry.SealInvalidToken)
		header := sealJoiner("alice")
		header.sealedLogin[0] ^= 1
		f.expectDecline(header, telemetry.SealUnknownKey)
	})
}

func TestSessionThatTheLedgerMayForgetIsNotSealed(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		issuedAt := time.Now()
		f.VerifyLogin = func(token string) (Login, *protocol.Error) {
			login, refusal := verifyTestLogin(token)
			if token == "dated" {
				login.Claims.IssuedAt = jwt.NewNumericDate(issuedAt)
			}
			return login, refusal
		}
		sealSession := func(token string, sessionTime time.Time) loggedHeader {
			join := newJoin()
			join.Open.Session = payword.NewClientSessionAt(sessionTime)
			return sealMessages(gatewaytest.NewHello(token), join)
		}
		f.expectDecline(sealSession("undated", issuedAt), telemetry.SealUndated)
		ahead := sealSession("dated", issuedAt.Add(time.Hour))
		time.Sleep(2 * time.Hour)
		f.expectDecline(ahead, telemetry.SealUndated)
		testutil.RequireEqual(t, "a session of the token's time is accepted", f.sendHeader(sealSession("dated", issuedAt)) != nil, true)
	})
}

func TestUnprovenJoinOpensNoChainOnceItsAccessHasEnded(t *testing.T) {
	account := deriveTestAccount("alice")
	for name, endAccess := range map[string]func(*hubFixture){
		"freeze":      func(f *hubFixture) { f.ApplyFrozenList(account.Shard(f.ShardCount), []payword.AccountID{account}) },
		"kill switch": func(f *hubFixture) { f.ApplyMetadata(gatewaytest.NewMetadata(2, 0)) },
		"expiry":      func(*hubFixture) { time.Sleep(testLoginLifetime) },
	} {
		t.Run(name+" during the search", func(t *testing.T) {
			runHubTest(t, func(_ *testing.T, f *hubFixture) {
				f.addHolder()
				tracker := f.trackers.SelectTitleTracker("finale").Tracker.(*fakeChannel)
				tracker.paused = true
				f.sendHeader(sealJoiner("alice"))
				endAccess(f)
				tracker.paused = false
				f.fleet.deliverItems()
				f.grantJoin(0)
			})
		})
		if name == "expiry" {
			continue // VerifyLogin refuses such a token.
		}
		t.Run(name+" before the header", func(t *testing.T) {
			runHubTest(t, func(_ *testing.T, f *hubFixture) {
				f.addHolder()
				endAccess(f)
				f.sendHeader(sealJoiner("alice"))
				f.grantJoin(0)
			})
		})
	}
}

func TestFreezeBeforeTheProofKeepsTheViewerOutOfTheSwarm(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		bob, header, account := f.addHolder(), sealJoiner("alice"), deriveTestAccount("alice")
		alice := f.sendHeader(header)
		f.answerSubmissions(f.grantJoin(1))
		proof := alice.openReplies(header)
		time.Sleep(protocol.LoginTimeout - time.Second)
		f.Update(f.Accounts.RemoveIdleAccounts)
		f.ApplyFrozenList(account.Shard(f.ShardCount), []payword.AccountID{account})
		alice.send(proof)
		bob.expectCandidateCount(0)
	})
}

func TestCopiesUseNoneOfTheAccountsBudgetOrConnections(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.addHolder()
		f.Settings.MaxAccountConnections = 1
		header, acceptedCount := sealJoiner("alice"), 0
		for range 100 {
			if f.sendHeader(header) != nil {
				acceptedCount++
			}
		}
		testutil.RequireEqual(t, "accepted copies", acceptedCount, 8)
		testutil.RequireEqual(t, "submissions", len(f.submissions), acceptedCount)
		entry := f.Accounts.FindAccount(deriveTestAccount("alice"))
		for resource, bucket := range entry.Buckets {
			testutil.RequireEqual(t, fmt.Sprint("bucket ", resource, " is full"), bucket.IsFull(f.now), budget.Resource(resource) != budget.UnprovenResource)
		}
		f.joinSwarm("alice").expectCandidateCount(1)

		time.Sleep(time.Minute)
		f.submissions = nil
		f.expectDecline(header, telemetry.SealLimited) // The account has its last connection.
	})
}

func TestJoinThatABrokerRefusesAsUnprovenFollowsTheProof(t *testing.T) {
	for _, code := range []protocol.Code{protocol.CodeRateLimited, protocol.CodeMalformed} {
		for _, isProofFirst := range []bool{false, true} {
			runHubTest(t, func(t *testing.T, f *hubFixture) {
				f.addHolder()
				header := sealJoiner("alice")
				alice, copied := f.sendHeader(header), f.sendHeader(header)
				for _, submission := range f.submissions {
					testutil.RequireEqual(t, "type before the proof", submission.message.Type(), wire.TypeOpenUnproven)
				}
				proof := alice.openReplies(header)
				alice.expect(new(protocol.Welcome))
				if isProofFirst {
					alice.send(proof)
				}
				f.answerSubmissions(protocol.NewError(code))
				copied.disconnect()
				if !isProofFirst {
					testutil.RequireEqual(t, "submissions without a proof", len(f.submissions), 0)
					alice.send(proof)
				}
				granted := f.grantJoin(1)
				testutil.RequireEqual(t, "type after the proof", f.submissions[0].message.Type(), wire.TypeOpenAssigned)
				f.answerSubmissions(granted)
				alice.expectJoined(1, 1, false)
				testutil.RequireEqual(t, "pending requests", int(alice.viewer.pendingCount)+len(f.joins.byRequestID), 0)
			})
		}
	}
}

func TestHeadersOfManyAccountsCannotFillTheGateway(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		f.sealedLogins.unprovenCount = maxUnprovenCount - 1
		last := f.sendHeader(sealJoiner("alice"))
		f.submissions = nil
		f.expectDecline(sealJoiner("bob"), telemetry.SealLimited)
		last.disconnect()
		f.sendHeader(sealJoiner("bob")).disconnect()
		f.submissions, f.ReadOccupancy = nil, func() float64 { return maxUnprovenOccupancy + 0.01 }
		f.expectDecline(sealJoiner("carol"), telemetry.SealLimited)
	})
}

func TestProofBeyondTheAccountsConnectionsIsRefused(t *testing.T) {
	runHubTest(t, func(t *testing.T, f *hubFixture) {
		f.Settings.MaxAccountConnections = 1
		header := sealJoiner("alice")
		late := f.sendHeader(header)
		proof := late.openReplies(header)
		first := f.joinSwarm("alice")
		late.received = nil
		late.send(proof, new(protocol.FindPeers))
		late.expectRefusal(protocol.CodeRateLimited)
		late.expectClosed(true)
		testutil.RequireEqual(t, "connections of the account", first.viewer.account.ConnectionCount, 1)
	})
}

func TestChainsOfAConnectionThatIsNeverProvenAreReleasedOnce(t *testing.T) {
	for _, ending := range []string{"close before the reply", "close", "timeout", "wrong proof"} {
		runHubTest(t, func(_ *testing.T, f *hubFixture) {
			bob := f.addHolder()
			copied := f.sendHeader(sealJoiner("alice"))
			granted := f.grantJoin(1)
			if strings.HasSuffix(ending, "reply") {
				copied.disconnect()
			}
			f.answerSubmissions(granted)
			switch ending {
			case "timeout":
				f.advanceClock(protocol.LoginTimeout + sweepsPerCycle*SweepPeriod)
			case "wrong proof":
				copied.send(new(protocol.Proof))
			default:
				copied.disconnect()
			}
			bob.expectSignal(protocol.SignalRelease)
			bob.expectNothing()
		})
	}
}

func TestCopyReleasesNoChainOfTheOriginal(t *testing.T) {
	runHubTest(t, func(_ *testing.T, f *hubFixture) {
		bob, header := f.addHolder(), sealJoiner("alice")
		alice := f.sendHeader(header)
		granted := f.grantJoin(1)
		f.answerSubmissions(granted)
		alice.send(alice.openReplies(header))
		for _, gateway := range []*hubFixture{f, f.fleet.addGateway()} {
			early, late := gateway.sendHeader(header), gateway.sendHeader(header)
			early.disconnect()
			gateway.answerSubmissions(granted)
			late.disconnect()
		}
		f.advanceClock(recoveredReleaseDelays[1]+SweepPeriod, bob)
		bob.expectNothing()
	})
}
