//go:build !linux

package gateway

import (
	"net/netip"
	"syscall"
)

// filterSYNs has no effect, since only Linux filters the packets of a TCP socket.
func filterSYNs(syscall.Conn, float64, []netip.Prefix) error { return nil }
