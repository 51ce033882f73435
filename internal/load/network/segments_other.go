//go:build !linux

package network

import (
	"net"
	"syscall"
)

// CanCountSegments reports whether the kernel counts the segments of a socket.
const CanCountSegments = false

func limitSegmentSize(*net.Dialer) {}

func countSegments(syscall.RawConn, bool) Segments { return Segments{} }

func countFailedDial(error) Segments { return Segments{} }
