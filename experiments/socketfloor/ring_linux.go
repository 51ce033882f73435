package main

import (
	"log"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from linux/io_uring.h.
const (
	setupSingleIssuer, setupDeferTaskRun, setupNoSubmissionArray = 1 << 12, 1 << 13, 1 << 16
	opSend, opReceive, opProvideBuffers                          = 26, 27, 31
	flagFixedFile, flagSelectBuffer, flagSkipSuccess             = 1 << 0, 1 << 5, 1 << 6
	receiveMultishot, completionHasMore                          = 1 << 1, 1 << 1
	enterGetEvents, registerFiles, submissionsOffset             = 1, 2, 0x10000000
)

const (
	ringSize    = 4096
	bufferCount = 1024
	bufferSize  = 4 << 10
)

type ringParameters struct {
	submissionCount, completionCount, flags uint32
	_                                       [7]uint32
	// The remaining fields are offsets in the mapping of the rings.
	_, submissionTail              uint32
	_                              [8]uint32
	completionHead, completionTail uint32
	_                              [3]uint32
	completions                    uint32
	_                              [4]uint32
}

type submission struct {
	opcode, flags   uint8
	priority        uint16
	file            int32
	offset, address uint64
	length          uint32
	_               uint32
	_               [4]uint64
}

type completion struct {
	_      uint64
	result int32
	flags  uint32
}

// ringMethod makes two system calls for each tick. It uses registered files and a
// multishot receive on each socket, which replaces epoll.
type ringMethod struct {
	ringFD                                         uintptr
	submissionTail, completionHead, completionTail *atomic.Uint32
	submissions                                    []submission
	completions                                    []completion
	unsubmittedCount                               uintptr
	buffers                                        [bufferCount][bufferSize]byte
}

func newRingMethod(sockets []int) *ringMethod {
	parameters := ringParameters{flags: setupSingleIssuer | setupDeferTaskRun | setupNoSubmissionArray}
	ringFD, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, ringSize, uintptr(unsafe.Pointer(&parameters)), 0)
	exitOnErrno("io_uring_setup", errno)
	mapRing := func(offset int64, size uintptr) unsafe.Pointer {
		return must(unix.MmapPtr(int(ringFD), offset, nil, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	}
	rings := mapRing(0, uintptr(parameters.completions)+uintptr(parameters.completionCount)*unsafe.Sizeof(completion{}))
	m := &ringMethod{
		ringFD:         ringFD,
		submissionTail: (*atomic.Uint32)(unsafe.Add(rings, parameters.submissionTail)),
		completionHead: (*atomic.Uint32)(unsafe.Add(rings, parameters.completionHead)),
		completionTail: (*atomic.Uint32)(unsafe.Add(rings, parameters.completionTail)),
		submissions:    unsafe.Slice((*submission)(mapRing(submissionsOffset, ringSize*unsafe.Sizeof(submission{}))), ringSize),
		completions:    unsafe.Slice((*completion)(unsafe.Add(rings, parameters.completions)), parameters.completionCount),
	}
	// A socket's index among the registered files is its descriptor.
	files := make([]int32, sockets[len(sockets)-1]+1)
	for index := range files {
		files[index] = -1
	}
	for _, socket := range sockets {
		files[socket] = int32(socket)
	}
	_, _, errno = unix.Syscall6(unix.SYS_IO_URING_REGISTER, ringFD, registerFiles, uintptr(unsafe.Pointer(&files[0])), uintptr(len(files)), 0, 0)
	exitOnErrno("io_uring_register", errno)
	for index := range uint32(bufferCount) {
		m.provideBuffer(index)
	}
	for _, socket := range sockets {
		m.queueSubmission(submission{opcode: opReceive, flags: flagFixedFile | flagSelectBuffer, priority: receiveMultishot, file: int32(socket)})
	}
	m.enterRing()
	return m
}

func exitOnErrno(call string, errno unix.Errno) {
	if errno != 0 {
		log.Fatalf("%s: %v", call, errno)
	}
}

func (m *ringMethod) queueSubmission(next submission) {
	if m.unsubmittedCount == ringSize {
		m.enterRing()
	}
	m.submissions[m.submissionTail.Load()%ringSize] = next
	m.submissionTail.Add(1)
	m.unsubmittedCount++
}

func (m *ringMethod) enterRing() {
	_, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, m.ringFD, m.unsubmittedCount, 0, enterGetEvents, 0, 0)
	exitOnErrno("io_uring_enter", errno)
	m.unsubmittedCount = 0
}

func (m *ringMethod) provideBuffer(index uint32) {
	address := uint64(uintptr(unsafe.Pointer(&m.buffers[index])))
	m.queueSubmission(submission{opcode: opProvideBuffers, flags: flagSkipSuccess, file: 1, address: address, length: bufferSize, offset: uint64(index)})
}

func (m *ringMethod) receiveFrames() (count int) {
	// One call runs only a part of the deferred receives.
	for previousCount := -1; count > previousCount; {
		previousCount = count
		m.enterRing()
		for ; m.completionHead.Load() != m.completionTail.Load(); m.completionHead.Add(1) {
			done := m.completions[int(m.completionHead.Load())%len(m.completions)]
			if done.result <= 0 || done.flags&completionHasMore == 0 {
				log.Fatalf("completion has result %d and flags %#x, expected data of a continuing receive", done.result, done.flags)
			}
			m.provideBuffer(done.flags >> 16)
			count++
		}
	}
	return count
}

func (m *ringMethod) sendFrames(sockets []int, frame []byte) {
	address := uint64(uintptr(unsafe.Pointer(&frame[0])))
	for _, socket := range sockets {
		m.queueSubmission(submission{opcode: opSend, flags: flagFixedFile | flagSkipSuccess, file: int32(socket), address: address, length: uint32(len(frame))})
	}
	m.enterRing()
}
