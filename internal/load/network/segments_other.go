//go:build !linux

package network

import "net"

// CanCountSegments reports whether the kernel counts the segments of a socket.
const CanCountSegments = false

func limitSegmentSize(*net.Dialer) {}

func countSentSegments(*net.TCPConn, bool) int64 { return 0 }
