package rawsocket

import (
	"io"
	"net"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive does not block. It returns 0 and no error at the end of the stream.
func Receive(fd int, buffer []byte, flags uintptr) (int, unix.Errno) {
	return transferBytes(unix.SYS_RECVFROM, fd, buffer, flags|unix.MSG_DONTWAIT)
}

// Send does not block.
func Send(fd int, data []byte, flags uintptr) (int, unix.Errno) {
	return transferBytes(unix.SYS_SENDTO, fd, data, flags|unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
}

func transferBytes(call uintptr, fd int, buffer []byte, flags uintptr) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), 0
}

type conn struct {
	net.Conn
	reader, writer direction
}

// direction holds the arguments and results of one call, so that no call allocates.
type direction struct {
	name string
	// repeat is Read or Write of a syscall.RawConn, and attempt its argument.
	repeat  func(attempt func(fd uintptr) (done bool)) error
	attempt func(fd uintptr) (done bool)

	mutex  sync.Mutex
	buffer []byte
	size   int
	errno  unix.Errno
}

func wrapTCP(socket net.Conn) net.Conn {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return socket
	}
	c := &conn{Conn: socket, reader: direction{name: "read", repeat: raw.Read}, writer: direction{name: "write", repeat: raw.Write}}
	c.reader.attempt, c.writer.attempt = c.reader.receiveAny, c.writer.sendAll
	return c
}

func (d *direction) receiveAny(fd uintptr) (done bool) {
	d.size, d.errno = Receive(int(fd), d.buffer, 0)
	return d.errno != unix.EAGAIN
}

func (d *direction) sendAll(fd uintptr) (done bool) {
	for d.errno = 0; d.errno == 0 && d.size < len(d.buffer); {
		size, errno := Send(int(fd), d.buffer[d.size:], 0)
		d.size, d.errno = d.size+size, errno
	}
	return d.errno != unix.EAGAIN
}

func (c *conn) transfer(d *direction, buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.buffer, d.size = buffer, 0
	err := d.repeat(d.attempt)
	if d.buffer = nil; err == nil && d.errno != 0 {
		err = &net.OpError{Op: d.name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: d.errno}
	}
	return d.size, err
}

func (c *conn) Read(buffer []byte) (int, error) {
	size, err := c.transfer(&c.reader, buffer)
	if size == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return size, err
}

func (c *conn) Write(data []byte) (int, error) { return c.transfer(&c.writer, data) }
