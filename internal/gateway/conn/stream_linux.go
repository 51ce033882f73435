package conn

import (
	"bytes"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/novellastream/chunkpay/internal/base/sys/rawsocket"
	"github.com/novellastream/chunkpay/internal/gateway/budget"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/gateway/tlsrecord"
)

// streamEvents is edge-triggered, because a level-triggered poll examines each socket
// again in the tick after its event, when its state has left the cache.
const streamEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET

// loopStream is a stream of a loopDriver. The hub's mutex guards it.
type loopStream struct {
	driver *loopDriver
	fd     int
	// partial is the start of a record whose end has not arrived.
	partial []byte
	// queue holds the records that the socket has not accepted, or is nil.
	queue []byte
	// failed is true once nothing more can be sent: the viewer has closed its end,
	// or a record has been dropped.
	failed bool
	// hasReadEnd is true once the viewer's FIN has been read.
	hasReadEnd bool
	// hasRaisedLimit is the state of rawsocket.AdjustRetransmissionLimit.
	hasRaisedLimit bool
	session        tlsrecord.Session
	webSocket      hub.WebSocket
	// listener holds a slot for the stream until it is closed.
	listener *limitListener
	// anonymousSocket holds the stream's lease until the login, and is then nil.
	anonymousSocket *acceptedConn
}

func (s *loopStream) handleEvents(events uint32) {
	if events&unix.EPOLLOUT != 0 && s.queue != nil && !s.writeQueue() {
		s.webSocket.Disconnect(hub.CauseWriteFailed)
	}
	if events&^unix.EPOLLOUT == 0 || s.webSocket.IsClosed() {
		return
	}
	if s.hasRaisedLimit || s.webSocket.IsHubCongested() {
		s.hasRaisedLimit = rawsocket.AdjustRetransmissionLimit(s.fd, s.hasRaisedLimit)
	}
	input := s.driver.input[:]
	offset := copy(input, s.partial)
	size, errno := rawsocket.Receive(s.fd, input[offset:offset+maxReadSize], 0)
	switch {
	case size == 0:
		s.failed, s.hasReadEnd = errno != unix.EAGAIN, errno == 0
	case size == maxReadSize || events&unix.EPOLLRDHUP != 0:
		// One read bounds the connection's share of a tick. This repeats the event for what remains.
		s.failed = s.driver.poller.watchSocket(unix.EPOLL_CTL_MOD, s.fd, streamEvents) != nil
	}
	if s.webSocket.ChargeInput(budget.ReadCost + size) {
		s.receiveRecords(input[:offset+size])
	}
	if s.failed {
		s.webSocket.Disconnect(hub.CauseDisconnected)
	}
}

// receiveRecords passes the complete records of input to the WebSocket, and keeps the rest.
func (s *loopStream) receiveRecords(input []byte) {
	s.partial = nil
	for len(input) > 0 && s.webSocket.ChargeInput(budget.ParseCost) {
		data, size, err := s.session.OpenRecord(input)
		if err != nil {
			s.webSocket.Disconnect(hub.CauseDisconnected)
		} else if size == 0 {
			s.partial = bytes.Clone(input)
			return
		}
		s.webSocket.ReceiveBytes(data)
		input = input[size:]
	}
}

func (s *loopStream) Send(data []byte) bool {
	if !s.failed {
		s.driver.records = s.session.AppendRecords(s.driver.records[:0], data)
		s.failed = !s.sendRecords(s.driver.records)
	}
	return !s.failed
}

// sendRecords queues what the socket does not accept. It returns false if the
// socket has failed or the queue is full.
func (s *loopStream) sendRecords(records []byte) bool {
	if s.queue == nil {
		size, errno := rawsocket.Send(s.fd, records, 0)
		if records = records[size:]; len(records) == 0 {
			delayAcknowledgements(s.fd)
			return true
		}
		if errno != 0 && errno != unix.EAGAIN {
			// A reset causes an event, which first reads the viewer's last frames.
			return errno == unix.EPIPE || errno == unix.ECONNRESET
		}
	}
	if len(s.queue)+len(records) > hub.MaxQueuedBytes {
		return false
	}
	s.queue = append(s.queue, records...)
	return true
}

// writeQueue returns false if the socket has failed.
func (s *loopStream) writeQueue() bool {
	size, errno := rawsocket.Send(s.fd, s.queue, 0)
	if s.queue = s.queue[size:]; len(s.queue) == 0 {
		s.queue = nil
	}
	return errno == 0 || errno == unix.EAGAIN
}

// prefetchRead requests the memory, outside s, that handleEvents will read.
func (s *loopStream) prefetchRead() {
	s.session.PrefetchReadKey()
	s.webSocket.PrefetchAccount()
}

func (s *loopStream) PrefetchWrite() { s.session.PrefetchWriteKey() }

func (s *loopStream) ReleaseLease() {
	if s.anonymousSocket != nil {
		s.anonymousSocket.ReleaseLease()
		s.anonymousSocket = nil
	}
}

func (s *loopStream) CountQueuedBytes() int { return len(s.queue) }

func (s *loopStream) ReadInputAge() time.Duration {
	var info unix.TCPInfo
	size := uint32(unsafe.Sizeof(info))
	// After a failure, the age is 0. The call never blocks, and so bypasses the scheduler.
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

// SendAndClose drops the queue. The kernel still delivers what it has accepted.
func (s *loopStream) SendAndClose(lastData []byte) {
	if !s.failed && s.queue == nil {
		records := s.session.AppendClosure(s.session.AppendRecords(s.driver.records[:0], lastData))
		// With MSG_MORE, the records and the FIN share a packet.
		_, _ = rawsocket.Send(s.fd, records, unix.MSG_MORE)
		shutDownSocket(s.fd)
	}
	if s.webSocket.IsPinged() {
		// The viewer may be gone, and the kernel would retransmit to it for minutes after the close.
		_ = rawsocket.SetUserTimeout(s.fd, 0)
	}
	// A reset needs no acknowledgement, whereas a FIN does. It would discard output that the viewer has not acknowledged.
	if !s.hasReadEnd || hasUnacknowledgedOutput(s.fd) {
		setResetOnClose(s.fd, false)
	}
	s.driver.streams[s.fd], s.queue = nil, nil
	// Closing also removes the socket from the epoll set, and releases the
	// descriptor even if it reports an error.
	_ = closeSocket(s.fd)
	s.ReleaseLease()
	s.listener.releaseSlot()
}
