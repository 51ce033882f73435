//go:build !linux

package admission

import (
	"net/netip"
	"syscall"
)

// FilterSYNs has no effect, since only Linux filters the packets of a TCP socket.
func FilterSYNs(syscall.Conn, float64, []netip.Prefix) error { return nil }

// DrainAcceptQueue has no effect, since it needs FilterSYNs.
func DrainAcceptQueue(syscall.Conn) {}
