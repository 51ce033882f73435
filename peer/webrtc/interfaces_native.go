//go:build !js

package webrtc

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"github.com/pion/transport/v5"
	"github.com/pion/transport/v5/stdnet"
)

// maxHostAddresses limits the interface addresses of a connection in each family. A host with containers
// has dozens, and each costs both ends a check against every address of the other, several times a second.
const maxHostAddresses = 4

// hostNetwork is the operating system's network as one connection of pion sees it. pion's own filter
// of addresses is no alternative, since with one it asks every server from every address.
type hostNetwork struct {
	*stdnet.Net
	interfaces []*transport.Interface
	relayRoute *relayRoute
}

// hostAddress is one address of an interface.
type hostAddress struct {
	owner  *transport.Interface
	prefix netip.Prefix
}

// newHostNetwork reads the interfaces. routeTargets are host:port addresses on the Internet.
func newHostNetwork(scope Scope, routeTargets []string, route *relayRoute) (*hostNetwork, error) {
	system, err := stdnet.NewNet()
	if err != nil {
		return nil, err
	}
	interfaces, err := system.Interfaces()
	if err != nil {
		return nil, err
	}
	network := &hostNetwork{Net: system, relayRoute: route}
	for _, address := range selectHostAddresses(listHostAddresses(interfaces, scope), routeTargets, findRouteSources) {
		visible := transport.NewInterface(address.owner.Interface)
		visible.AddAddress(&net.IPAddr{IP: address.prefix.Addr().AsSlice()})
		network.interfaces = append(network.interfaces, visible)
	}
	return network, nil
}

// Interfaces implements transport.Net.
func (n *hostNetwork) Interfaces() ([]*transport.Interface, error) { return n.interfaces, nil }

// ListenPacket implements transport.Net. pion calls it only for a socket to a TURN server.
func (n *hostNetwork) ListenPacket(network, address string) (net.PacketConn, error) {
	socket, err := n.Net.ListenPacket(network, address)
	if err != nil || n.relayRoute == nil {
		return socket, err
	}
	return relayPacketConn{socket, n.relayRoute}, nil
}

// listHostAddresses omits link-local IPv6 addresses, which pion never offers.
func listHostAddresses(interfaces []*transport.Interface, scope Scope) (addresses []hostAddress) {
	for _, owner := range interfaces {
		assigned, _ := owner.Addrs() // An interface without an address gives an error.
		for _, entry := range assigned {
			prefix, err := netip.ParsePrefix(entry.String())
			if ip := prefix.Addr(); err == nil && owner.Flags&net.FlagUp != 0 && scope.includes(ip.AsSlice()) && (ip.Is4() || !ip.IsLinkLocalUnicast()) {
				addresses = append(addresses, hostAddress{owner, prefix})
			}
		}
	}
	return addresses
}

// selectHostAddresses keeps maxHostAddresses in each family. It prefers loopback and the sources of the routes to
// routeTargets. The first address of a subnet is last, since a host has it on its bridges for containers and machines.
func selectHostAddresses(addresses []hostAddress, routeTargets []string, findSources func([]string) []netip.Addr) []hostAddress {
	if len(addresses) <= maxHostAddresses {
		return addresses
	}
	sources := findSources(routeTargets)
	getRank := func(address hostAddress) int {
		switch ip := address.prefix.Addr(); {
		case ip.IsLoopback() || slices.Contains(sources, ip):
			return 0
		case ip == address.prefix.Masked().Addr().Next():
			return 2
		}
		return 1
	}
	slices.SortStableFunc(addresses, func(a, b hostAddress) int { return getRank(a) - getRank(b) })
	countsByFamily := map[int]int{}
	return slices.DeleteFunc(addresses, func(address hostAddress) bool {
		family := address.prefix.Addr().BitLen()
		countsByFamily[family]++
		return countsByFamily[family] > maxHostAddresses
	})
}

// findRouteSources returns the address from which the host reaches the first reachable one of
// targets, in each family. Connecting a UDP socket looks up the route, and sends nothing.
func findRouteSources(targets []string) (sources []netip.Addr) {
	ctx, cancel := context.WithTimeout(context.Background(), gatherTimeout)
	defer cancel()
	for _, network := range []string{"udp4", "udp6"} {
		for _, target := range targets {
			if socket, err := new(net.Dialer).DialContext(ctx, network, target); err == nil {
				sources = append(sources, socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap())
				socket.Close()
				break
			}
		}
	}
	return sources
}

// includes reports whether a connection may offer or contact address.
func (s Scope) includes(address net.IP) bool {
	return s == ScopeAll || address.IsLoopback() == (s == ScopeLoopback)
}
