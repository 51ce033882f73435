package tlstcp

import (
	"fmt"
	"net/netip"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// ticket relates a connection to the answer that invited it. It is used once.
type ticket [16]byte

// offer is the downloader's signalling payload.
type offer struct{ fingerprint fingerprint }

func (o *offer) Transcode(c *codec.Codec) { c.Array(o.fingerprint[:]) }

// answer is the uploader's signalling payload.
type answer struct {
	fingerprint fingerprint
	ticket      ticket
	address     netip.AddrPort
}

func (a *answer) Transcode(c *codec.Codec) {
	ip, port := a.address.Addr().As16(), a.address.Port()
	c.Array(a.fingerprint[:])
	c.Array(a.ticket[:])
	c.Array(ip[:])
	c.Uint16(&port)
	a.address = netip.AddrPortFrom(netip.AddrFrom16(ip).Unmap(), port)
}

// sharedAddressSpace is the range of carrier-grade NAT (RFC 6598).
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

func isPrivate(ip netip.Addr) bool {
	return ip.IsLoopback() || ip.IsPrivate() || sharedAddressSpace.Contains(ip)
}

// checkAddress returns an error unless address, which a remote peer may have
// chosen, is a unicast address that may be dialed. Link-local ones never are.
func checkAddress(address netip.AddrPort, allowPrivate bool) error {
	switch ip := address.Addr(); {
	case address.Port() == 0 || !ip.IsGlobalUnicast() && !ip.IsLoopback():
		return fmt.Errorf("peer address %v is not a routable unicast address", address)
	case isPrivate(ip) && !allowPrivate:
		return fmt.Errorf("peer address %v is private, and AllowPrivate is not set", address)
	}
	return nil
}
