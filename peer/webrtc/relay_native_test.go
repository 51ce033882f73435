//go:build !js

package webrtc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/pion/turn/v5"

	"github.com/novellastream/chunkpay/internal/base/proxydial/proxytest"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// relayFixture is a TURN server on loopback, with IPv4 relays.
type relayFixture struct {
	server *turn.Server
	// addresses has the host:port of the listeners "udp", "tcp", "tls" and "silent", and of "udp6" and "tcp6" if the host has IPv6.
	addresses map[string]string
	transport *Transport
	problems  []error
}

func startRelayFixture(t *testing.T) *relayFixture {
	f := &relayFixture{addresses: map[string]string{}}
	relays := &turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"}
	config := turn.ServerConfig{Realm: "test", LoggerFactory: newLoggerFactory(), StrictAddressFamily: true}
	config.AuthHandler = func(request *turn.RequestAttributes) (string, []byte, bool) {
		return request.Username, turn.GenerateAuthKey("viewer", "test", "password"), true
	}
	// This server only supplies a certificate for 127.0.0.1.
	secure := httptest.NewTLSServer(nil)
	secure.Close()
	for name, address := range map[string]string{"udp": "127.0.0.1:0", "silent": "127.0.0.1:0", "udp6": "[::1]:0"} {
		socket, err := net.ListenPacket("udp", address)
		if err != nil {
			continue
		}
		t.Cleanup(func() { socket.Close() })
		if f.addresses[name] = socket.LocalAddr().String(); name != "silent" {
			config.PacketConnConfigs = append(config.PacketConnConfigs, turn.PacketConnConfig{PacketConn: socket, RelayAddressGenerator: relays})
		}
	}
	for name, address := range map[string]string{"tcp": "127.0.0.1:0", "tls": "127.0.0.1:0", "tcp6": "[::1]:0"} {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			continue
		}
		if f.addresses[name] = listener.Addr().String(); name == "tls" {
			listener = tls.NewListener(listener, &tls.Config{Certificates: secure.TLS.Certificates})
		}
		config.ListenerConfigs = append(config.ListenerConfigs, turn.ListenerConfig{Listener: listener, RelayAddressGenerator: relays})
	}
	f.server = testutil.Must(turn.NewServer(config))
	t.Cleanup(func() { f.server.Close() })
	f.transport = New(Config{Scope: ScopeAll, RelayOnly: true, ReportProblem: func(err error) { f.problems = append(f.problems, err) }})
	f.transport.platform.relays.authorities = secure.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	return f
}

// useURLs replaces the names of listeners in urls, such as <udp>.
func (f *relayFixture) useURLs(t *testing.T, credential string, urls string) {
	for name, address := range f.addresses {
		urls = strings.ReplaceAll(urls, "<"+name+">", address)
	}
	if strings.Contains(urls, "<") {
		t.Skip("this host has no IPv6")
	}
	f.transport.config.ICEServers = []ICEServer{{URLs: strings.Fields(urls), Username: "viewer", Credential: credential}}
}

func TestEachConnectionHasOneIPv4Relay(t *testing.T) {
	t.Parallel()
	for name, urls := range map[string]string{
		"three URLs":        "turns:<tls> turn:<tcp>?transport=tcp turn:<udp>",
		"UDP is blocked":    "turn:<silent> turn:<tcp>?transport=tcp",
		"only TLS":          "turn:<silent> turns:<tls>?transport=tcp",
		"IPv6 viewer":       "turn:<udp6>",
		"IPv6 viewer, TCP":  "turn:<tcp6>?transport=tcp",
		"through the proxy": "turn:relay.invalid:443?transport=tcp",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startRelayFixture(t)
			f.useURLs(t, "password", urls)
			if name == "through the proxy" {
				f.transport.platform.relays.selectProxy = http.ProxyURL(proxytest.Start(t, map[string]string{"relay.invalid:443": f.addresses["tcp"]}))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			offer, connect, err := f.transport.Offer(ctx)
			testutil.RequireNoError(t, err)
			answer, accept, err := f.transport.Answer(ctx, offer)
			testutil.RequireNoError(t, err)
			defer testutil.Must(connect(answer)).Close()
			defer testutil.Must(accept()).Close()
			candidates := parseCandidates(testutil.Must(expandDescription(offer)))
			testutil.RequireEqual(t, "candidates and IPv4 relays", fmt.Sprint(len(candidates), countCandidates(candidates, typeRelay, familyIPv4)), "1 1")
			testutil.RequireNoError(t, errors.Join(f.problems...))
		})
	}
}

func TestProblemNamesWhyEachRouteHasFailed(t *testing.T) {
	t.Parallel()
	f := startRelayFixture(t)
	f.transport.platform.relays.authorities = x509.NewCertPool()
	f.useURLs(t, "wrong", "turn:<udp> turn:<silent> turns:<tls>")
	if _, _, err := f.transport.Offer(t.Context()); !errors.Is(err, ErrNoCandidate) || !errors.Is(f.problems[0], ErrNoRelay) {
		t.Fatalf("Offer returned %v and reported %v, expected %v and %v", err, f.problems, ErrNoCandidate, ErrNoRelay)
	}
	for _, expected := range []string{f.addresses["udp"] + "?transport=udp: Allocate error", "no answer within 4s", "certificate"} {
		if !strings.Contains(f.problems[0].Error(), expected) {
			t.Errorf("the problem is %q, expected it to contain %q", f.problems[0], expected)
		}
	}
}
