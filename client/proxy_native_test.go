//go:build !js

package client

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/proxydial/proxytest"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/protocol"
)

func TestTLSDialerUsesTheProxy(t *testing.T) {
	server, tlsConfig := startTLSServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(codec.Append(nil, &Directory{Version: protocol.Version, Gateways: []string{"a:1"}}))
	})
	// Only the proxy can resolve this name, as in an office without outside DNS.
	const address = "gateway.invalid:443"
	tlsConfig.ServerName = "127.0.0.1"
	proxyURL := proxytest.Start(t, map[string]string{address: server.Listener.Addr().String()})
	newDialer := func(proxyURL *url.URL) *TLSDialer {
		return &TLSDialer{TLS: tlsConfig, Proxy: http.ProxyURL(proxyURL), LookupHost: func(context.Context, string) ([]string, error) {
			t.Error("the dialer has resolved a name")
			return nil, nil
		}}
	}
	conn, err := newDialer(proxyURL).Dial(t.Context(), address)
	testutil.RequireNoError(t, err)
	conn.Close()
	directory, err := newDialer(proxyURL).FetchDirectory("https://" + address)(t.Context())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "gateway of the directory", directory.Gateways[0], "a:1")

	wrongPassword := *proxyURL
	wrongPassword.User = url.UserPassword("viewer", "secret")
	for _, testCase := range []struct {
		proxyURL          *url.URL
		address, expected string
	}{
		{&wrongPassword, address, "407 Proxy Authentication Required"},
		{proxyURL, "gateway.invalid:7200", "403 Forbidden"},
		{&url.URL{Scheme: "ftp", Host: proxyURL.Host}, address, "unknown scheme"},
	} {
		_, err := newDialer(testCase.proxyURL).Dial(t.Context(), testCase.address)
		if err == nil || !strings.Contains(err.Error(), testCase.expected) || !strings.Contains(err.Error(), proxyURL.Host) ||
			strings.Contains(err.Error(), "secret") {
			t.Errorf("Dial returned %v, expected %q with the proxy's address and without its password", err, testCase.expected)
		}
	}
}

func TestDefaultTLSSettingsAcceptABalancerWithOnlyTLS12(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = &tls.Config{MaxVersion: tls.VersionTLS12}
	server.StartTLS()
	defer server.Close()
	settings := new(TLSDialer).buildTLSConfig("127.0.0.1")
	settings.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	conn, err := (&TLSDialer{TLS: settings}).Dial(t.Context(), server.Listener.Addr().String())
	testutil.RequireNoError(t, err)
	conn.Close()
}
