package gateway

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const testTimeout = 30 * time.Second

func listenOnLoopback(t *testing.T) *net.TCPListener {
	listener := testutil.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { listener.Close() })
	return listener
}

// serverFixture is two gateways on real sockets, in front of a fake broker.
type serverFixture struct {
	t       *testing.T
	cluster *config.Cluster
	servers []*Server
	// stopGateways returns once the gateways have stopped.
	stopGateways func()
	tls          *tls.Config
	client       *http.Client
}

func startServerFixture(t *testing.T, configure func(*config.GatewaySettings)) *serverFixture {
	return startClusterFixture(t, func(cluster *config.Cluster) { configure(&cluster.Gateway) })
}

func startClusterFixture(t *testing.T, configure func(*config.Cluster)) *serverFixture {
	f := &serverFixture{t: t, cluster: config.NewCluster()}
	listeners := make(map[string]*net.TCPListener)
	newAddress := func() string {
		listener := listenOnLoopback(t)
		listeners[listener.Addr().String()] = listener
		return listener.Addr().String()
	}
	newNode := func(id uint16) config.Node {
		return config.Node{ID: id, Address: newAddress(), AdminAddress: newAddress()}
	}
	f.cluster.ReplicaCount, f.cluster.Origin.Address = 1, newAddress()
	f.cluster.Brokers, f.cluster.Gateways = []config.Node{newNode(1)}, []config.Node{newNode(1), newNode(2)}
	configure(f.cluster)
	if err := authority.CreateCluster(f.cluster, t.TempDir()); err != nil {
		t.Fatal(err)
	}
	go runFakeBroker(t.Context(), f.cluster, listeners[f.cluster.Brokers[0].Address])

	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	f.stopGateways = func() { cancel(); goroutines.Wait() }
	t.Cleanup(f.stopGateways)
	for _, node := range f.cluster.Gateways {
		identity := config.Identity{Role: config.RoleGateway, ID: node.ID}
		adminListener := tls.NewListener(listeners[node.AdminAddress], testutil.Must(mtls.LoadNetwork(f.cluster, identity)).AdminServerTLS())
		testutil.RequireNoError(t, configureListener("tcp", node.Address, testutil.Must(listeners[node.Address].SyscallConn())))
		server := testutil.Must(newServer(ctx, f.cluster, identity, listeners[node.Address], adminListener, slog.New(slog.DiscardHandler)))
		f.servers = append(f.servers, server)
		goroutines.Go(func() {
			if err := server.serve(ctx); err != nil {
				t.Errorf("gateway %d: %v", node.ID, err)
			}
		})
		testutil.WaitUntil(t, testTimeout, "the gateway has a leader", func() bool {
			server.hub.lock()
			defer server.hub.unlock()
			return server.router.CountServedShards() > 0 && len(server.hub.trackers.Links) > 0
		})
	}
	f.tls = testutil.Must(f.cluster.LoadViewerTLS())
	f.client = &http.Client{Transport: &http.Transport{TLSClientConfig: f.tls}}
	t.Cleanup(f.client.CloseIdleConnections)
	return f
}

// runFakeBroker leads every shard. It refuses Spend, answers GetBalance with the
// shard's number as cash, and answers Redeem with one result per redemption.
func runFakeBroker(ctx context.Context, cluster *config.Cluster, listener net.Listener) {
	network := testutil.Must(mtls.LoadNetwork(cluster, config.Identity{Role: config.RoleBroker, ID: 1}))
	leadership := make([]byte, cluster.ShardCount)
	for shard := range leadership {
		leadership[shard] = 1
	}
	service := tracker.NewService(ratelimit.NewLimit(1000, 1000), 0)
	for {
		raw, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer raw.Close()
			connection, _, err := network.AcceptNode(ctx, raw, wire.BatchProtocol)
			link := &fakeTrackerConnection{connection: connection}
			link.session = service.Connect(link)
			defer link.session.Close()
			for err == nil {
				kind, payload, readErr := wire.ReadPacket(connection, nil, wire.MaxRequestsSize)
				if readErr != nil {
					return
				}
				output := wire.AppendPacket(nil, wire.PacketMetadata, codec.Append(nil, newTestMetadata(1, 100)))
				output = wire.AppendPacket(output, wire.PacketLeadership, leadership)
				switch kind {
				case wire.PacketHello:
					output = wire.AppendPacket(output, wire.PacketTrackerReady, []byte{1, 0})
				case wire.PacketRequests:
					output = answerBatch(payload)
				case wire.PacketPackedRequests:
					output = answerBatch(testutil.Must(wire.UnpackRequests(nil, payload)))
				case wire.PacketTracker, wire.PacketUrgentTracker:
					err = link.session.HandleItems(payload, false)
					continue
				default:
				}
				_, err = connection.Write(output)
			}
		}()
	}
}

// fakeTrackerConnection writes the output of session to a gateway.
type fakeTrackerConnection struct {
	connection net.Conn
	session    *tracker.Session
	mutex      sync.Mutex
}

func (c *fakeTrackerConnection) Flush() {
	go func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		// The reader notices a failure.
		_, _ = c.connection.Write(c.session.AppendOutput(nil))
	}()
}

func (c *fakeTrackerConnection) Close() { go c.connection.Close() }

func answerBatch(payload []byte) []byte {
	batchID, shard, requests, _ := wire.SplitRequests(payload)
	output := wire.BeginReplies(nil, batchID, protocol.CodeOK)
	for len(requests) > 0 {
		var request protocol.RawMessage
		_, request, requests, _ = wire.SplitRequest(requests)
		var reply protocol.Message = protocol.NewError(protocol.CodeInsufficientFunds)
		var redeem protocol.Redeem
		if request.Type() == protocol.TypeGetBalance {
			reply = &protocol.Balance{Cash: int64(shard)}
		} else if request.Decode(&redeem) == nil {
			reply = &protocol.Redeemed{Results: make([]protocol.RedeemResult, len(redeem.Redemptions)), HasBalance: true, Balance: protocol.Balance{Cash: int64(shard)}}
		}
		output = protocol.AppendMessage(output, request.RequestID(), reply)
	}
	return wire.FinishPacket(output, 0)
}

func (f *serverFixture) issueToken(subject string, lifetime time.Duration) string {
	return testutil.Must(testutil.Must(f.cluster.LoadLoginIssuer()).IssueToken(subject, lifetime, auth.Claims{}))
}

// findStream returns the link of the only connection of subject to a gateway.
func (f *serverFixture) findStream(index int, subject string) (found link) {
	server := f.servers[index]
	account := payword.DeriveAccountID(server.logins.accountKey, subject)
	server.hub.update(func() {
		for _, v := range server.hub.viewers.slots {
			if v != nil && v.account != nil && v.account.ID == account {
				found = v.link
			}
		}
	})
	return found
}

// testClient is a viewer that uses an independent WebSocket implementation.
type testClient struct {
	t          *testing.T
	connection *websocket.Conn
	received   []protocol.RawMessage
	welcome    protocol.Welcome
}

func (f *serverFixture) dialGateway(index int) (*testClient, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testTimeout)
	defer cancel()
	//nolint:bodyclose // Dial closes the body.
	connection, _, err := websocket.Dial(ctx, "wss://"+f.cluster.Gateways[index].Address+protocol.ConnectPath, &websocket.DialOptions{HTTPClient: f.client})
	if err != nil {
		return nil, err
	}
	f.t.Cleanup(func() { _ = connection.CloseNow() })
	return &testClient{t: f.t, connection: connection}, nil
}

// joinSwarm connects a viewer of the title "finale" to a gateway.
func (f *serverFixture) joinSwarm(index int, subject string) *testClient {
	f.t.Helper()
	c := testutil.Must(f.dialGateway(index))
	c.send(newHello(f.issueToken(subject, time.Hour)), newAnnounce("finale"))
	c.expect(&c.welcome)
	return c
}

func (c *testClient) send(messages ...protocol.Message) {
	c.t.Helper()
	if err := c.connection.Write(c.t.Context(), websocket.MessageBinary, buildFrame(messages...)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testClient) readMessage() (protocol.RawMessage, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	for len(c.received) == 0 {
		_, frame, err := c.connection.Read(ctx)
		if err != nil {
			return nil, err
		}
		c.received = splitFrame(c.t, frame)
	}
	message := c.received[0]
	c.received = c.received[1:]
	return message, nil
}

func (c *testClient) expect(message protocol.Message) {
	c.t.Helper()
	raw, err := c.readMessage()
	if err != nil {
		c.t.Fatalf("expected a %T: %v", message, err)
	}
	if refusal := raw.Decode(message); refusal != nil {
		c.t.Fatalf("received %v, expected a %T", refusal, message)
	}
}

func (c *testClient) findPeer() protocol.PeerID {
	c.t.Helper()
	var peers protocol.Peers
	testutil.WaitUntil(c.t, testTimeout, "the tracker has a candidate", func() bool {
		c.send(&protocol.FindPeers{Count: 1})
		c.expect(&peers)
		return len(peers.Candidates) == 1
	})
	return peers.Candidates[0].Peer
}
