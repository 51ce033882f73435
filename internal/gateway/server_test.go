package gateway

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	promtestutil "github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// runServerTest runs test on each I/O layer, with a limit of 8 connections and
// without rate limits.
func runServerTest(t *testing.T, test func(t *testing.T, f *serverFixture)) {
	t.Parallel()
	for name, tick := range map[string]time.Duration{"goroutines": 0, "event loop": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			test(t, startServerFixture(t, func(settings *config.GatewaySettings) {
				settings.Tick, settings.MaxConnections = tick, 8
				settings.SwarmMessages.Burst, settings.LedgerRequests.Burst = 1_000_000, 1_000_000
			}))
		})
	}
}

func TestSignallingAndLedgerRequestsOverSockets(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		alice, bob := f.JoinSwarm(0, "alice"), f.JoinSwarm(1, "bob")
		payload := make([]byte, protocol.MaxSignalSize)
		rand.Read(payload)
		alice.Send(&protocol.Signal{Peer: alice.FindPeer(), Kind: protocol.SignalOffer, Payload: payload})
		var offer protocol.Signal
		if bob.Expect(&offer); offer.Account != alice.Welcome.Account || !bytes.Equal(offer.Payload, payload) {
			t.Errorf("offer has account %v and %d bytes, expected %v and the payload sent", offer.Account, len(offer.Payload), alice.Welcome.Account)
		}
		// This frame spans two TLS records.
		redeem := &protocol.Redeem{Shard: 5, Redemptions: make([]payword.Redemption, protocol.MaxRedemptionsPerRedeem)}
		bob.Send(redeem, redeem)
		for range 2 {
			var redeemed protocol.Redeemed
			if bob.Expect(&redeemed); len(redeemed.Results) != protocol.MaxRedemptionsPerRedeem || redeemed.Balance.Cash != 5 {
				t.Errorf("reply has %d results from shard %d, expected 64 from shard 5", len(redeemed.Results), redeemed.Balance.Cash)
			}
		}
	})
}

func TestRefusalArrivesBeforeTheConnectionCloses(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		c := testutil.Must(f.DialGateway(0))
		c.Send(gatewaytest.NewHello(f.IssueToken("alice", -time.Minute)))
		var refusal protocol.Error
		if c.Expect(&refusal); refusal.Reason != protocol.CodeLoginExpired {
			t.Errorf("refusal = %v, expected login_expired", &refusal)
		}
		if _, err := c.ReadMessage(); websocket.CloseStatus(err) != websocket.StatusPolicyViolation {
			t.Errorf("read after the refusal returned %v, expected a close frame", err)
		}
	})
}

func TestFullGatewayRefusesBeforeTheHandshake(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		var clients []*gatewaytest.Client
		for range f.Cluster.Gateway.MaxConnections {
			clients = append(clients, f.JoinSwarm(0, "alice"))
		}
		if connection, err := tls.Dial("tcp", f.Cluster.Gateways[0].Address, f.Tls); err == nil {
			connection.Close()
			t.Fatal("a full gateway completed a TLS handshake")
		}
		for _, c := range clients {
			_ = c.Connection.CloseNow()
		}
		testutil.WaitUntil(t, gatewaytest.Timeout, "all connection slots are free", func() bool { return f.servers[0].connections.CountConnections() == 0 })
		f.JoinSwarm(0, "alice")
	})
}

func TestTLSSessionResumesOnAnotherGateway(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		f.Tls.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		f.JoinSwarm(0, "alice")
		f.JoinSwarm(1, "alice")
		if count := promtestutil.ToFloat64(f.servers[1].metrics.ResumedHandshakes); count != 1 {
			t.Errorf("the second gateway resumed %v sessions, expected 1", count)
		}
	})
}

func TestSlowReaderReceivesEveryReplyInOrder(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		slow := f.LogInRawClient()
		// Each of these requests is refused, with its own request ID.
		requestCount := uint32(0)
		for queuedBytes := 0; queuedBytes == 0; {
			var frame []byte
			for range 1000 {
				requestCount++
				frame = protocol.BeginMessage(frame, protocol.TypeWelcome, requestCount)
			}
			slow.SendSegment(slow.EncryptRecords(gatewaytest.EncodeClientFrame(ws.OpBinary, true, frame)))
			testutil.WaitUntil(t, gatewaytest.Timeout, "the gateway has read the frame", func() bool {
				return promtestutil.ToFloat64(f.servers[0].metrics.Messages[protocol.TypeWelcome]) == float64(requestCount)
			})
			f.servers[0].hub.Update(func() { queuedBytes = max(f.servers[0].hub.CountQueuedBytes()-hub.MaxSignalBacklog, 0) })
		}
		// The login of another viewer shows that the backlog blocks nobody.
		f.JoinSwarm(0, "bob")
		for requestID := uint32(1); requestID <= requestCount; {
			for _, message := range slow.ReadFrame() {
				testutil.RequireEqual(t, "request ID", message.RequestID(), requestID)
				requestID++
			}
		}
	})
}

func TestViewerThatNeverReadsIsDisconnected(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		for range 7 {
			f.JoinSwarm(0, "uploader")
		}
		c := f.JoinSwarm(0, "alice")
		requests := gatewaytest.BuildFrame(slices.Repeat([]protocol.Message{&protocol.FindPeers{Count: 7}}, 1000)...)
		testutil.WaitUntil(t, gatewaytest.Timeout, "the gateway closes the connection", func() bool {
			// The write fails once the gateway has closed the connection.
			_ = c.Connection.Write(t.Context(), websocket.MessageBinary, requests)
			return promtestutil.ToFloat64(f.servers[0].metrics.Closes.WithLabelValues("write_failed")) == 1
		})
		testutil.WaitUntil(t, gatewaytest.Timeout, "its slot is free", func() bool { return f.servers[0].connections.CountConnections() == 7 })
	})
}

func TestShutdownClosesWebSockets(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		c := f.JoinSwarm(0, "alice")
		f.stopGateways()
		if _, err := c.ReadMessage(); websocket.CloseStatus(err) != websocket.StatusGoingAway {
			t.Errorf("read after the shutdown returned %v, expected a close frame", err)
		}
	})
}

// removeTLS sends each request as a proxy that has terminated TLS does.
type removeTLS struct{ http.Transport }

func (r *removeTLS) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Scheme = "http"
	return r.Transport.RoundTrip(request)
}

func TestViewersConnectWithTLS12AndThroughATerminatingProxy(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *serverFixture) {
		f.Tls.MinVersion, f.Tls.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
		var viewers []*gatewaytest.Client
		for _, transport := range []http.RoundTripper{f.Client.Transport, new(removeTLS)} {
			f.Client = &http.Client{Transport: transport}
			viewer := f.JoinSwarm(0, "alice")
			// This frame spans two TLS records.
			redeem := &protocol.Redeem{Shard: 5, Redemptions: make([]payword.Redemption, protocol.MaxRedemptionsPerRedeem)}
			viewer.Send(redeem, redeem)
			viewer.Expect(new(protocol.Redeemed))
			viewer.Expect(new(protocol.Redeemed))
			viewers = append(viewers, viewer)
		}
		f.stopGateways()
		for _, viewer := range viewers {
			_, err := viewer.ReadMessage()
			testutil.RequireEqual(t, "status after a stop", websocket.CloseStatus(err), websocket.StatusGoingAway)
		}
	})
}

func TestOnlyATrustedProxyMayOmitTLS(t *testing.T) {
	f := startServerFixture(t, func(settings *config.GatewaySettings) { settings.TrustedProxies = settings.TrustedProxies[1:] })
	f.JoinSwarm(0, "alice")
	f.Client = &http.Client{Transport: new(removeTLS)}
	if _, err := f.DialGateway(0); err == nil {
		t.Error("the gateway accepted a WebSocket without TLS from an untrusted address")
	}
}
