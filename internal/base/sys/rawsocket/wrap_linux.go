//go:build !race

package rawsocket

import "net"

// Wrap returns a connection that replaces socket, or socket itself unless it is a *net.TCPConn.
func Wrap(socket net.Conn) net.Conn { return wrapTCP(socket) }
