//go:build !js

package client

import (
	"net/http"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestLoginTokenIsInNoHeader(t *testing.T) {
	headers, frames := make(chan http.Header, 1), make(chan []byte, 2)
	server, tlsConfig := startTLSServer(t, func(writer http.ResponseWriter, request *http.Request) {
		headers <- request.Header
		conn, _, _, err := ws.UpgradeHTTP(request, writer) // After a failure, WriteFrame fails too.
		for err == nil {
			var frame []byte
			if frame, err = wsutil.ReadClientBinary(conn); err == nil {
				frames <- frame
			}
		}
	})
	conn := testutil.Must((&TLSDialer{TLS: tlsConfig}).Dial(t.Context(), server.Listener.Addr().String()))
	defer conn.Close()
	hello := string(protocol.AppendMessage(nil, 1, &protocol.Hello{Version: protocol.Version, LoginToken: "login token"}))
	testutil.RequireNoError(t, conn.WriteFrame([]byte(hello)))
	testutil.RequireNoError(t, conn.WriteFrame([]byte("second")))
	header := <-headers
	for _, name := range []string{"Connection", "Upgrade", "Sec-WebSocket-Key", "Sec-WebSocket-Version"} {
		header.Del(name)
	}
	if len(header) > 0 {
		t.Errorf("the upgrade request has the further headers %v, expected none", header)
	}
	testutil.RequireEqual(t, "first frame", string(<-frames), hello)
	testutil.RequireEqual(t, "second frame", string(<-frames), "second")
}
