//go:build !linux

package conn

import (
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/hub"
)

// newLoopDriver fails, because the event loop needs epoll.
func newLoopDriver(*hub.Hub, time.Duration) (driver, error) { return nil, errors.ErrUnsupported }

// ConfigureListener has no effect, since its socket options need Linux.
func ConfigureListener(_, _ string, _ syscall.RawConn) error { return nil }

// waitForClientHello leaves the wait to the handshake.
func waitForClientHello(net.Conn, bool) bool { return true }

func moveToRuntime(socket net.Conn) (net.Conn, error) { return socket, nil }

// peekInput inspects nothing, so only Linux reads PROXY headers.
func peekInput(net.Conn, []byte, bool, func(int, []byte) bool) bool { return true }

func hasPeerClosed(net.Conn) bool { return false }
