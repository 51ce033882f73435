//go:build unix

package cluster

import (
	"os"
	"syscall"
)

// signalNode signals process and, if it leads a process group, its children.
func signalNode(process *os.Process, signal syscall.Signal) error {
	// Signal 0 fails for a process that has ended, whose ID may have been reused.
	if err := process.Signal(syscall.Signal(0)); err != nil || syscall.Kill(-process.Pid, signal) == nil {
		return err
	}
	return process.Signal(signal)
}

func killNode(process *os.Process) error { return signalNode(process, syscall.SIGKILL) }

func setSuspended(process *os.Process, suspended bool) error {
	if suspended {
		return signalNode(process, syscall.SIGSTOP)
	}
	return signalNode(process, syscall.SIGCONT)
}

func requestStop(process *os.Process) error {
	if err := setSuspended(process, false); err != nil {
		return err
	}
	return process.Signal(syscall.SIGTERM)
}
