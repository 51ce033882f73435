package network

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/sleep"
)

// DelayedWriter delivers each write one round trip later. Delaying only the
// direction of small messages lengthens every exchange by the same time as
// delaying both, and copies no chunk. It has no goroutine while it is idle.
type DelayedWriter struct {
	output    io.WriteCloser
	roundTrip time.Duration

	mutex sync.Mutex
	// Invariant: while pending is not empty, deliverWrites is running or scheduled.
	pending  []delayedWrite
	isClosed bool
}

type delayedWrite struct {
	data  []byte
	dueAt time.Time
}

// NewDelayedWriter returns a writer to output, which it closes if a write fails.
func NewDelayedWriter(output io.WriteCloser, roundTrip time.Duration) *DelayedWriter {
	return &DelayedWriter{output: output, roundTrip: roundTrip}
}

// Write never blocks.
func (w *DelayedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return 0, net.ErrClosed
	}
	w.pending = append(w.pending, delayedWrite{slices.Clone(data), time.Now().Add(w.roundTrip)})
	if len(w.pending) == 1 {
		time.AfterFunc(w.roundTrip, w.deliverWrites)
	}
	return len(data), nil
}

func (w *DelayedWriter) deliverWrites() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.pending) > 0 {
		next := w.pending[0]
		w.mutex.Unlock()
		time.Sleep(time.Until(next.dueAt))
		_, err := w.output.Write(next.data)
		w.mutex.Lock()
		if w.pending = w.pending[1:]; err != nil {
			w.pending, w.isClosed = nil, true
		}
	}
	if w.pending = nil; w.isClosed {
		_ = w.output.Close()
	}
}

// Close closes the output after the pending writes, without waiting for them.
func (w *DelayedWriter) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed = true; len(w.pending) > 0 {
		return nil
	}
	return w.output.Close()
}

// delayedSocket is a connection to a gateway behind a round trip.
type delayedSocket struct {
	net.Conn
	writer *DelayedWriter
}

func (s delayedSocket) Write(data []byte) (int, error) { return s.writer.Write(data) }

// SyscallConn lets the client read the state of the TCP connection.
func (s delayedSocket) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := s.Conn.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (s delayedSocket) Close() error {
	_ = s.SetReadDeadline(time.Now()) // A blocked Read must not wait for the pending writes.
	return s.writer.Close()
}

// DelayDialer returns a copy of dialer in which every exchange, the TCP and TLS
// handshakes included, takes roundTrip longer. dialer.DialTCP must not be nil.
func DelayDialer(dialer *client.TLSDialer, roundTrip time.Duration) *client.TLSDialer {
	return &client.TLSDialer{TLS: dialer.TLS, LookupHost: dialer.LookupHost, DialTCP: func(ctx context.Context, network, address string) (net.Conn, error) {
		if err := sleep.For(ctx, roundTrip); err != nil {
			return nil, err
		}
		socket, err := dialer.DialTCP(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return delayedSocket{socket, NewDelayedWriter(socket, roundTrip)}, nil
	}}
}
