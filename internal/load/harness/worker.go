package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/sys/filelimit"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/report"
	"github.com/novellastream/chunkpay/internal/load/schedule"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

const (
	// maxFilesPerProcess caps the open-file limit from which processes are counted.
	// It also keeps a gateway's connections near the 16,384 ephemeral ports that
	// some systems have for one destination.
	maxFilesPerProcess = 20_000
	// fileUsePercent leaves files for uneven parts, cheaters' devices and exits in progress.
	fileUsePercent = 75
	// maxProcessesPerGateway is the size of a host's pool in a full-size run.
	maxProcessesPerGateway = 8
	// startDelay lets every generator learn the start time before it arrives.
	startDelay = 200 * time.Millisecond
)

// Options configure Run. Only Driver and Workload are required.
type Options struct {
	Driver Definition
	// Workload is scaled by Run, with Scale or else 1.
	Workload *workload.Workload
	Scale    float64
	// AccountCount is the total to which idle funded accounts fill the ledger.
	AccountCount int

	// Cluster is a running cluster to drive. If it is nil, Run starts one from Launch.
	Cluster *config.Cluster
	// Launch.GatewayCount defaults to what the audience needs. Launch.Executable
	// also runs the generators.
	Launch cluster.Options

	// WorkerCount workers, on any hosts, share one run on Cluster. All need the same
	// options but for WorkerIndex, and StartTime is then required.
	WorkerIndex, WorkerCount int
	// StartTime is second 0. The default is the end of set-up.
	StartTime time.Time
	// GeneratorCount is the number of generator processes of each worker. The
	// default is the fewest that the open-file limit allows.
	GeneratorCount int
	// GeneratorArguments are added to the command line of each generator.
	GeneratorArguments []string
	// ProfilePath receives a CPU profile of the worker's first generator.
	ProfilePath string
	// LogLevel applies to the generators' logs, on standard error.
	LogLevel slog.Level

	// OnEvent receives the steps of set-up and drain, and each fault. OnSecond
	// receives this worker's figures, soon after each second. Both may be nil, and
	// are called from several goroutines.
	OnEvent  func(message string)
	OnSecond func(report.Second)
}

// worker is the state of one call of Run.
type worker struct {
	Options
	// launched is nil if the cluster was already running.
	launched *cluster.Cluster
	recorder *measure.Recorder
	// heapBytes is the memory for all of the generators.
	heapBytes int
}

// Run performs this worker's share of a run and returns its report. Violations
// are in the report, and are not errors. If the audit cannot be run, or a process
// of a launched cluster crashed, Run returns both the report and an error.
func Run(ctx context.Context, options Options) (result *report.Report, err error) {
	w := &worker{Options: options}
	if err := w.applyDefaults(); err != nil {
		return nil, err
	}
	if w.Cluster == nil {
		w.announcef("starting a cluster with %d gateways of %d processes", w.Launch.GatewayCount, w.Launch.ProcessesPerGateway)
		if w.launched, err = cluster.Start(ctx, w.Launch); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, w.launched.Stop()) }()
		w.Cluster = w.launched.Config
	}
	w.recorder = measure.NewRecorder(w.Workload.SecondCount())
	run := describeService(w.Cluster, w.listServiceProcesses())
	run.Driver, run.Workload, run.Scale = w.Driver.Name, w.Workload, w.Scale
	run.WorkerCount, run.WorkerIndexes = w.WorkerCount, []int{w.WorkerIndex}
	if run.StartedAt, err = w.runGenerators(ctx); err != nil {
		return nil, err
	}
	if w.WorkerIndex == 0 {
		err = w.auditLedger(ctx)
	}
	return report.Build(run, w.recorder.CopyMeasurements()), err
}

func (w *worker) applyDefaults() (err error) {
	w.Scale, w.WorkerCount = cmp.Or(w.Scale, 1), cmp.Or(w.WorkerCount, 1)
	if w.Workload, err = w.Workload.Scale(w.Scale); err != nil {
		return err
	}
	if !w.Driver.SupportsLinger {
		for index := range w.Workload.UploadClasses {
			w.Workload.UploadClasses[index].MeanLinger = 0
		}
	}
	switch {
	case w.WorkerIndex < 0 || w.WorkerIndex >= w.WorkerCount:
		return fmt.Errorf("worker index is %d, expected 0 to the worker count %d minus 1", w.WorkerIndex, w.WorkerCount)
	case w.WorkerCount > 1 && (w.Cluster == nil || w.StartTime.IsZero()):
		return fmt.Errorf("%d workers need a running cluster (--dir) and a common start time (--start-at)", w.WorkerCount)
	case min(w.AccountCount, w.GeneratorCount, w.Launch.BrokerCount, w.Launch.GatewayCount) < 0:
		return fmt.Errorf("counts of accounts (%d), generators (%d), brokers (%d) and gateways (%d) must not be negative",
			w.AccountCount, w.GeneratorCount, w.Launch.BrokerCount, w.Launch.GatewayCount)
	case !w.StartTime.IsZero():
		if err := checkStartTime(w.StartTime); err != nil {
			return err
		}
	}
	if w.Launch.Executable == "" {
		if w.Launch.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if w.heapBytes, err = w.planMemory(); err != nil {
		return err
	}
	fileLimit, err := filelimit.Read()
	if err != nil {
		return err
	}
	filesPerProcess := max(min(fileLimit, maxFilesPerProcess)*fileUsePercent/100, 1)
	peakCount := schedule.Build(w.Workload).PeakCount
	processCount := 1 + peakCount/filesPerProcess
	// Two gateways let viewers survive the loss of one.
	w.Launch.GatewayCount = cmp.Or(w.Launch.GatewayCount, max(1+(processCount-1)/maxProcessesPerGateway, 2))
	w.Launch.ProcessesPerGateway = cmp.Or(w.Launch.ProcessesPerGateway, 1+(processCount-1)/w.Launch.GatewayCount)
	if w.Driver.UsesOneGenerator != nil && w.Driver.UsesOneGenerator(w.Workload) {
		w.GeneratorCount = cmp.Or(w.GeneratorCount, 1)
	}
	w.GeneratorCount = cmp.Or(w.GeneratorCount, 1+peakCount*w.Driver.FilesPerViewer/w.WorkerCount/filesPerProcess)
	for _, event := range w.Workload.Events {
		w.Launch.Partitionable = w.Launch.Partitionable || event.Action == workload.Isolate
	}
	return nil
}

func (w *worker) announcef(format string, arguments ...any) {
	if w.OnEvent != nil {
		w.OnEvent(fmt.Sprintf(format, arguments...))
	}
}

// listServiceProcesses returns none if there are several workers, which could
// share a host. SampleService measures the service then.
func (w *worker) listServiceProcesses() map[int]config.Identity {
	if w.WorkerCount > 1 {
		return map[int]config.Identity{}
	}
	return findServiceProcesses(w.Cluster.Directory)
}

// runGenerators runs the generator processes to their end, with the faults and
// the sampling beside them, and returns the time of second 0.
func (w *worker) runGenerators(ctx context.Context) (start time.Time, err error) {
	// The run ID makes the accounts of each run new, and is the same on all workers.
	runID := strconv.FormatInt(cmp.Or(w.StartTime, time.Now()).UnixMilli(), 36)
	ctx, cancel := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	defer func() {
		if err != nil {
			cancel()
		}
		// A generator's own error explains the cancellation that others report.
		err = cmp.Or(group.Wait(), err)
		cancel()
	}()
	generators := newGeneratorSet(w)
	for index := range w.GeneratorCount {
		work := &job{
			Workload: w.Workload, Directory: w.Cluster.Directory, RunID: runID, AccountCount: w.AccountCount, LogLevel: w.LogLevel,
			PartIndex: w.WorkerIndex*w.GeneratorCount + index, PartCount: w.WorkerCount * w.GeneratorCount,
			HeapBytes: w.heapBytes / w.GeneratorCount,
		}
		if index == 0 {
			work.ProfilePath = w.ProfilePath
		}
		if err := generators.startProcess(ctx, group, work); err != nil {
			return start, err
		}
	}
	select {
	case <-ctx.Done():
		return start, ctx.Err()
	case <-generators.ready:
	}
	start = cmp.Or(w.StartTime, time.Now().Add(startDelay))
	if err := checkStartTime(start); err != nil {
		w.announcef("set-up took too long, which the generator lag will show: %v", err)
	}
	if err := generators.sendStartTime(start); err != nil {
		return start, err
	}
	monotonicStart := convertToMonotonic(start)
	w.recorder.SetStart(monotonicStart)
	group.Go(func() error {
		return sampleUsage(ctx, w.recorder, monotonicStart, w.Workload.SecondCount(), func() map[int]config.Identity {
			processes := w.listServiceProcesses()
			for _, processID := range generators.processIDs {
				processes[processID] = config.Identity{Role: roleGenerator}
			}
			return processes
		})
	})
	serviceProcesses := w.listServiceProcesses()
	group.Go(func() error {
		return sampleGateways(ctx, w.recorder, w.Cluster, serviceProcesses, monotonicStart, w.Workload.SecondCount())
	})
	for _, event := range w.Workload.Events {
		if event.Type == workload.Fault {
			group.Go(func() error { return w.injectFault(ctx, event, monotonicStart.Add(event.At.Duration())) })
		}
	}
	return start, nil
}

func (w *worker) injectFault(ctx context.Context, event workload.Event, at time.Time) error {
	if w.launched == nil {
		w.announcef("operator: %s %s at %s (second %v) for %v s", event.Action, event.Target, at.Format(time.RFC3339), event.At, event.For)
		return nil
	}
	return w.launched.InjectFault(ctx, cluster.Fault{
		Action: string(event.Action), Target: string(event.Target), StartTime: at, Duration: event.For.Duration(),
		OnStart: func(targets []config.Identity) {
			w.announcef("fault: %s %v for %v s", event.Action, targets, event.For)
		},
	})
}

// auditLedger adds the ledger's own check of conservation and of its replicas.
func (w *worker) auditLedger(ctx context.Context) error {
	adminClient, err := newAdminClient(w.Cluster)
	if err != nil {
		return err
	}
	audit, err := adminClient.RunAudit(ctx)
	if err != nil {
		return fmt.Errorf("audit the ledger: %w", err)
	}
	w.recorder.Merge(&measure.Measurements{AccountCount: &audit.AccountCount})
	if !audit.Balanced {
		w.recorder.AddViolation(measure.Unbalanced, "the ledger's audit failed: %q", audit.Violations)
	}
	return nil
}
