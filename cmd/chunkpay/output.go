package main

import (
	"io"
	"sync/atomic"
)

// checkedWriter keeps the first write error, so that a command whose output is
// incomplete fails even if it ignores the results of its writes.
type checkedWriter struct {
	output   io.Writer
	firstErr atomic.Pointer[error]
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	size, err := w.output.Write(data)
	if err != nil {
		w.firstErr.CompareAndSwap(nil, &err)
	}
	return size, err
}

func (w *checkedWriter) getError() error {
	if err := w.firstErr.Load(); err != nil {
		return *err
	}
	return nil
}
