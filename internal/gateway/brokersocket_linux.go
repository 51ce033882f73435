package gateway

import (
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// brokerSocket is a net.Conn whose readiness a loopDriver reports, in place of the
// Go runtime. Replies from brokers then arrive in a tick and do not wake the process.
// One goroutine may read while another writes.
type brokerSocket struct {
	driver                      *loopDriver
	localAddress, remoteAddress net.Addr
	reader, writer              readinessWaiter

	mutex sync.Mutex
	// fd is -1 after Close, on which every system call fails.
	fd int
}

// wrapBrokerSocket implements driver. It returns socket itself if the loop cannot
// poll it, as with a connection through a proxy.
func (d *loopDriver) wrapBrokerSocket(socket net.Conn) net.Conn {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	fd, err := duplicateSocket(tcp)
	if err != nil {
		return socket
	}
	b := &brokerSocket{driver: d, fd: fd, localAddress: tcp.LocalAddr(), remoteAddress: tcp.RemoteAddr()}
	b.reader.signals, b.writer.signals = make(chan struct{}, 1), make(chan struct{}, 1)
	d.brokerSockets.Store(fd, b)
	if d.poller.watchSocket(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLET) != nil {
		b.Close()
		return socket
	}
	// The duplicate keeps the socket open.
	_ = tcp.Close()
	return b
}

// wakeWaiters makes a blocked Read and Write try again.
func (b *brokerSocket) wakeWaiters() {
	b.reader.wake()
	b.writer.wake()
}

// transferBytes repeats call until it does not block, or the deadline of waiter passes.
func (b *brokerSocket) transferBytes(call func(int, []byte) (int, unix.Errno), data []byte, waiter *readinessWaiter) (int, error) {
	for waiter.findRemainingTime() > 0 {
		b.mutex.Lock()
		size, errno := call(b.fd, data)
		b.mutex.Unlock()
		switch errno {
		case 0:
			return size, nil
		case unix.EAGAIN:
			waiter.wait()
		case unix.EBADF:
			return 0, net.ErrClosed
		default:
			return 0, errno
		}
	}
	return 0, os.ErrDeadlineExceeded
}

func (b *brokerSocket) Read(buffer []byte) (int, error) {
	size, err := b.transferBytes(receiveFromSocket, buffer, &b.reader)
	if size == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return size, err
}

func (b *brokerSocket) Write(data []byte) (sentSize int, err error) {
	for sentSize < len(data) && err == nil {
		var size int
		size, err = b.transferBytes(sendToSocket, data[sentSize:], &b.writer)
		sentSize += size
	}
	return sentSize, err
}

func (b *brokerSocket) Close() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	fd := b.fd
	if fd < 0 {
		return net.ErrClosed
	}
	b.fd = -1
	b.driver.brokerSockets.Delete(fd)
	b.wakeWaiters()
	return unix.Close(fd)
}

func (b *brokerSocket) LocalAddr() net.Addr  { return b.localAddress }
func (b *brokerSocket) RemoteAddr() net.Addr { return b.remoteAddress }

func (b *brokerSocket) SetReadDeadline(deadline time.Time) error {
	b.reader.setDeadline(deadline)
	return nil
}

func (b *brokerSocket) SetWriteDeadline(deadline time.Time) error {
	b.writer.setDeadline(deadline)
	return nil
}

func (b *brokerSocket) SetDeadline(deadline time.Time) error {
	b.reader.setDeadline(deadline)
	b.writer.setDeadline(deadline)
	return nil
}

// readinessWaiter blocks one direction of a brokerSocket.
type readinessWaiter struct {
	// signals has a capacity of 1, so a wake that precedes the wait is not lost.
	signals chan struct{}
	// deadline is nil or zero if there is none.
	deadline atomic.Pointer[time.Time]
}

const noDeadline = time.Duration(math.MaxInt64)

func (w *readinessWaiter) findRemainingTime() time.Duration {
	if deadline := w.deadline.Load(); deadline != nil && !deadline.IsZero() {
		return time.Until(*deadline)
	}
	return noDeadline
}

func (w *readinessWaiter) setDeadline(deadline time.Time) {
	w.deadline.Store(&deadline)
	w.wake()
}

func (w *readinessWaiter) wake() {
	select {
	case w.signals <- struct{}{}:
	default:
	}
}

// wait returns after a wake, or at the deadline.
func (w *readinessWaiter) wait() {
	var timeout <-chan time.Time
	if remaining := w.findRemainingTime(); remaining != noDeadline {
		timeout = time.After(remaining)
	}
	select {
	case <-w.signals:
	case <-timeout:
	}
}
