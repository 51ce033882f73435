//go:build !linux

package acceptors

import "net"

// Switch has no effect, since only Linux can pause a listening socket.
type Switch struct{}

// NewSwitch never fails.
func NewSwitch(net.Listener) (Switch, error) { return Switch{}, nil }

// SetListening leaves the socket listening.
func (Switch) SetListening(bool) error { return nil }

// Close implements io.Closer.
func (Switch) Close() error { return nil }
