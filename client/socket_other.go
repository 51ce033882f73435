//go:build !linux && !js

package client

import "syscall"

func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }
