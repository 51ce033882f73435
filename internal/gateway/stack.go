package gateway

import "runtime"

// growStack enlarges the stack of a new goroutine to what a TLS handshake or the
// check of a login token needs. The runtime would otherwise double it several times
// in deep calls, and unwind all their frames each time.
//
//go:noinline
func growStack() {
	var frame [20 << 10]byte
	runtime.KeepAlive(&frame)
}
