package watch

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// pipeListener accepts the connections that a test sends to it.
type pipeListener struct {
	net.Listener
	conns chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l.conns; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (pipeListener) Close() error { return nil }

// silentConn discards what is written to it once isSilent is set.
type silentConn struct {
	net.Conn
	isSilent *atomic.Bool
}

func (c silentConn) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		listener, isSilent := pipeListener{conns: make(chan net.Conn, 8)}, new(atomic.Bool)
		server := &http.Server{Handler: http.NotFoundHandler(), Protocols: &protocols, ReadHeaderTimeout: time.Minute}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		defer close(listener.conns)
		transport, dialCount := newOriginTransport(), 0
		transport.Protocols, transport.Proxy = &protocols, nil
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			listener.conns <- remote
			if dialCount++; dialCount == 1 {
				return silentConn{local, isSilent}, nil
			}
			return local, nil
		}
		sendRequest := func() error {
			response, err := transport.RoundTrip(testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://cdn.invalid/", nil)))
			if err == nil {
				response.Body.Close()
			}
			return err
		}
		testutil.RequireNoError(t, sendRequest())
		isSilent.Store(true)
		for silentAt := time.Now(); sendRequest() != nil; {
			if time.Since(silentAt) > 30*time.Second {
				t.Fatalf("no request has succeeded on %d connections after %v", dialCount, time.Since(silentAt))
			}
		}
	})
}
