package harness

import (
	"math/rand/v2"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/load/network"
)

// spreadSourceAddress makes dialer use a random loopback source for a loopback
// address. One source has only the ephemeral ports for each gateway, and once
// half of them are taken, the kernel's search costs milliseconds for each connection.
func spreadSourceAddress(dialer *net.Dialer, address string) {
	const sourceCount = 250
	if destination, err := netip.ParseAddrPort(address); err != nil || !destination.Addr().IsLoopback() || !destination.Addr().Is4() {
		return
	}
	// A gateway takes 127.0.0.1 for a proxy, to which it sends keep-alives that viewers never get.
	dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+rand.N(sourceCount)))}
	// The port is chosen by connect, which can reuse it for other destinations.
	network.AddSocketOption(dialer, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}
