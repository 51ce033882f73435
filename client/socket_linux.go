package client

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/sys/rawsocket"
	"github.com/novellastream/chunkpay/protocol"
)

func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { rawsocket.ConfigureRetransmissions(int(fd), protocol.CongestedIdleTimeout) })
}

func (w *webSocket) readQueueDelay() (delay time.Duration) {
	socket, ok := w.socket.(syscall.Conn)
	if !ok {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // A closed socket has no delay.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				delay = time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt)) * time.Microsecond
			}
		})
	}
	return delay
}
