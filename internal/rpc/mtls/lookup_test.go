package mtls_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
)

// nameServer resolves every name to 127.0.0.lastByte after delay.
type nameServer struct {
	delay    atomic.Int64
	lastByte atomic.Uint32
}

// startNameServer makes the process send all its queries to the returned server.
func startNameServer(t *testing.T) *nameServer {
	server, socket, previous := new(nameServer), testutil.Must(net.ListenPacket("udp", "127.0.0.1:0")), net.DefaultResolver
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", socket.LocalAddr().String())
	}}
	t.Cleanup(func() {
		net.DefaultResolver = previous
		socket.Close()
	})
	go func() {
		buffer := make([]byte, 1500)
		for size, sender, err := socket.ReadFrom(buffer); err == nil; size, sender, err = socket.ReadFrom(buffer) {
			response := server.buildResponse(buffer[:size])
			time.AfterFunc(time.Duration(server.delay.Load()), func() { _, _ = socket.WriteTo(response, sender) }) // The test may have ended.
		}
	}()
	return server
}

func (s *nameServer) buildResponse(query []byte) []byte {
	var message dnsmessage.Message
	if message.Unpack(query) != nil {
		return nil
	}
	message.Response, message.Authoritative = true, true
	if question := message.Questions[0]; question.Type == dnsmessage.TypeA {
		message.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
			Body:   &dnsmessage.AResource{A: [4]byte{127, 0, 0, byte(s.lastByte.Load())}},
		}}
	}
	return testutil.Must(message.Pack())
}

func TestBrokerIsReachedAlthoughEachLookupExceedsTheDialTimeout(t *testing.T) {
	const dialTimeout = 700 * time.Millisecond
	cluster, server := authoritytest.CreateCluster(t), startNameServer(t)
	broker, gateway := loadNetwork(t, cluster, config.RoleBroker), loadNetwork(t, cluster, config.RoleGateway)
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			_, _, _ = broker.AcceptNode(t.Context(), raw, "test") // The dialer reports a failure.
			raw.Close()
		}
	}()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	isConnected := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
		defer cancel()
		connection, err := gateway.DialBroker(ctx, config.Node{ID: 1, Address: "db1.test.:" + port}, "test")
		if err == nil {
			connection.Close()
		}
		return err == nil
	}
	// The broker's previous address, at which nothing listens, must not stay in use.
	if server.lastByte.Store(2); isConnected() {
		t.Fatal("the dial reached 127.0.0.1, although the name resolves to 127.0.0.2")
	}
	server.lastByte.Store(1)
	server.delay.Store(int64(2 * dialTimeout))
	testutil.WaitUntil(t, 30*time.Second, "a dial succeeds", isConnected)
}
