//go:build !js

package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func startTLSServer(t *testing.T, handler http.HandlerFunc) (*httptest.Server, *tls.Config) {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	return server, server.Client().Transport.(*http.Transport).TLSClientConfig
}

// exchangeTestFrames sends a fragmented message with a ping inside, passes two
// frames to received, and then announces an oversized frame.
func exchangeTestFrames(conn net.Conn, received chan<- wsutil.Message) error {
	for _, frame := range []ws.Frame{
		ws.NewFrame(ws.OpBinary, false, []byte("ab")), ws.NewPingFrame([]byte("ping")), ws.NewFrame(ws.OpContinuation, true, []byte("c")),
	} {
		if err := ws.WriteFrame(conn, frame); err != nil {
			return err
		}
	}
	for range 2 {
		messages, err := wsutil.ReadClientMessage(conn, nil)
		if err != nil {
			return err
		}
		received <- messages[0]
	}
	return ws.WriteHeader(conn, ws.Header{Fin: true, OpCode: ws.OpBinary, Length: protocol.MaxFrameSize + 1})
}

func TestTLSDialerResumesSessionsAndReadsFragments(t *testing.T) {
	resumptions, received := make(chan bool, 2), make(chan wsutil.Message, 2)
	server, tlsConfig := startTLSServer(t, func(writer http.ResponseWriter, request *http.Request) {
		resumptions <- request.TLS.DidResume
		conn, _, _, err := ws.UpgradeHTTP(request, writer)
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		if err := exchangeTestFrames(conn, received); err != nil {
			t.Error(err)
		}
	})
	dialer := &TLSDialer{TLS: tlsConfig}
	for _, expectedResumption := range []bool{false, true} {
		conn, err := dialer.Dial(t.Context(), server.Listener.Addr().String())
		testutil.RequireNoError(t, err)
		frame, err := conn.ReadFrame()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "DidResume", <-resumptions, expectedResumption)
		testutil.RequireEqual(t, "frame", string(frame), "abc")
		testutil.RequireNoError(t, conn.WriteFrame([]byte("request")))
		testutil.RequireEqual(t, "reply to the ping", (<-received).OpCode, ws.OpPong)
		testutil.RequireEqual(t, "payload", string((<-received).Payload), "request")
		if _, err = conn.ReadFrame(); err == nil || !strings.Contains(err.Error(), "exceed the limit") {
			t.Errorf("error is %v, expected the size limit", err)
		}
		testutil.RequireNoError(t, conn.Close())
	}
}

func TestTLSDialerStopsAStalledHandshake(t *testing.T) {
	dialer := &TLSDialer{DialTCP: func(context.Context, string, string) (net.Conn, error) {
		conn, _ := net.Pipe()
		return conn, nil
	}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := dialer.Dial(ctx, "gateway.test:443")
	requireError(t, err, context.DeadlineExceeded)
}

func TestFetchDirectory(t *testing.T) {
	server, tlsConfig := startTLSServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.RequestURI != protocol.BinaryDirectoryPath {
			http.NotFound(writer, request)
			return
		}
		if _, err := writer.Write(codec.Append(nil, &Directory{Version: protocol.Version, Gateways: []string{"a:1"}})); err != nil {
			t.Error(err)
		}
	})
	directory, err := FetchDirectory(server.URL, tlsConfig)(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "gateway", directory.Gateways[0], "a:1")
	if _, err = FetchDirectory(server.URL+"/missing", tlsConfig)(t.Context()); err == nil || !strings.Contains(err.Error(), "404") {
		t.Errorf("error is %v, expected HTTP status 404", err)
	}
}
