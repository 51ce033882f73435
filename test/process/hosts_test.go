package process_test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
)

// hostFunctions replaces ssh and systemd. Each host has its /var/lib in a directory, and localHosts runs its service.
const hostFunctions = `set -euo pipefail
ssh() {
  local HOST=${1#root@}; shift
  local line="${*//\/var\/lib\//$HOSTS/$HOST/}"
  mkdir -p "$HOSTS/$HOST"
  (unset CHUNKPAY_DIR; eval "${line//join --service/join --dir $HOSTS/$HOST/chunkpay \&\& systemctl start}")
}
systemctl() { exec 3<>"/dev/tcp/127.0.0.1/$MANAGER_PORT"; echo "$HOST $1" >&3; read -r -u 3 _; exec 3>&-; }
runuser() { shift 3; "$@"; }
`

// localHosts runs the manual's commands for several hosts on this machine.
type localHosts struct {
	t *testing.T
	// directory is the operator's working directory.
	directory, executable string
	manager               net.Listener
	// commands has the arguments of the service of each host. The other hosts only install their files.
	commands map[string]string

	mutex     sync.Mutex
	processes map[string]*exec.Cmd
}

func startLocalHosts(t *testing.T, commands map[string]string) *localHosts {
	l := &localHosts{
		t: t, directory: t.TempDir(), executable: clustertest.BuildExecutable(t), manager: testutil.Must(net.Listen("tcp", "127.0.0.1:0")),
		commands: commands, processes: map[string]*exec.Cmd{},
	}
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(l.directory, "bin"), 0o700))
	testutil.RequireNoError(t, os.Symlink(l.executable, filepath.Join(l.directory, "bin", "chunkpay")))
	go func() {
		for connection, err := l.manager.Accept(); err == nil; connection, err = l.manager.Accept() {
			line, _ := bufio.NewReader(connection).ReadString('\n') // The shell reports a failure.
			host, action, _ := strings.Cut(strings.TrimSpace(line), " ")
			l.controlService(host, action)
			fmt.Fprintln(connection)
			connection.Close()
		}
	}()
	t.Cleanup(func() {
		l.manager.Close()
		for host := range commands {
			if l.controlService(host, "kill"); t.Failed() {
				log, _ := os.ReadFile(l.getPath(host + ".log")) // A service may not have started.
				t.Logf("%s:\n%s", host, log[max(0, len(log)-3000):])
			}
		}
	})
	return l
}

func (l *localHosts) getPath(names ...string) string {
	return filepath.Join(append([]string{l.directory}, names...)...)
}

// controlService carries out start, stop, restart or kill.
func (l *localHosts) controlService(host, action string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if process := l.processes[host]; process != nil && action != "start" {
		// Both fail only if the process has exited, which the test's next step shows.
		_ = process.Process.Signal(map[bool]os.Signal{true: os.Kill, false: syscall.SIGTERM}[action == "kill"])
		_ = process.Wait()
		delete(l.processes, host)
	}
	if l.commands[host] == "" || l.processes[host] != nil || action == "stop" || action == "kill" {
		return
	}
	directory := l.getPath("hosts", host, "chunkpay")
	process := exec.Command(l.executable, append(strings.Fields(l.commands[host]), "--dir", directory)...)
	variables, _ := os.ReadFile(filepath.Join(directory, "backup.env")) // Only the backup has it.
	log := testutil.Must(os.OpenFile(l.getPath(host+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	process.Env, process.Stdout, process.Stderr = append(os.Environ(), strings.Fields(string(variables))...), log, log
	if err := process.Start(); err != nil {
		l.t.Errorf("start the service of %s: %v", host, err)
		return
	}
	l.processes[host] = process
}

// runScript runs commands in bash, on the operator's machine, and returns their output.
func (l *localHosts) runScript(commands ...string) string {
	l.t.Helper()
	// The trap ends a cluster that a failed script has started.
	script := hostFunctions + "trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n" + strings.Join(commands, "\n")
	shell := exec.CommandContext(l.t.Context(), "bash", "-c", script)
	_, port, _ := net.SplitHostPort(l.manager.Addr().String())
	shell.Dir = l.directory
	shell.Env = append(os.Environ(), "PATH="+l.getPath("bin")+":"+os.Getenv("PATH"), "HOSTS="+l.getPath("hosts"), "CHUNKPAY_DIR="+l.getPath("prod"), "MANAGER_PORT="+port)
	// With the race detector, each of several hundred commands would wait a second at its exit.
	shell.Env = append(shell.Env, "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	output, err := shell.CombinedOutput()
	if err != nil {
		l.t.Fatalf("%s\nfailed with %v:\n%s", strings.Join(commands, "\n"), err, output)
	}
	return string(output)
}
