//go:build !linux || race

package rawsocket

import "net"

// Wrap returns socket. The race detector needs the ordinary calls to order a write before its read.
func Wrap(socket net.Conn) net.Conn { return socket }
