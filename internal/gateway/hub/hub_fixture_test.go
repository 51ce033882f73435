package hub

import (
	"bytes"
	"crypto/sha256"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/telemetry"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const testLoginLifetime = time.Hour

func deriveTestAccount(subject string) payword.AccountID {
	digest := sha256.Sum256([]byte(subject))
	return payword.AccountID(digest[:])
}

// verifyTestLogin accepts "SUBJECT" and "SUBJECT:TITLE", and refuses "forged".
func verifyTestLogin(token string) (Login, *protocol.Error) {
	if token == "forged" {
		return Login{}, protocol.NewError(protocol.CodeUnauthenticated)
	}
	subject, title, isRestricted := strings.Cut(token, ":")
	claims := new(auth.Claims)
	claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(testLoginLifetime))
	if isRestricted {
		claims.Titles = []string{title}
	}
	return Login{Account: deriveTestAccount(subject), Claims: claims}, nil
}

// submission is a request that the hub passed to the router.
type submission struct {
	shard   uint16
	account payword.AccountID
	message protocol.RawMessage
	tag     uint64
}

// hubFixture is a hub without sockets, on the fake clock of package synctest.
type hubFixture struct {
	*Hub
	t           *testing.T
	submissions []submission
	// fleet holds the trackers and the other gateways.
	fleet *fleetFixture
}

// newHubFixture returns the first gateway of a fleet with three trackers.
func newHubFixture(t *testing.T) *hubFixture { return newFleetFixture(t).addGateway() }

func (fleet *fleetFixture) addGateway() *hubFixture {
	f := &hubFixture{t: fleet.t, fleet: fleet}
	f.Hub = New(Options{
		Settings: &config.NewCluster().Gateway, ShardCount: 16, Metrics: telemetry.NewMetrics(prometheus.NewRegistry()),
		VerifyLogin: verifyTestLogin, PeerTicketKey: testutil.Must(DerivePeerTicketKey([]byte("secret"))),
		SubmitRequest: func(shard uint16, account payword.AccountID, message protocol.RawMessage, tag uint64) *protocol.Error {
			f.submissions = append(f.submissions, submission{shard, account, bytes.Clone(message), tag})
			return nil
		},
		ScheduleFlush: func() { f.outbox.flushOutput() },
	})
	f.ApplyMetadata(gatewaytest.NewMetadata(1, 100))
	for shard := range f.ShardCount {
		f.ApplyFrozenList(shard, nil)
	}
	fleet.connectGateway(f)
	time.Sleep(time.Second)
	return f
}

func runHubTest(t *testing.T, test func(t *testing.T, f *hubFixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, newHubFixture(t)) })
}

// advanceClock runs the sweeps of duration. The responsive viewers keep sending frames.
func (f *hubFixture) advanceClock(duration time.Duration, responsive ...*fakeViewer) {
	for range duration / SweepPeriod {
		time.Sleep(SweepPeriod)
		f.sweeper.sweepViewers()
		f.fleet.deliverItems()
		for _, v := range responsive {
			v.send(&protocol.Pong{})
		}
	}
}

// answerSubmissions replies to every forwarded request with reply.
func (f *hubFixture) answerSubmissions(reply protocol.Message) {
	var replies []router.Reply
	for _, request := range f.submissions {
		replies = append(replies, router.Reply{Tag: request.tag, Message: protocol.AppendMessage(nil, request.message.RequestID(), reply)})
	}
	f.submissions = nil
	f.DeliverReplies(replies)
}

// fakeViewer is a link that records what the hub sends.
type fakeViewer struct {
	fixture                    *hubFixture
	viewer                     *viewer
	received                   []protocol.RawMessage
	frameCount, keepAliveCount int
	queuedBytes                int
	closed                     bool
}

func (v *fakeViewer) sendFrame(frame []byte) bool {
	if len(frame) > protocol.MaxFrameSize || v.closed {
		v.fixture.t.Errorf("hub sent a frame of %d bytes to a link with closed = %t", len(frame), v.closed)
	}
	v.frameCount++
	v.received = append(v.received, gatewaytest.SplitFrame(v.fixture.t, bytes.Clone(frame))...)
	return v.queuedBytes < MaxQueuedBytes
}

func (v *fakeViewer) sendKeepAlive() bool {
	v.keepAliveCount++
	return true
}

func (v *fakeViewer) sendProbe() bool { return true }

func (v *fakeViewer) CountQueuedBytes() int { return v.queuedBytes }

func (v *fakeViewer) ReadInputAge() time.Duration { return fakeInputAge }

func (v *fakeViewer) PrefetchWrite() {}

func (v *fakeViewer) ReleaseLease() {}

func (v *fakeViewer) close(CloseCause) { v.closed = true }

func newOffer(receiver *fakeViewer) *protocol.Signal {
	return &protocol.Signal{Peer: receiver.viewer.peer, Kind: protocol.SignalOffer, Payload: []byte("offer")}
}

func (f *hubFixture) connect() *fakeViewer {
	v := &fakeViewer{fixture: f, viewer: new(viewer)}
	f.Update(func() { f.addViewer(v.viewer, v) })
	return v
}

// JoinSwarm connects a viewer that has logged in and announced the title "finale".
func (f *hubFixture) joinSwarm(token string) *fakeViewer {
	f.t.Helper()
	v := f.connect()
	v.send(gatewaytest.NewHello(token), gatewaytest.NewAnnounce("finale"))
	v.expect(&protocol.Welcome{})
	v.expectNothing()
	return v
}

func (v *fakeViewer) send(messages ...protocol.Message) {
	v.sendBytes(gatewaytest.BuildFrame(messages...))
}

func (v *fakeViewer) sendBytes(frame []byte) {
	v.fixture.Update(func() { v.fixture.receiveFrame(v.viewer, frame) })
	v.fixture.fleet.deliverItems()
}

func (v *fakeViewer) disconnect() {
	v.fixture.Update(func() { v.fixture.removeViewer(v.viewer, CauseDisconnected) })
	v.fixture.fleet.deliverItems()
}

// expect decodes the next received message into message, and returns its request ID.
func (v *fakeViewer) expect(message protocol.Message) uint32 {
	t := v.fixture.t
	t.Helper()
	if len(v.received) == 0 {
		t.Fatalf("received nothing, expected a %T", message)
	}
	next := v.received[0]
	v.received = v.received[1:]
	if refusal := next.Decode(message); refusal != nil {
		t.Fatalf("received %v, expected a %T", refusal, message)
	}
	return next.RequestID()
}

// expectRefusal returns the retry delay of the next message, an Error with code.
func (v *fakeViewer) expectRefusal(code protocol.Code) time.Duration {
	v.fixture.t.Helper()
	var refusal protocol.Error
	if v.expect(&refusal); refusal.Reason != code {
		v.fixture.t.Fatalf("received %v, expected code %v", &refusal, code)
	}
	return refusal.RetryAfter()
}

func (v *fakeViewer) expectSignal(kind protocol.SignalKind) *protocol.Signal {
	v.fixture.t.Helper()
	var signal protocol.Signal
	if v.expect(&signal); signal.Kind != kind {
		v.fixture.t.Fatalf("received a signal of kind %d, expected %d", signal.Kind, kind)
	}
	return &signal
}

func (v *fakeViewer) expectNothing() {
	v.fixture.t.Helper()
	if len(v.received) > 0 {
		v.fixture.t.Fatalf("received %d messages, the first of type %d (%q), expected none", len(v.received), v.received[0].Type(), v.received[0].Body())
	}
}

func (v *fakeViewer) expectClosed(expected bool) {
	v.fixture.t.Helper()
	if v.closed != expected {
		v.fixture.t.Fatalf("closed = %t, expected %t", v.closed, expected)
	}
}

func (v *fakeViewer) expectCandidateCount(expected int) {
	v.fixture.t.Helper()
	var peers protocol.Peers
	v.send(&protocol.FindPeers{Count: 255})
	if v.expect(&peers); len(peers.Candidates) != expected {
		v.fixture.t.Fatalf("received %d candidates, expected %d", len(peers.Candidates), expected)
	}
}

func (v *fakeViewer) findPeerID() protocol.PeerID { return v.viewer.peer }

// fakeInputAge is the time for which each frame of a fakeViewer has waited in the kernel.
const fakeInputAge = 60 * time.Millisecond
