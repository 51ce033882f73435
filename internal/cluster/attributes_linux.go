package cluster

import "syscall"

// newProcessAttributes keeps Ctrl-C from reaching a node before the launcher
// stops it, and kills the node if the launcher dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
