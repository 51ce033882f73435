//go:build !linux

package gateway

import (
	"errors"
	"syscall"
	"time"
)

// newLoopDriver fails, because the event loop needs epoll.
func newLoopDriver(*hub, time.Duration) (driver, error) { return nil, errors.ErrUnsupported }

func configureListener(_, _ string, _ syscall.RawConn) error { return nil }
