//go:build !linux

package harness

import (
	"net"
	"net/netip"
)

// bindLoopbackSource does nothing: other systems may have one loopback address.
func bindLoopbackSource(*net.Dialer, netip.Addr, string) {}
