package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// wouldBlockError ends a read of crypto/tls when the input is exhausted. Since it
// is temporary, crypto/tls keeps any partial record and can be read again.
type wouldBlockError struct{}

func (wouldBlockError) Error() string   { return "no more input is available" }
func (wouldBlockError) Timeout() bool   { return true }
func (wouldBlockError) Temporary() bool { return true }

var errQueueFull = fmt.Errorf("more than %d bytes are unsent", maxQueuedBytes)

// loopStream is a stream of a loopDriver. It is on both sides of crypto/tls: the
// stream methods carry plaintext, and Read and Write carry records. The hub's
// mutex guards it.
type loopStream struct {
	driver     *loopDriver
	connection *tls.Conn
	fd         int
	// input is the part of the current read that crypto/tls has not consumed.
	input []byte
	// queue holds the records that the socket has not accepted. Invariant: the
	// socket is watched for EPOLLOUT exactly while queue is not nil.
	queue []byte
	// disconnected is true once the viewer has closed its end, so no close frame is due.
	disconnected bool
	webSocket    webSocket
	socket       *acceptedConn
}

func (s *loopStream) handleEvents(events uint32) {
	v := s.webSocket.viewer
	if events&unix.EPOLLOUT != 0 && s.writeQueue() != nil {
		s.driver.hub.removeViewer(v, causeWriteFailed)
	}
	if events&^unix.EPOLLOUT == 0 || v.closed {
		return
	}
	// The poll is level-triggered, so one read suffices and bounds the connection's share.
	buffer := s.driver.ciphertext[:]
	if size, errno := receiveFromSocket(s.fd, buffer); size > 0 {
		s.decryptInput(buffer[:size])
	} else if errno != unix.EAGAIN {
		s.disconnected = true
		s.driver.hub.removeViewer(v, causeDisconnected)
	}
}

// decryptInput passes all complete records, up to the end of input, to the WebSocket.
func (s *loopStream) decryptInput(input []byte) {
	s.input = input
	recordBufferField.moveContents(s.connection, s.driver.records[:])
	for v, buffer := s.webSocket.viewer, s.driver.plaintext[:]; !v.closed; {
		size, err := s.connection.Read(buffer)
		s.webSocket.receiveBytes(buffer[:size])
		if errors.Is(err, wouldBlockError{}) {
			break
		} else if err != nil {
			s.driver.hub.removeViewer(v, causeDisconnected)
		}
	}
	s.input = nil
	// What remains is at most the start of a record, and usually nothing.
	recordBufferField.moveContents(s.connection, nil)
}

// Read supplies crypto/tls with the records that handleEvents has received.
func (s *loopStream) Read(buffer []byte) (int, error) {
	if len(s.input) == 0 {
		return 0, wouldBlockError{}
	}
	size := copy(buffer, s.input)
	s.input = s.input[size:]
	return size, nil
}

// Write sends records from crypto/tls, and queues what the socket does not accept.
func (s *loopStream) Write(records []byte) (int, error) {
	unsent := records
	if s.queue == nil {
		size, errno := sendToSocket(s.fd, records)
		if errno != 0 && errno != unix.EAGAIN {
			return 0, errno
		}
		if unsent = records[size:]; len(unsent) == 0 {
			return size, nil
		}
		if err := s.driver.watchSocket(unix.EPOLL_CTL_MOD, s.fd, unix.EPOLLIN|unix.EPOLLOUT); err != nil {
			return size, err
		}
	}
	if len(s.queue)+len(unsent) > maxQueuedBytes {
		return 0, errQueueFull
	}
	s.queue = append(s.queue, unsent...)
	return len(records), nil
}

func (s *loopStream) writeQueue() error {
	size, errno := sendToSocket(s.fd, s.queue)
	if errno != 0 && errno != unix.EAGAIN {
		return errno
	}
	if s.queue = s.queue[size:]; len(s.queue) > 0 {
		return nil
	}
	s.queue = nil
	return s.driver.watchSocket(unix.EPOLL_CTL_MOD, s.fd, unix.EPOLLIN)
}

func (s *loopStream) write(data []byte) bool {
	if s.disconnected {
		return false
	}
	_, err := s.connection.Write(data)
	return err == nil
}

func (s *loopStream) countQueuedBytes() int { return len(s.queue) }

// close drops the queue. The kernel still delivers what it has accepted.
func (s *loopStream) close() {
	s.driver.streams[s.fd], s.queue = nil, nil
	// Closing also removes the socket from the epoll set, and releases the
	// descriptor even if it reports an error.
	_ = unix.Close(s.fd)
	s.socket.releaseSlot()
}
