package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/gatewaytest"
	"github.com/novellastream/chunkpay/protocol"
)

// arePeersEnabledFor logs in with a PROXY header that names address, or with none if that is empty.
func (f *serverFixture) arePeersEnabledFor(address string) bool {
	dial := func(ctx context.Context, network, gateway string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, gateway)
		if err == nil && address != "" {
			_, err = fmt.Fprintf(socket, "PROXY TCP4 %s 127.0.0.1 1000 443\r\n", address)
		}
		return socket, err
	}
	f.Client = &http.Client{Transport: &http.Transport{TLSClientConfig: f.Tls, DialContext: dial}}
	return f.JoinSwarm(0, "viewer").Welcome.PeersEnabled
}

func TestNetworkListAppliesToTheViewersAddress(t *testing.T) {
	loopback := []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	for name, testCase := range map[string]struct {
		trustedProxies, forwardingProxies []netip.Prefix
		namedAddress                      string
		expectedEnabled                   bool
	}{
		"direct viewer":                 {},
		"forwarded address":             {forwardingProxies: loopback, namedAddress: "192.0.2.1"},
		"forwarded address not in list": {forwardingProxies: loopback, namedAddress: "198.18.0.1", expectedEnabled: true},
		"address of another proxy":      {trustedProxies: loopback, namedAddress: "192.0.2.1", expectedEnabled: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "networks.csv")
			testutil.RequireNoError(t, os.WriteFile(path, []byte("prefix,policy\n127.0.0.0/8,off\n192.0.2.0/24,off\n"), 0o600))
			f := startServerFixture(t, func(settings *config.GatewaySettings) {
				settings.NetworkList, settings.TrustedProxies, settings.ForwardingProxies = path, testCase.trustedProxies, testCase.forwardingProxies
			})
			testutil.RequireEqual(t, "peers are enabled", f.arePeersEnabledFor(testCase.namedAddress), testCase.expectedEnabled)
		})
	}
}

func TestRunningGatewayFollowsItsNetworkList(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "networks.csv")
	writeList := func(list string) { testutil.RequireNoError(t, os.WriteFile(path, []byte(list), 0o600)) }
	writeList("network,policy\n*,off\n")
	f := startServerFixture(t, func(settings *config.GatewaySettings) { settings.NetworkList = path })
	viewer := f.JoinSwarm(0, "connected")
	testutil.RequireEqual(t, "peers are enabled", viewer.Welcome.PeersEnabled, false)
	viewer.Expect(new(protocol.Error))

	writeList("network,policy\n*,perfer\n")
	testutil.WaitUntil(t, gatewaytest.Timeout, "the file is refused", func() bool { return f.servers[0].localities.refusedCount.Load() == 1 })
	testutil.RequireEqual(t, "peers are enabled after the refusal", f.arePeersEnabledFor(""), false)
	if _, err := OpenLocalityFiles(f.Cluster); err == nil || !strings.Contains(err.Error(), path+": line 2") {
		t.Errorf("a start has the error %v, expected the file and the line", err)
	}

	writeList("network,policy\n*,prefer\n")
	viewer.Expect(&viewer.Welcome)
	testutil.RequireEqual(t, "peers are enabled after the reload", viewer.Welcome.PeersEnabled, true)
}
