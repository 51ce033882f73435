package gateway

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/pacing"
	"github.com/novellastream/chunkpay/internal/wire"
)

const (
	// maxEventsPerPoll bounds the time for which one pass holds the hub's mutex.
	maxEventsPerPoll = 2048
	// maxReadSize is the most that one connection is read in a tick. It fits a
	// full frame with its headers.
	maxReadSize = wire.MaxFrameSize + 1024
	// tickLead is how long before a multiple of the tick, in wall time, the loop runs.
	// Its requests then join the batch window that ends there.
	tickLead = 5 * time.Millisecond
)

// loopDriver is the I/O layer for Linux: one goroutine serves all established
// connections from an epoll instance that the Go runtime does not watch.
//
// While there is traffic, it polls once per tick instead of waiting for events.
// Waking an idle core costs several times more than handling a frame, so this way
// one wake-up, and one batch per shard, serve all the frames of a tick. With no
// traffic it blocks in epoll_wait and reacts at once. See journal/gateway-io.md.
type loopDriver struct {
	hub  *hub
	tick time.Duration
	// flushRequests sends the ledger requests that the hub has submitted.
	flushRequests func()
	epollFD       int
	// wakeFD is an eventfd in the epoll set, which ends a blocking poll.
	wakeFD int
	// stopped is closed when the loop has ended.
	stopped chan struct{}

	// The hub's mutex guards the remaining fields.

	// streams is indexed by file descriptor.
	streams []*loopStream
	// blocked is true while the loop needs a write to wakeFD to run again.
	blocked               bool
	scratch               webSocketScratch
	ciphertext, plaintext [maxReadSize]byte
	// records is lent to crypto/tls during a read. It fits a partial record and a read.
	records [2 * maxReadSize]byte
}

func newLoopDriver(h *hub, tick time.Duration, flushRequests func()) (driver, error) {
	d := &loopDriver{hub: h, tick: tick, flushRequests: flushRequests, stopped: make(chan struct{})}
	var err error
	if d.epollFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, fmt.Errorf("epoll_create1: %w", err)
	}
	if d.wakeFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, errors.Join(fmt.Errorf("eventfd: %w", err), unix.Close(d.epollFD))
	}
	// Every write to an eventfd is a new edge, so the loop never has to read it.
	if err := d.watchSocket(unix.EPOLL_CTL_ADD, d.wakeFD, unix.EPOLLIN|unix.EPOLLET); err != nil {
		return nil, errors.Join(fmt.Errorf("epoll_ctl: %w", err), unix.Close(d.epollFD), unix.Close(d.wakeFD))
	}
	return d, nil
}

func (d *loopDriver) watchSocket(operation, fd int, events uint32) error {
	return unix.EpollCtl(d.epollFD, operation, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

func (d *loopDriver) start() { go d.runLoop() }

func (d *loopDriver) stop() {
	<-d.stopped
	_, _ = unix.Close(d.epollFD), unix.Close(d.wakeFD)
}

func (d *loopDriver) scheduleFlush() {
	if d.blocked {
		d.blocked = false
		// This fails only after 2^64 - 1 writes.
		_, _ = unix.Write(d.wakeFD, binary.NativeEndian.AppendUint64(nil, 1))
	}
}

func (d *loopDriver) attach(connection *tls.Conn, input []byte) {
	s := &loopStream{driver: d, connection: connection, socket: connection.NetConn().(*acceptedConn)}
	var err error
	if s.fd, err = s.socket.detach(s); err != nil {
		return
	}
	handshakeBufferField.moveContents(connection, nil)
	d.hub.update(func() {
		if s.fd >= len(d.streams) {
			d.streams = append(d.streams, make([]*loopStream, s.fd+1-len(d.streams))...)
		}
		d.streams[s.fd] = s
		s.webSocket.attach(d.hub, &d.scratch, s)
		if !s.webSocket.viewer.closed && d.watchSocket(unix.EPOLL_CTL_ADD, s.fd, unix.EPOLLIN) != nil {
			d.hub.removeViewer(s.webSocket.viewer, causeDisconnected)
		}
		s.webSocket.receiveBytes(input)
		// The TLS layer may hold records that it read along with input.
		s.decryptInput(nil)
	})
}

func (d *loopDriver) runLoop() {
	defer close(d.stopped)
	events := make([]unix.EpollEvent, maxEventsPerPoll)
	for blocked := false; ; {
		eventCount := pollEvents(d.epollFD, events, blocked)
		d.hub.lock()
		for _, event := range events[:eventCount] {
			// A stale event for a reused descriptor causes only a read that finds nothing.
			if fd := int(event.Fd); fd < len(d.streams) && d.streams[fd] != nil {
				d.streams[fd].handleEvents(event.Events)
			}
		}
		hadOutput := len(d.hub.dirtyViewers) > 0
		d.flushRequests()
		d.hub.flushOutput()
		blocked = eventCount == 0 && !hadOutput
		d.blocked = blocked
		closed := d.hub.closed
		d.hub.unlock()

		if closed {
			return
		}
		if !blocked && eventCount < len(events) {
			time.Sleep(pacing.FindAlignedDelay(time.Now().Add(tickLead), d.tick))
		}
	}
}
