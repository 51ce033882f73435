package client

import (
	"syscall"

	"github.com/novellastream/chunkpay/internal/base/sys/rawsocket"
	"github.com/novellastream/chunkpay/protocol"
)

func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { rawsocket.LimitRetransmissionDelay(int(fd), protocol.CongestedIdleTimeout) })
}

// useDescriptor calls use, unless the socket is closed or has no descriptor.
func (w *webSocket) useDescriptor(use func(fd int)) {
	if socket, ok := w.socket.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { use(int(fd)) })
		}
	}
}

func (w *webSocket) adjustRetransmissionLimit() {
	w.useDescriptor(func(fd int) { w.hasRaisedLimit = rawsocket.AdjustRetransmissionLimit(fd, w.hasRaisedLimit) })
}

// limitOrphanRetransmissions precedes the close. The kernel would otherwise keep sending to a dead host for minutes.
func (w *webSocket) limitOrphanRetransmissions() {
	w.useDescriptor(func(fd int) { _ = rawsocket.SetUserTimeout(fd, 0) })
}
