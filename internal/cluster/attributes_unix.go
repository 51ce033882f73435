//go:build unix && !linux

package cluster

import "syscall"

// newProcessAttributes leaves a node in the launcher's process group, because
// only the terminal can end it here if the launcher dies.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
