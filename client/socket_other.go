//go:build !linux && !js

package client

import "syscall"

func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }

func (w *webSocket) adjustRetransmissionLimit() {}

func (w *webSocket) limitOrphanRetransmissions() {}
