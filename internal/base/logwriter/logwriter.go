// Package logwriter keeps a log that nobody reads from blocking its process, which logs while it holds locks.
package logwriter

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// stallTimeout is below the silence after which a leader is replaced.
	stallTimeout = 250 * time.Millisecond
	// maxPendingSize is the size in bytes of waiting lines beyond which further ones are dropped.
	maxPendingSize = 1 << 20
)

// ErrStalled reports that the output accepts no lines.
var ErrStalled = errors.New("the log cannot be written, because nothing reads the standard error of the process")

// Writer is an io.Writer whose Write normally returns once the line is written. While the output
// is stalled, lines wait in memory. The other methods accept a nil receiver.
type Writer struct {
	output io.Writer

	mutex        sync.Mutex
	pending      []byte
	droppedCount int
	// drained is closed when all lines are written. It is nil while none waits.
	drained   chan struct{}
	isStalled bool
}

// New returns a Writer that writes to output.
func New(output io.Writer) *Writer { return &Writer{output: output} }

// Write never fails, since a log has nowhere to report that.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	if len(w.pending) < maxPendingSize {
		w.pending = append(w.pending, line...)
	} else {
		w.droppedCount++
	}
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.writePending()
	}
	drained, isStalled := w.drained, w.isStalled
	w.mutex.Unlock()
	if !isStalled {
		select {
		case <-drained:
		case <-time.After(stallTimeout):
			w.mutex.Lock()
			w.isStalled = w.isStalled || w.drained == drained
			w.mutex.Unlock()
		}
	}
	return len(line), nil
}

func (w *Writer) writePending() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.pending) > 0 {
		lines := w.pending
		if w.droppedCount > 0 {
			lines = fmt.Appendf(lines, "%d lines were dropped, because the log was not read\n", w.droppedCount)
		}
		w.pending, w.droppedCount = nil, 0
		w.mutex.Unlock()
		_, _ = w.output.Write(lines)
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained, w.isStalled = nil, false
}

// CheckOutput returns ErrStalled or nil.
func (w *Writer) CheckOutput() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isStalled {
		return ErrStalled
	}
	return nil
}

// CheckCapacity returns ErrStalled once half of the memory for waiting lines is used, and so before any is dropped.
func (w *Writer) CheckCapacity() error {
	if w == nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pending) >= maxPendingSize/2 {
		return ErrStalled
	}
	return nil
}

// Flush returns once the lines of all earlier calls of Write are written, however long that takes.
func (w *Writer) Flush() {
	if w == nil {
		return
	}
	w.mutex.Lock()
	drained, isStalled := w.drained, w.isStalled
	w.mutex.Unlock()
	if isStalled {
		<-drained
	}
}
