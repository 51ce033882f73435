//go:build !linux

package admission

import (
	"errors"
	"net/netip"
	"syscall"
)

// FilterSYNs fails for a share below 1, since only Linux can drop the SYNs of a socket.
func FilterSYNs(_ syscall.Conn, share float64, _ []netip.Prefix) error {
	if share < 1 {
		return errors.New("only Linux can drop SYNs")
	}
	return nil
}

// DrainAcceptQueue has no effect, since it needs FilterSYNs.
func DrainAcceptQueue(syscall.Conn) {}
