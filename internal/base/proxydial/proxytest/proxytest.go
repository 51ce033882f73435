// Package proxytest runs an HTTP proxy for tests.
package proxytest

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
)

// Start returns the URL, with a user and a password, of a proxy that tunnels only to the keys of
// routes. It connects to their values, so a key may be a name that does not resolve.
func Start(t testing.TB, routes map[string]string) *url.URL {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Set("Authorization", request.Header.Get("Proxy-Authorization"))
		if user, password, _ := request.BasicAuth(); user != "viewer" || password != "p@ss:word" {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		if request.Method != http.MethodConnect || routes[request.Host] == "" {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		if err := serveTunnel(writer, routes[request.Host]); err != nil {
			http.Error(writer, err.Error(), http.StatusBadGateway)
		}
	}))
	t.Cleanup(server.Close)
	return &url.URL{Scheme: "http", Host: server.Listener.Addr().String(), User: url.UserPassword("viewer", "p@ss:word")}
}

func serveTunnel(writer http.ResponseWriter, address string) error {
	upstream, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	client, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		upstream.Close()
		return err
	}
	forward := func(destination net.Conn, source io.Reader) {
		_, _ = io.Copy(destination, source) // Either result ends the tunnel.
		destination.Close()
	}
	_, _ = io.WriteString(client, "HTTP/1.1 200 Connection established\r\n\r\n") // After a failure, the copies end at once.
	go forward(upstream, client)
	go forward(client, upstream)
	return nil
}
