package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/mtls"
)

const (
	stopTimeout      = 30 * time.Second
	logTailLineCount = 30
)

// process is one run of a node.
type process struct {
	identity config.Identity
	command  *exec.Cmd
	logPath  string
	// killed is set before a deliberate kill, whose exit status is no error.
	killed atomic.Bool
	// exited is closed after err is set.
	exited chan struct{}
	err    error
}

// LogPath returns the file that receives the output of a node.
func (c *Cluster) LogPath(identity config.Identity) string {
	return filepath.Join(c.Config.Directory, "logs", identity.String()+".log")
}

// Restart starts a node that is not running. It does not wait until it is ready.
func (c *Cluster) Restart(identity config.Identity) error {
	return c.RestartWith(identity, c.options.Executable)
}

// RestartWith is Restart with another chunkpay binary.
func (c *Cluster) RestartWith(identity config.Identity, executable string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.processes[identity]; c.stopped || (previous != nil && previous.isRunning()) {
		return fmt.Errorf("start %v: it is running, or the cluster has stopped", identity)
	}
	command := exec.Command(executable, string(identity.Role), "--dir", c.Config.Directory)
	if identity != Origin && identity != STUN {
		command.Args = append(command.Args, "--id", strconv.Itoa(int(identity.ID)))
	}
	if identity.Role == config.RoleGateway && c.options.ProcessesPerGateway > 1 {
		command.Args = append(command.Args, "--processes", strconv.Itoa(c.options.ProcessesPerGateway))
	}
	// The launcher runs every role from one directory. Unlike a flag, a variable
	// does not stop an older binary.
	command.Env = append(os.Environ(), "CHUNKPAY_SHARED_DIRECTORY=true")
	if c.network != nil {
		address, err := c.network.startProxy(identity)
		if err != nil {
			return err
		}
		command.Env = append(command.Env, mtls.ProxyVariable+"="+address)
	}
	started := &process{identity: identity, command: command, logPath: c.LogPath(identity), exited: make(chan struct{})}
	if err := started.start(); err != nil {
		return fmt.Errorf("start %v: %w", identity, err)
	}
	c.processes[identity] = started
	return nil
}

func (p *process) start() error {
	if err := os.MkdirAll(filepath.Dir(p.logPath), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = log, log, newProcessAttributes()
	if err := p.command.Start(); err != nil {
		return err
	}
	go func() {
		if err := p.command.Wait(); err != nil && !p.killed.Load() {
			p.err = fmt.Errorf("%v ended with %w; its log ends with:\n%s", p.identity, err, ReadLogTail(p.logPath))
		}
		close(p.exited)
	}()
	return nil
}

// ReadLogTail returns the last lines of the log at path, or why it cannot be read.
func ReadLogTail(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	return strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n")
}

func (p *process) isRunning() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// kill ends the process at once. It returns an error if the process had crashed.
func (p *process) kill() error {
	p.killed.Store(true)
	if err := killNode(p.command.Process); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	<-p.exited
	return p.err
}

func (p *process) terminate() error {
	if requestStop(p.command.Process) != nil {
		return p.kill()
	}
	select {
	case <-p.exited:
		return p.err
	case <-time.After(stopTimeout):
		return errors.Join(fmt.Errorf("%v did not stop within %v", p.identity, stopTimeout), p.kill())
	}
}

func (c *Cluster) withProcess(identity config.Identity, action func(*process) error) error {
	c.mutex.Lock()
	process := c.processes[identity]
	c.mutex.Unlock()
	if process == nil {
		return fmt.Errorf("the cluster has no node %v", identity)
	}
	return action(process)
}

// Kill ends a node with SIGKILL and waits for it. It returns an error if the
// node had already crashed.
func (c *Cluster) Kill(identity config.Identity) error {
	return c.withProcess(identity, (*process).kill)
}

// Terminate stops a node cleanly and waits for it.
func (c *Cluster) Terminate(identity config.Identity) error {
	return c.withProcess(identity, (*process).terminate)
}

// Pause suspends a node.
func (c *Cluster) Pause(identity config.Identity) error {
	return c.withProcess(identity, func(p *process) error { return setSuspended(p.command.Process, true) })
}

// Resume continues a node after Pause.
func (c *Cluster) Resume(identity config.Identity) error {
	return c.withProcess(identity, func(p *process) error { return setSuspended(p.command.Process, false) })
}

// ProcessIDs returns the process ID of each running node.
func (c *Cluster) ProcessIDs() map[config.Identity]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	processIDs := map[config.Identity]int{}
	for identity, process := range c.processes {
		if process.isRunning() {
			processIDs[identity] = process.command.Process.Pid
		}
	}
	return processIDs
}

// Err reports the nodes that have crashed and were not restarted.
func (c *Cluster) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var errs []error
	for _, identity := range c.ListNodes() {
		if process := c.processes[identity]; process != nil && !process.isRunning() {
			errs = append(errs, process.err)
		}
	}
	return errors.Join(errs...)
}
