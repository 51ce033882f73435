package admission

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// acceptQueuePollInterval also lets a nearby proxy complete the TCP handshakes that it has begun.
	acceptQueuePollInterval = 50 * time.Millisecond
	maxAcceptQueuePollCount = 10
)

// DrainAcceptQueue drops all further SYNs of listener, and waits briefly until its connections have been
// accepted. Closing the listener resets the others, and their clients cannot know that their requests
// had no effect. A client whose SYN is dropped has sent nothing, and is refused at its next SYN.
func DrainAcceptQueue(listener syscall.Conn) {
	raw, err := listener.SyscallConn()
	if err != nil || FilterSYNs(listener, 0, nil) != nil {
		return // The caller closes the listener in any case.
	}
	_ = raw.Control(func(fd uintptr) {
		// Another process of the host would otherwise restore its own share.
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_LOCK_FILTER, 1)
		for range maxAcceptQueuePollCount {
			time.Sleep(acceptQueuePollInterval)
			// For a listener, Unacked is the length of the accept queue.
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || info.Unacked == 0 {
				return
			}
		}
	})
}

// isFilterLocked reports whether DrainAcceptQueue has been called for the socket, in any process.
func isFilterLocked(listenerFD int) bool { return hasSocketOption(listenerFD, unix.SO_LOCK_FILTER) }
