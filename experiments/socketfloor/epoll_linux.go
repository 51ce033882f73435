package main

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// epollMethod makes one system call for each frame, as the gateway does.
type epollMethod struct {
	epollFD, timeoutMillis int
	events                 [2048]unix.EpollEvent
	input                  [32 << 10]byte
}

func newEpollMethod(sockets []int) *epollMethod {
	m := &epollMethod{epollFD: must(unix.EpollCreate1(0))}
	for _, socket := range sockets {
		exitOnError(unix.EpollCtl(m.epollFD, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(socket)}))
	}
	return m
}

func transferBytes(call uintptr, socket int, data []byte) {
	_, _, errno := unix.RawSyscall6(call, uintptr(socket), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 && errno != unix.EAGAIN {
		exitOnError(errno)
	}
}

func (m *epollMethod) receiveFrames() int {
	count, err := unix.EpollWait(m.epollFD, m.events[:], m.timeoutMillis)
	if err != nil {
		// The only possible error is an interruption.
		return 0
	}
	for _, event := range m.events[:count] {
		transferBytes(unix.SYS_RECVFROM, int(event.Fd), m.input[:])
	}
	return count
}

func (m *epollMethod) sendFrames(sockets []int, frame []byte) {
	for _, socket := range sockets {
		transferBytes(unix.SYS_SENDTO, socket, frame)
	}
}
