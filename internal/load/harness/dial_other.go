//go:build !linux

package harness

import "net"

// spreadSourceAddress does nothing: other systems may have one loopback address.
func spreadSourceAddress(*net.Dialer, string) {}
