package gateway

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/rpc"
	"net/rpc/jsonrpc"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/ratelimit"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/broker/tracker"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/conn"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/protocol"
)

// serverFixture is two gateways on real sockets, in front of a fake broker.
type serverFixture struct {
	*gatewaytest.Fixture
	servers []*Server
	// stopGateways returns once the gateways have stopped.
	stopGateways func()
}

func startServerFixture(t *testing.T, configure func(*config.GatewaySettings)) *serverFixture {
	return startClusterFixture(t, func(cluster *config.Cluster) { configure(&cluster.Gateway) })
}

func startClusterFixture(t *testing.T, configure func(*config.Cluster)) *serverFixture {
	f := &serverFixture{Fixture: gatewaytest.NewFixture(t, configure)}
	go runFakeBroker(t.Context(), f.Cluster, f.Listeners[f.Cluster.Brokers[0].Address], gatewaytest.NewMetadata(1, 100), func([]byte) {})

	ctx, cancel := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	f.stopGateways = func() { cancel(); goroutines.Wait() }
	t.Cleanup(f.stopGateways)
	for _, node := range f.Cluster.Gateways {
		identity := config.Identity{Role: config.RoleGateway, ID: node.ID}
		adminListener := tls.NewListener(f.Listeners[node.AdminAddress], testutil.Must(mtls.LoadNetwork(f.Cluster, identity)).AdminServerTLS())
		testutil.RequireNoError(t, conn.ConfigureListener("tcp", node.Address, testutil.Must(f.Listeners[node.Address].SyscallConn())))
		server := testutil.Must(newServer(ctx, Options{
			Cluster: f.Cluster, Identity: identity, Listener: f.Listeners[node.Address], AdminListener: adminListener, Logger: slog.New(slog.DiscardHandler),
		}))
		f.servers = append(f.servers, server)
		goroutines.Go(func() {
			if err := server.serve(ctx); err != nil {
				t.Errorf("gateway %d: %v", node.ID, err)
			}
		})
		testutil.WaitUntil(t, gatewaytest.Timeout, "the gateway has a leader", func() bool {
			server.hub.Lock()
			defer server.hub.Unlock()
			return server.router.CountServedShards() > 0 && server.hub.CountTrackers() > 0 && server.logins.hasAgreedTime.Load()
		})
	}
	return f
}

// runFakeBroker leads every shard. It refuses Spend, answers GetBalance with the
// shard's number as cash, and answers Redeem with one result per redemption.
func runFakeBroker(ctx context.Context, cluster *config.Cluster, listener net.Listener, metadata *wire.Metadata, observePing func(payload []byte)) {
	network := testutil.Must(mtls.LoadNetwork(cluster, config.Identity{Role: config.RoleBroker, ID: 1}))
	metadata.Brokers = []wire.BrokerAddress{{ID: 1, Address: listener.Addr().String()}}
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
			connection, _, err := network.AcceptNode(ctx, raw, wire.BatchProtocol, wire.ControlProtocol)
			if err != nil {
				return
			}
			if mtls.GetProtocol(connection) == wire.ControlProtocol {
				answerTimeQuery(connection)
				return
			}
			link := &fakeTrackerConnection{connection: connection}
			// Signals from another connection can call Flush before Connect has returned.
			link.mutex.Lock()
			link.session = service.Connect(link)
			link.mutex.Unlock()
			defer link.session.Close()
			for err == nil {
				kind, payload, readErr := wire.ReadPacket(connection, nil, wire.MaxRequestsSize)
				if readErr != nil {
					return
				}
				output := wire.AppendPacket(nil, wire.PacketMetadata, codec.Append(nil, metadata))
				output = wire.AppendPacket(output, wire.PacketLeadership, leadership)
				switch kind {
				case wire.PacketHello:
					output = wire.AppendPacket(output, wire.PacketTrackerReady, []byte{1, 0})
				case wire.PacketPing:
					observePing(payload)
				case wire.PacketRequests:
					output = answerBatch(payload)
				case wire.PacketTracker, wire.PacketUrgentTracker:
					err = link.session.QueueItems(payload, false)
					continue
				default:
				}
				_, err = connection.Write(output)
			}
		}()
	}
}

// answerTimeQuery serves one call of wire.ControlProtocol, if it asks for the time.
func answerTimeQuery(connection net.Conn) {
	server := jsonrpc.NewServerCodec(connection)
	var request rpc.Request
	if server.ReadRequestHeader(&request) == nil && request.ServiceMethod == wire.ControlPrefix+wire.MethodReadAgreedTime {
		_ = server.WriteResponse(&rpc.Response{Seq: request.Seq}, wire.ControlAnswer[time.Time]{Result: time.Now()}) // The gateway asks again.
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

func (c *fakeTrackerConnection) Close(error) { go c.connection.Close() }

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
		} else if request.Type() == protocol.TypeGetEntitlement {
			reply = protocol.NewError(protocol.CodeUnknown)
		} else if request.Type() == wire.TypeListFrozen {
			reply = &wire.FrozenListed{Digest: []byte{0}}
		} else if request.Decode(&redeem) == nil {
			reply = &protocol.Redeemed{Results: make([]protocol.RedeemResult, len(redeem.Redemptions)), HasBalance: true, Balance: protocol.Balance{Cash: int64(shard)}}
		}
		output = protocol.AppendMessage(output, request.RequestID(), reply)
	}
	return wire.FinishPacket(output, 0)
}
