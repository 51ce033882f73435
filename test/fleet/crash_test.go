//go:build linux

package fleet_test

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

// The kernel would repeat a FIN for 10 minutes, for all connections at once. It sends a reset only once.
func TestKilledGatewayResetsItsConnections(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	h := p.startHost(p.Config.GatewayPool.Address, 1)
	dialer := ws.Dialer{TLSConfig: testutil.Must(p.Config.LoadAdminTLS())}
	connection, _, _, err := dialer.Dial(t.Context(), "wss://"+h.address+protocol.ConnectPath)
	testutil.RequireNoError(t, err)
	defer connection.Close()
	hello := protocol.AppendMessage(nil, 1, &protocol.Hello{Version: protocol.Version, LoginToken: p.issueLoginToken()})
	testutil.RequireNoError(t, wsutil.WriteClientBinary(connection, hello))
	testutil.RequireEqual(t, "reply", protocol.RawMessage(testutil.Must(wsutil.ReadServerBinary(connection))).Type(), protocol.TypeWelcome)
	h.signalAll(syscall.SIGKILL)
	if _, err := io.Copy(io.Discard, connection); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection has ended with %v, expected a reset", err)
	}
}
