//go:build !js

package webrtc

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestHostWithManyInterfacesOffersItsUplink(t *testing.T) {
	for _, testCase := range []struct {
		name, otherFormat, uplink string
		hasRoute                  bool
	}{
		{"bridges, without a route", "172.17.%d.1/24", "10.0.0.2/24", false},
		{"tunnels", "172.17.%d.9/24", "10.0.0.2/24", true},
		{"the uplink has the subnet's first address", "172.17.%d.9/24", "10.0.0.1/24", true},
		{"temporary IPv6 addresses", "2001:db8::f:%d/64", "2001:db8::2/64", true},
		{"IPv6 among IPv4 bridges", "172.17.%d.9/24", "2001:db8::1/64", false},
	} {
		uplink := hostAddress{prefix: netip.MustParsePrefix(testCase.uplink)}
		var addresses []hostAddress
		for index := range 30 {
			addresses = append(addresses, hostAddress{prefix: netip.MustParsePrefix(fmt.Sprintf(testCase.otherFormat, index))})
		}
		selected := selectHostAddresses(append(addresses, uplink), nil, func([]string) []netip.Addr {
			if testCase.hasRoute {
				return []netip.Addr{uplink.prefix.Addr()}
			}
			return nil
		})
		if !slices.Contains(selected, uplink) || len(selected) > maxHostAddresses+1 {
			t.Errorf("%s: selected %v, expected %v and at most %d others", testCase.name, selected, uplink.prefix, maxHostAddresses)
		}
	}
}

func TestRouteSourceSkipsAnInvalidTarget(t *testing.T) {
	testutil.RequireEqual(t, "sources", fmt.Sprint(findRouteSources([]string{"", "127.0.0.1:9"})), "[127.0.0.1]")
}
