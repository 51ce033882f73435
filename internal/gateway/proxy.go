package gateway

import (
	"net"
	"net/netip"
	"slices"
)

// isTrustedProxy reports whether address may send a PROXY header, and HTTP without TLS.
func (l *limitListener) isTrustedProxy(address net.Addr) bool {
	source := address.(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
	return slices.ContainsFunc(l.trustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(source) })
}
