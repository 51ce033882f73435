package tlsrecord

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// minBufferSize fits a ClientHello with a hybrid key share and a session ticket.
	minBufferSize = 2 << 10
	// closureTimeout limits the write of the closing alert.
	closureTimeout = 2 * time.Second
)

// Conn is a TLS connection over the socket that it embeds. One goroutine at a time
// may call Read or Peek; Write and Close are safe for concurrent use.
type Conn struct {
	net.Conn
	session Session
	resumed bool
	// legacy, if set, handles the records of TLS 1.2 in place of session.
	legacy *tls.Conn

	// data and input are consecutive parts of buffer: the unread application data
	// of the last record, and the bytes that follow that record.
	buffer, data, input []byte

	writeMutex sync.Mutex
	// writeErr is final, because the client cannot decrypt what follows a lost record.
	writeErr error
}

// DidResume reports whether the handshake resumed an earlier session.
func (c *Conn) DidResume() bool { return c.resumed }

// receiveInput appends one read of the socket to input. data must be empty.
func (c *Conn) receiveInput() error {
	if size := max(findRecordSize(c.input), len(c.input)+1, minBufferSize); size > len(c.buffer) {
		c.buffer = make([]byte, size)
	}
	offset := copy(c.buffer, c.input)
	size, err := c.Conn.Read(c.buffer[offset:])
	if c.input = c.buffer[:offset+size]; size > 0 {
		return nil
	}
	if errors.Is(err, io.EOF) && offset > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Peek waits for application data, and returns the unread part of the current
// record. The result is valid until the next read. A timeout leaves c usable.
func (c *Conn) Peek() ([]byte, error) {
	if c.legacy != nil && len(c.data) == 0 {
		size, err := c.legacy.Read(c.buffer)
		if c.data = c.buffer[:size]; size == 0 {
			return nil, err
		}
	}
	for len(c.data) == 0 {
		data, size, err := c.session.OpenRecord(c.input)
		if err == nil && size == 0 {
			err = c.receiveInput()
		}
		if err != nil {
			return nil, err
		}
		c.data, c.input = data, c.input[size:]
	}
	return c.data, nil
}

// Read implements net.Conn. It returns data of one record at a time.
func (c *Conn) Read(buffer []byte) (int, error) {
	data, err := c.Peek()
	size := copy(buffer, data)
	c.data = data[size:]
	return size, err
}

// Write implements net.Conn, with one write to the socket.
func (c *Conn) Write(data []byte) (int, error) {
	if c.legacy != nil {
		return c.legacy.Write(data)
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeErr == nil {
		_, c.writeErr = c.Conn.Write(c.session.AppendRecords(make([]byte, 0, headerSize+len(data)+1+tagSize), data))
	}
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	return len(data), nil
}

// Close sends the closing alert, unless a write is in progress, and closes the socket.
func (c *Conn) Close() error {
	if c.legacy != nil {
		return c.legacy.Close()
	}
	if c.writeMutex.TryLock() {
		if c.writeErr == nil && c.SetWriteDeadline(time.Now().Add(closureTimeout)) == nil {
			// The client may have gone, and the socket is closed in any case.
			_, _ = c.Conn.Write(c.session.AppendClosure(nil))
		}
		c.writeErr = net.ErrClosed
		c.writeMutex.Unlock()
	}
	return c.Conn.Close()
}

// CanDetach is false for TLS 1.2.
func (c *Conn) CanDetach() bool { return c.legacy == nil }

// Detach moves the state of c to session, for a caller that performs the I/O from
// now on. It returns the unread application data, and the input for OpenRecord that
// follows it. No other call on c may be in progress; later ones fail.
func (c *Conn) Detach(session *Session) (data, input []byte) {
	from := &c.session
	session.readKey, session.writeKey, session.readErr = from.readKey, from.writeKey, from.readErr
	session.keyUpdateOffset, session.controlDebt = from.keyUpdateOffset, from.controlDebt
	session.plaintext = from.plaintext
	session.updateRequested.Store(from.updateRequested.Load())
	session.closingAlert.Store(from.closingAlert.Load())
	data, input = c.data, c.input
	c.data, c.session.readErr, c.writeErr = nil, net.ErrClosed, net.ErrClosed
	return data, input
}
