//go:build !unix

package cluster

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

func setSuspended(*os.Process, bool) error {
	return fmt.Errorf("suspend a process: %w", errors.ErrUnsupported)
}

func killNode(process *os.Process) error { return process.Kill() }

func requestStop(*os.Process) error { return errors.ErrUnsupported }

func newProcessAttributes() *syscall.SysProcAttr { return nil }
