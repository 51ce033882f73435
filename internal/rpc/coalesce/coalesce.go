// Package coalesce sends the records of one large TLS write in few system calls.
//
// Package crypto/tls writes each record of at most 16 KiB by itself, and the
// first of them wakes the receiver too early. journal/decisions/broker-throughput.md has
// the gain.
package coalesce

import (
	"net"
	"sync"
)

const (
	// maxRecordSize is the most plaintext in one TLS record.
	maxRecordSize = 16 << 10
	// flushSize keeps the buffer within a core's cache.
	flushSize = 128 << 10
)

// bufferPool avoids one buffer for each of a broker's connections.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// transport is the connection below TLS.
type transport struct {
	net.Conn

	// mutex orders writes, because a TLS read may also write.
	mutex sync.Mutex
	// buffer is nil unless a call of the function Write is in progress.
	buffer *[]byte
}

// Wrap returns raw as a transport for a TLS connection that supports [Write].
func Wrap(raw net.Conn) net.Conn { return &transport{Conn: raw} }

// Write writes data to stream, and returns when the kernel has all of it. It
// coalesces records if stream is a TLS connection on the result of [Wrap]. Calls
// must not be concurrent, and after an error the caller must close stream.
func Write(stream net.Conn, data []byte) error {
	var t *transport
	if secure, isTLS := stream.(interface{ NetConn() net.Conn }); isTLS && len(data) > maxRecordSize {
		t, _ = secure.NetConn().(*transport)
	}
	if t == nil {
		_, err := stream.Write(data)
		return err
	}
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	t.mutex.Lock()
	t.buffer = buffer
	t.mutex.Unlock()

	_, err := stream.Write(data)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err == nil && len(*buffer) > 0 {
		err = t.flushLocked()
	}
	*buffer, t.buffer = (*buffer)[:0], nil
	return err
}

func (t *transport) Write(record []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.buffer == nil {
		return t.Conn.Write(record)
	}
	if *t.buffer = append(*t.buffer, record...); len(*t.buffer) >= flushSize {
		if err := t.flushLocked(); err != nil {
			return 0, err
		}
	}
	return len(record), nil
}

func (t *transport) flushLocked() error {
	_, err := t.Conn.Write(*t.buffer)
	*t.buffer = (*t.buffer)[:0]
	return err
}
