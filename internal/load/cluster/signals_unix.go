//go:build unix

package cluster

import (
	"os"
	"syscall"
)

func setSuspended(process *os.Process, suspended bool) error {
	if suspended {
		return process.Signal(syscall.SIGSTOP)
	}
	return process.Signal(syscall.SIGCONT)
}

func requestStop(process *os.Process) error {
	if err := setSuspended(process, false); err != nil {
		return err
	}
	return process.Signal(syscall.SIGTERM)
}
