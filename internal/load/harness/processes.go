package harness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/report"
)

const (
	// minGeneratorThreads lets a generator's timers run while its collector does.
	// Above maxGeneratorThreads, idle threads only spin.
	minGeneratorThreads, maxGeneratorThreads = 2, 8
)

// generatorSet is the generator processes of one worker.
type generatorSet struct {
	worker     *worker
	createdAt  time.Time
	processIDs []int
	inputs     []*json.Encoder
	// ready is closed when every generator has reported phaseReady.
	ready chan struct{}

	mutex sync.Mutex
	// phaseCounts and seconds hold what some generators, but not all, have reported.
	phaseCounts map[phase]int
	seconds     map[int][]measure.Interval
}

func newGeneratorSet(w *worker) *generatorSet {
	return &generatorSet{
		worker: w, createdAt: time.Now(), ready: make(chan struct{}),
		phaseCounts: map[phase]int{}, seconds: map[int][]measure.Interval{},
	}
}

// startProcess starts a generator, whose end group then waits for.
func (s *generatorSet) startProcess(ctx context.Context, group *errgroup.Group, work *job) error {
	w := s.worker
	command := exec.CommandContext(ctx, w.Launch.Executable, append([]string{w.Driver.Name, "--" + GeneratorFlag}, w.GeneratorArguments...)...)
	// The generators share the cores. A later entry, from the environment, takes precedence.
	threadCount := min(max(runtime.GOMAXPROCS(0)/w.GeneratorCount, minGeneratorThreads), maxGeneratorThreads)
	command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", threadCount)}, os.Environ()...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start generator %d: %w", work.PartIndex, err)
	}
	group.Go(func() error {
		readError := s.readUpdates(output)
		if readError != nil {
			input.Close() // The generator exits at the end of its input.
		}
		if err := errors.Join(command.Wait(), readError); err != nil && ctx.Err() == nil {
			return fmt.Errorf("generator %d: %w", work.PartIndex, err)
		}
		return ctx.Err()
	})
	encoder := json.NewEncoder(input)
	s.processIDs, s.inputs = append(s.processIDs, command.Process.Pid), append(s.inputs, encoder)
	return encoder.Encode(work)
}

func (s *generatorSet) sendStartTime(start time.Time) error {
	for _, input := range s.inputs {
		if err := input.Encode(start); err != nil {
			return fmt.Errorf("send the start time to a generator: %w", err)
		}
	}
	return nil
}

// readUpdates handles a generator's updates up to its result.
func (s *generatorSet) readUpdates(output io.Reader) error {
	decoder := json.NewDecoder(output)
	for {
		var message update
		if err := decoder.Decode(&message); err != nil {
			return fmt.Errorf("no result was received: %w", err)
		}
		if message.Result != nil {
			s.worker.recorder.Merge(message.Result)
			return nil
		}
		s.handleProgress(message)
	}
}

// handleProgress passes on a phase or a second once the last generator has reported it.
func (s *generatorSet) handleProgress(message update) {
	w := s.worker
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if message.Figures == nil {
		if s.phaseCounts[message.Phase]++; s.phaseCounts[message.Phase] == w.GeneratorCount {
			w.announcef("%s (%.1f s)", message.Phase, time.Since(s.createdAt).Seconds())
			if message.Phase == phaseReady {
				close(s.ready)
			}
		}
		return
	}
	parts := append(s.seconds[message.Second], *message.Figures)
	s.seconds[message.Second] = parts
	if len(parts) == w.GeneratorCount {
		delete(s.seconds, message.Second)
		if w.OnSecond != nil {
			w.OnSecond(report.BuildSecond(message.Second, measure.SumIntervals(append(parts, w.recorder.CopySecond(message.Second))...)))
		}
	}
}
