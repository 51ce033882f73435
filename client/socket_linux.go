package client

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// probeDelay is the silence after which a socket sends a TCP keep-alive probe.
const probeDelay = 10 * time.Second

// NewTCPDialer returns the dialer that a TLSDialer uses by default.
//
// Its keep-alive makes the gateway's kernel acknowledge two probes within maxHostSilence. The
// count outlasts protocol.IdleTimeout, since a congested network must not end idle connections.
func NewTCPDialer() *net.Dialer {
	return &net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: probeDelay, Interval: 2 * time.Second, Count: 45}}
}

// readHostSilence implements hostMonitor.
func (w *webSocket) readHostSilence() (silence time.Duration) {
	socket, isSocket := w.socket.(syscall.Conn)
	if !isSocket {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // The reader reports a closed socket.
			// A socket of TLSDialer.DialTCP may send its probes too late, or none.
			idleSeconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
			if err != nil || time.Duration(idleSeconds)*time.Second > probeDelay {
				return
			}
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				silence = time.Duration(info.Last_ack_recv) * time.Millisecond
			}
		})
	}
	return silence
}
