package harness

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sys/hugepages"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// GeneratorFlag is the flag with which a worker runs the driver's command to
// start a generator process. The command must then call ServeGenerator.
const GeneratorFlag = "generator"

// A worker writes two JSON values to a generator's standard input: the job, and
// after the generator is ready, the time of second 0. The generator writes
// updates to its standard output, and exits when its standard input ends.

// job tells a generator what to run.
type job struct {
	Workload             *workload.Workload
	Directory            string
	RunID                string
	PartIndex, PartCount int
	// AccountCount is the total to which idle accounts fill the ledger.
	AccountCount int
	// HeapBytes is the size to which the heap may grow between collections.
	HeapBytes int
	LogLevel  slog.Level
	// ProfilePath, unless it is empty, receives a CPU profile of the run.
	ProfilePath string
}

// update is one message from a generator. Exactly one of Phase, Figures and Result is set.
type update struct {
	Phase   phase                 `json:",omitempty"`
	Second  int                   `json:",omitempty"`
	Figures *measure.Interval     `json:",omitempty"`
	Result  *measure.Measurements `json:",omitempty"`
}

// phase is a step that a generator has completed.
type phase string

const (
	phaseFunded    phase = "accounts are funded"
	phaseConnected phase = "initial viewers are connected"
	phaseReady     phase = "initial viewers are paired"
	phaseDrained   phase = "viewers are drained"
)

// ServeGenerator is the main function of a generator process.
func ServeGenerator(ctx context.Context, definition Definition, input io.Reader, output io.Writer) error {
	_ = hugepages.AdviseHeap() // With small pages, the generator is only slower.
	decoder, work := json.NewDecoder(input), new(job)
	if err := decoder.Decode(work); err != nil {
		return fmt.Errorf("read the job: %w", err)
	}
	if work.Workload == nil || work.PartIndex < 0 || work.PartIndex >= work.PartCount {
		return fmt.Errorf("job for part %d of %d is incomplete", work.PartIndex, work.PartCount)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	starts := make(chan time.Time, 1)
	go func() {
		var start time.Time
		if decoder.Decode(&start) == nil {
			starts <- start
			_, _ = decoder.Token() // Only the end of the input follows.
		}
		cancel(errors.New("the worker has stopped"))
	}()
	encoder := json.NewEncoder(output)
	send := func(message update) {
		if err := encoder.Encode(message); err != nil {
			cancel(err)
		}
	}
	err := runJob(ctx, cancel, definition, work, starts, send)
	if cause := context.Cause(ctx); cause != nil {
		return cause
	}
	return err
}

func runJob(ctx context.Context, abort context.CancelCauseFunc, definition Definition, work *job, starts <-chan time.Time, send func(update)) error {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: work.LogLevel})).With("part", work.PartIndex)
	g, viewerCount, err := newGenerator(work, logger)
	if err != nil {
		return err
	}
	g.Abort = abort
	addresses := g.Cluster.ListPublicAddresses()
	if err := checkCertificate(ctx, addresses[work.PartIndex%len(addresses)], g.viewerTLS); err != nil {
		return err
	}
	configureHeap(definition, len(g.Part.Viewers), work.HeapBytes)
	if g.driver, err = definition.NewDriver(ctx, &g.Environment); err != nil {
		return err
	}
	closeDriver := sync.OnceFunc(g.driver.Close)
	defer closeDriver()
	if err := g.fundAccounts(ctx, work.AccountCount-viewerCount); err != nil {
		return err
	}
	send(update{Phase: phaseFunded})
	if err := g.connectInitialViewers(ctx); err != nil {
		return err
	}
	send(update{Phase: phaseConnected})
	if err := g.driver.WaitReady(ctx); err != nil {
		return err
	}
	send(update{Phase: phaseReady})
	var start time.Time
	select {
	case <-ctx.Done():
		return ctx.Err()
	case start = <-starts:
	}
	stopProfile, err := startProfile(work.ProfilePath)
	if err != nil {
		return err
	}
	err = g.run(ctx, convertToMonotonic(start), func(second int, figures measure.Interval) { send(update{Second: second, Figures: &figures}) })
	if err := errors.Join(err, stopProfile()); err != nil {
		return err
	}
	closeDriver()
	send(update{Phase: phaseDrained})
	if err := g.checkAccounts(ctx); err != nil {
		return err
	}
	send(update{Result: g.Recorder.CopyMeasurements()})
	return nil
}

// convertToMonotonic returns the same instant with a monotonic clock reading, so
// that a step of the wall clock does not move the schedule.
func convertToMonotonic(instant time.Time) time.Time {
	now := time.Now()
	return now.Add(instant.Sub(now))
}

func startProfile(path string) (stop func() error, err error) {
	if path == "" {
		return func() error { return nil }, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error { pprof.StopCPUProfile(); return file.Close() }, nil
}
