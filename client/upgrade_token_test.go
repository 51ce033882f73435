//go:build !js

package client

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestLoginTokenIsInNoHeader(t *testing.T) {
	const token = "login token"
	headers := make(chan string, 1)
	server, tlsConfig := startTLSServer(t, func(writer http.ResponseWriter, request *http.Request) {
		headers <- request.Header.Get("Sec-WebSocket-Protocol")
		_, _, _, _ = ws.UpgradeHTTP(request, writer) // After a failure, WriteFrame fails too.
	})
	conn := testutil.Must((&TLSDialer{TLS: tlsConfig}).Dial(t.Context(), server.Listener.Addr().String()))
	defer conn.Close()
	testutil.RequireNoError(t, conn.WriteFrame(protocol.AppendMessage(nil, 1, &protocol.Hello{Version: protocol.Version, LoginToken: token})))
	var violation error
	for subprotocol := range strings.SplitSeq(<-headers, ", ") {
		if frame, _ := protocol.DecodeUpgradeFrame(subprotocol); bytes.Contains(frame, []byte(token)) {
			violation = errors.New("the header Sec-WebSocket-Protocol, which a proxy may log, has the login token")
		}
	}
	testutil.ExpectBug(t, "K33", violation)
}
