package client

import (
	"syscall"

	"github.com/novellastream/chunkpay/internal/base/sys/rawsocket"
	"github.com/novellastream/chunkpay/protocol"
)

func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { rawsocket.LimitRetransmissionDelay(int(fd), protocol.CongestedIdleTimeout) })
}
