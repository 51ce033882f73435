package admission

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Recent kernels let only CAP_NET_ADMIN attach a filter to a TCP socket, and a gateway runs without
// it. The listener therefore shares its port with a second listener, the sink, which ignores every
// packet. The program of FilterSYNs selects one of the two for each SYN, which needs no capability.
//
// The kernel numbers the listeners of a port in the order in which they began to listen.
// Invariant: the sink starts after the listener and stops before it, so it has sinkIndex.
const (
	listenerIndex = 0
	sinkIndex     = 1
)

// maxHopLimit is a TTL that no packet still has once a router has forwarded it.
const maxHopLimit = 255

// OpenSink returns the descriptor of a new sink for listenerFD, which must be listening.
func OpenSink(listenerFD int) (int, error) {
	family, err := unix.GetsockoptInt(listenerFD, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err != nil {
		return -1, os.NewSyscallError("getsockopt", err)
	}
	sinkFD, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, os.NewSyscallError("socket", err)
	}
	if err := configureSink(listenerFD, sinkFD, family); err != nil {
		return -1, errors.Join(err, unix.Close(sinkFD), unix.SetsockoptInt(listenerFD, unix.SOL_SOCKET, unix.SO_REUSEPORT, 0))
	}
	return sinkFD, nil
}

func configureSink(listenerFD, sinkFD, family int) error {
	type option struct{ fd, level, name, value int }
	options := []option{
		// The listener was bound without SO_REUSEPORT, so a second gateway on its port still fails to start.
		{listenerFD, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1},
		{sinkFD, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1},
		{sinkFD, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1},
		{sinkFD, unix.IPPROTO_IP, unix.IP_MINTTL, maxHopLimit},
	}
	if family == unix.AF_INET6 {
		isIPv6Only, err := unix.GetsockoptInt(listenerFD, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY)
		if err != nil {
			return os.NewSyscallError("getsockopt", err)
		}
		options = append(options,
			option{sinkFD, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, isIPv6Only},
			option{sinkFD, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, maxHopLimit})
	}
	for _, option := range options {
		if err := unix.SetsockoptInt(option.fd, option.level, option.name, option.value); err != nil {
			return fmt.Errorf("set socket option %d of level %d: %w", option.name, option.level, err)
		}
	}
	address, err := unix.Getsockname(listenerFD)
	if err != nil {
		return os.NewSyscallError("getsockname", err)
	}
	if err := unix.Bind(sinkFD, address); err != nil {
		return os.NewSyscallError("bind", err)
	}
	// The kernel takes a program only once the two form a group. A SYN that reaches the sink first is repeated.
	if err := listenAsSink(sinkFD); err != nil {
		return err
	}
	return attachSYNFilter(listenerFD, 1, nil)
}

// listenAsSink uses the smallest backlog. A host on the same link can send packets with
// maxHopLimit, and its first connection then fills the queue, which drops all later SYNs.
func listenAsSink(sinkFD int) error { return os.NewSyscallError("listen", unix.Listen(sinkFD, 0)) }

// ResumeSink makes a sink that has been shut down listen again. listenerFD must be listening.
// All SYNs pass until the next call of FilterSYNs.
func ResumeSink(listenerFD, sinkFD int) error {
	if err := attachSYNFilter(listenerFD, 1, nil); err != nil {
		return err
	}
	return listenAsSink(sinkFD)
}

// HasSink reports whether OpenSink has succeeded for listenerFD, in any process.
func HasSink(listenerFD int) bool { return hasSocketOption(listenerFD, unix.SO_REUSEPORT) }

// IsListening reports whether fd is a socket that accepts connections.
func IsListening(fd int) bool { return hasSocketOption(fd, unix.SO_ACCEPTCONN) }

func hasSocketOption(fd, name int) bool {
	value, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, name) // A failure returns 0.
	return value != 0
}
