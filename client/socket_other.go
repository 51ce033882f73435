//go:build !linux && !js

package client

import "net"

// NewTCPDialer returns the dialer that a TLSDialer uses by default.
//
// It has no keep-alive, since this system shows an unanswered probe only by ending the
// connection, which it would also do in a congested network.
func NewTCPDialer() *net.Dialer { return &net.Dialer{KeepAlive: -1} }
