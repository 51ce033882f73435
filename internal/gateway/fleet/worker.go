package fleet

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/gateway/acceptors"
	"github.com/novellastream/chunkpay/internal/gateway/freezes"
	"github.com/novellastream/chunkpay/internal/gateway/hub"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
)

const (
	requestTimeout = 2 * time.Second
	probeInterval  = 250 * time.Millisecond
	// maxFailedProbes is the number of probes in a row after which a process counts as hung. The limit
	// counts probes, so a pause of the whole host does not exceed it.
	maxFailedProbes = 48
	// startTimeout is the time in which a new process must have answered.
	startTimeout = time.Minute
	// stopTimeout is the time after which a draining process is killed.
	stopTimeout = hub.MaxDrainTime + 8*time.Second
	// restartDelay limits the restarts of a process that keeps failing.
	restartDelay = time.Second
	// pollingWorkerIndex is the process that reads the frozen accounts from the ledger for the host.
	pollingWorkerIndex = 0
)

var workerClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{}}

// worker keeps one child process running.
type worker struct {
	command []string
	// index is that of the process among acceptors.
	acceptors *acceptors.Group
	index     int
	// frozenLists is shared by all workers of the host.
	frozenLists *freezes.Table
	logger      *slog.Logger
	// adminAddress is nil unless the process runs and has answered.
	adminAddress atomic.Pointer[string]
	hasStarted   atomic.Bool
	restartCount atomic.Int64
}

// supervise returns after ctx has ended and the process has drained. It fails if
// the first process never answers, since the cause is then in the configuration.
func (w *worker) supervise(ctx context.Context) error {
	for {
		startTime := time.Now()
		err := w.runProcess(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case !w.hasStarted.Load():
			return fmt.Errorf("a gateway process did not start: %w", err)
		}
		w.logger.Error("a gateway process ended, and is restarted", "error", err)
		if sleep.Until(ctx, startTime.Add(restartDelay)) != nil {
			return nil
		}
		w.restartCount.Add(1)
	}
}

func (w *worker) runProcess(ctx context.Context) error {
	process := exec.CommandContext(ctx, w.command[0], w.command[1:]...)
	process.Args, process.ExtraFiles = append(process.Args, strconv.Itoa(w.index)), w.acceptors.ListFiles()
	// One thread for each process costs the fewest wake-ups; see journal/decisions/gateway-io.md.
	process.Env, process.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	process.Cancel, process.WaitDelay = input.Close, stopTimeout
	if err := process.Start(); err != nil {
		return err
	}
	running, endRunning := context.WithCancel(context.WithoutCancel(ctx))
	var watcher sync.WaitGroup
	watcher.Go(func() { w.watchProcess(running, process.Process, input, output) })
	err := process.Wait()
	w.acceptors.RecordExit(w.index)
	endRunning()
	watcher.Wait()
	w.adminAddress.Store(nil)
	return errors.Join(fmt.Errorf("process %d exited", process.Process.Pid), err)
}

// watchProcess publishes the admin address of process, relays the frozen accounts, and kills it if it hangs.
func (w *worker) watchProcess(running context.Context, process *os.Process, input io.Writer, output io.Reader) {
	killProcess := func() {
		w.logger.Error("a gateway process does not answer, and is killed", "pid", process.Pid)
		_ = process.Kill() // It may have just exited.
	}
	startTimer := time.AfterFunc(startTimeout, killProcess)
	defer startTimer.Stop()
	// If the process ends first, the probes fail and running ends.
	bufferedOutput := bufio.NewReader(output)
	line, _ := bufferedOutput.ReadString('\n')
	address := strings.TrimSpace(line)
	// The next process starts after the relay has ended, so no list of this one can replace a later list.
	var relay sync.WaitGroup
	defer relay.Wait()
	relay.Go(func() {
		// Either call ends with the process.
		if w.index == pollingWorkerIndex {
			_ = w.frozenLists.ReceiveLists(bufferedOutput)
		} else {
			_ = w.frozenLists.SendLists(running, input)
		}
	})
	for failureCount := 0; running.Err() == nil; _ = sleep.For(running, pacing.FindAlignedDelay(time.Now(), probeInterval)) {
		if w.acceptors.IsLive(w.index) {
			startTimer.Stop()
			failureCount = 0
			w.adminAddress.Store(&address)
			w.hasStarted.Store(true)
		} else if failureCount++; failureCount >= maxFailedProbes && w.adminAddress.Load() != nil {
			killProcess()
			return
		}
	}
}

// fetchText returns the body of a response with status 200.
func fetchText(ctx context.Context, address, path string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return "", err
	}
	// Compression would cost the process more than the loopback saves.
	request.Header.Set("Accept-Encoding", "identity")
	response, err := workerClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(strings.TrimSpace(string(body)))
	}
	return string(body), err
}
