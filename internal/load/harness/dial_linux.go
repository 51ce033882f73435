package harness

import (
	"net"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/load/network"
)

// bindLoopbackSource makes dialer connect from source, if address is on loopback.
func bindLoopbackSource(dialer *net.Dialer, source netip.Addr, address string) {
	if destination, err := netip.ParseAddrPort(address); err != nil || !destination.Addr().IsLoopback() || !destination.Addr().Is4() {
		return
	}
	dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	// The port is chosen by connect, which can reuse it for other destinations.
	network.AddSocketOption(dialer, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}
