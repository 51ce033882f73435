package harness

import (
	"cmp"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// spreadSourceAddress makes dialer use a random loopback source for a loopback
// address. One source has only the ephemeral ports for each gateway, and once
// half of them are taken, the kernel's search costs milliseconds for each connection.
func spreadSourceAddress(dialer *net.Dialer, address string) {
	const sourceCount = 16
	if destination, err := netip.ParseAddrPort(address); err != nil || !destination.Addr().IsLoopback() || !destination.Addr().Is4() {
		return
	}
	// A gateway takes 127.0.0.1 for a proxy, to which it sends keep-alives that viewers never get.
	dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+rand.N(sourceCount)))}
	dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		var optionError error
		err := socket.Control(func(descriptor uintptr) {
			// The port is chosen by connect, which can reuse it for other destinations.
			optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
		return cmp.Or(err, optionError)
	}
}
