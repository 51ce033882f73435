package mtls_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
)

// Virtual time keeps the gateway's copy of the file fresh, and lets no slow load miss its timeout.
func TestGatewayDialsWithTheRestoreThatItsFileHasJustReceived(t *testing.T) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	synctest.Test(t, func(t *testing.T) {
		cluster := authoritytest.CreateCluster(t)
		gateway := loadNetwork(t, cluster, config.RoleGateway)
		cluster.Restore = config.Restore{Generation: 1, ID: strings.Repeat("a", 32)}
		testutil.RequireNoError(t, cluster.Save())
		broker := loadNetwork(t, cluster, config.RoleBroker)
		// An in-memory connection does not hold up virtual time.
		client, server := net.Pipe()
		defer client.Close()
		gateway.WrapSocket = func(socket net.Conn) net.Conn {
			socket.Close()
			return client
		}
		go func() { _, _, _ = broker.AcceptNode(context.Background(), server, "test") }()
		connection, err := gateway.DialBroker(t.Context(), config.Node{ID: 1, Address: listener.Addr().String()}, "test")
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "ALPN name", connection.ConnectionState().NegotiatedProtocol, "test/"+cluster.Restore.String())
	})
}
