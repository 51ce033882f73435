package conn

import (
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/sys/rawsocket"
)

// polledSocket is a net.Conn whose readiness a loopDriver reports, in place of the
// Go runtime. Its input then arrives in a tick and does not wake the process.
// One goroutine may read while another writes.
type polledSocket struct {
	driver                      *loopDriver
	localAddress, remoteAddress net.Addr
	reader, writer              readinessWaiter
	// isToBroker is false for the handshake of a viewer.
	isToBroker bool

	mutex sync.Mutex
	// fd is -1 after Close or detach, on which every system call fails.
	fd int
	// isWatched is true once fd is in the driver's poller.
	isWatched bool
}

func (d *loopDriver) newPolledSocket(fd int, localAddress, remoteAddress net.Addr) *polledSocket {
	s := &polledSocket{driver: d, fd: fd, localAddress: localAddress, remoteAddress: remoteAddress}
	s.reader.signals, s.writer.signals = make(chan struct{}, 1), make(chan struct{}, 1)
	return s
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
	s := d.newPolledSocket(fd, tcp.LocalAddr(), tcp.RemoteAddr())
	s.isToBroker = true
	// The duplicate keeps the socket open.
	_ = tcp.Close()
	return s
}

// watchLocked adds s to the poller, which also reports a readiness that came before.
func (s *polledSocket) watchLocked() error {
	s.driver.polledSockets.Store(s.fd, s)
	err := s.driver.poller.watchSocket(unix.EPOLL_CTL_ADD, s.fd, streamEvents)
	s.isWatched = err == nil
	return err
}

// wakeWaiters makes a blocked Read or Write try again, if events concern it.
func (s *polledSocket) wakeWaiters(events uint32) {
	if events&^unix.EPOLLOUT != 0 {
		s.reader.wake()
	}
	s.writer.wake()
}

// transferBytes repeats call until it does not block, or the deadline of waiter passes.
func (s *polledSocket) transferBytes(call func(int, []byte, uintptr) (int, unix.Errno), data []byte, waiter *readinessWaiter) (_ int, err error) {
	for waiter.findRemainingTime() > 0 {
		s.mutex.Lock()
		size, errno := call(s.fd, data, 0)
		if errno == unix.EAGAIN && !s.isWatched {
			err = s.watchLocked()
		}
		if s.mutex.Unlock(); err != nil {
			return 0, err
		}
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

func (s *polledSocket) Read(buffer []byte) (int, error) {
	size, err := s.transferBytes(rawsocket.Receive, buffer, &s.reader)
	if size == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return size, err
}

func (s *polledSocket) Write(data []byte) (sentSize int, err error) {
	for sentSize < len(data) && err == nil {
		var size int
		size, err = s.transferBytes(rawsocket.Send, data[sentSize:], &s.writer)
		sentSize += size
	}
	return sentSize, err
}

// detach closes s, but leaves its descriptor open for the caller.
func (s *polledSocket) detach() (fd int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if fd, s.fd = s.fd, -1; fd < 0 {
		return fd, net.ErrClosed
	}
	s.driver.polledSockets.Delete(fd)
	s.wakeWaiters(unix.EPOLLHUP)
	return fd, nil
}

func (s *polledSocket) Close() error {
	fd, err := s.detach()
	if err != nil {
		return err
	}
	return closeSocket(fd)
}

// moveToRuntime returns socket as a connection whose input wakes the process at once.
// After an error, socket is closed.
func moveToRuntime(socket net.Conn) (net.Conn, error) {
	s, isPolled := socket.(*polledSocket)
	if !isPolled {
		return socket, nil
	}
	fd, err := s.detach()
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	// Closing fd would leave it in the poller, because a duplicate keeps the socket open.
	if s.isWatched {
		if err := s.driver.poller.watchSocket(unix.EPOLL_CTL_DEL, fd, 0); err != nil {
			return nil, err
		}
	}
	if socket, err = net.FileConn(file); err != nil {
		return nil, err
	}
	// FileConn has enabled keep-alives, which only add packets.
	_ = socket.(*net.TCPConn).SetKeepAlive(false)
	// These fail only for a closed socket.
	_, _ = socket.SetReadDeadline(s.reader.getDeadline()), socket.SetWriteDeadline(s.writer.getDeadline())
	return socket, nil
}

// useDescriptor calls use, with -1 if s is closed.
func (s *polledSocket) useDescriptor(use func(fd int)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	use(s.fd)
}

// SetLinger is that of net.TCPConn, for seconds of at least 0.
func (s *polledSocket) SetLinger(seconds int) (err error) {
	s.useDescriptor(func(fd int) {
		err = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: int32(seconds)})
	})
	return err
}

func (s *polledSocket) LocalAddr() net.Addr  { return s.localAddress }
func (s *polledSocket) RemoteAddr() net.Addr { return s.remoteAddress }

func (s *polledSocket) SetReadDeadline(deadline time.Time) error {
	s.reader.setDeadline(deadline)
	return nil
}

func (s *polledSocket) SetWriteDeadline(deadline time.Time) error {
	s.writer.setDeadline(deadline)
	return nil
}

func (s *polledSocket) SetDeadline(deadline time.Time) error {
	s.reader.setDeadline(deadline)
	s.writer.setDeadline(deadline)
	return nil
}

// readinessWaiter blocks one direction of a polledSocket.
type readinessWaiter struct {
	// signals has a capacity of 1, so a wake that precedes the wait is not lost.
	signals chan struct{}
	// deadline is nil or zero if there is none.
	deadline atomic.Pointer[time.Time]
}

const noDeadline = time.Duration(math.MaxInt64)

func (w *readinessWaiter) getDeadline() time.Time {
	if deadline := w.deadline.Load(); deadline != nil {
		return *deadline
	}
	return time.Time{}
}

func (w *readinessWaiter) findRemainingTime() time.Duration {
	if deadline := w.getDeadline(); !deadline.IsZero() {
		return time.Until(deadline)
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
