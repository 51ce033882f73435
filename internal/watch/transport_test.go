package watch_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/pion/turn/v5"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/peer/webrtc"
)

func TestTURNCredentialsAreRenewedAndTheirRefusalIsLogged(t *testing.T) {
	socket := testutil.Must(net.ListenPacket("udp4", "127.0.0.1:0"))
	server := testutil.Must(turn.NewServer(turn.ServerConfig{
		Realm: "test",
		AuthHandler: func(request *turn.RequestAttributes) (string, []byte, bool) {
			return request.Username, turn.GenerateAuthKey(request.Username, request.Realm, "current"), true
		},
		PacketConnConfigs: []turn.PacketConnConfig{{
			PacketConn: socket, RelayAddressGenerator: &turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"},
		}},
	}))
	defer server.Close()
	var log bytes.Buffer
	password := "expired"
	transport := testutil.Must(watch.NewTransport(webrtc.Config{RelayOnly: true, Scope: webrtc.ScopeLoopback}, func() ([]webrtc.ICEServer, error) {
		return watch.ParseICEServers(fmt.Appendf(nil, `[{"urls": "turn:%v", "username": "viewer", "credential": %q}]`, socket.LocalAddr(), password))
	}, slog.New(slog.NewTextHandler(&log, nil))))
	hasRelay := func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		offer, _, err := transport.Offer(ctx)
		return err == nil && webrtc.HasRelayCandidate(offer)
	}
	testutil.RequireEqual(t, "an expired password gets a relay", hasRelay(), false)
	testutil.RequireEqual(t, "the refusal is logged", strings.Contains(log.String(), "no TURN server granted an address"), true)
	password = "current"
	testutil.WaitUntil(t, time.Minute, "the renewed password gets a relay", hasRelay)
}
