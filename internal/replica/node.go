package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/novellastream/chunkpay/internal/replica/core"
	"github.com/novellastream/chunkpay/internal/replica/store"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
)

const (
	handoverTimeout = time.Second
	// closeTimeout bounds the wait for goroutines that a hung disk may block.
	closeTimeout           = 10 * time.Second
	freeSpaceCheckInterval = 500 * time.Millisecond
)

// Node hosts the replicas of one process. Its methods are safe for concurrent use.
type Node struct {
	config  Config
	store   *store.Store
	record  *store.Record
	groups  []*groupWorker
	metrics *metrics

	// mutex serializes the core. Whichever goroutine has an event steps the
	// core itself, which saves a hand-over per message. Apart from the logger, no
	// I/O and no caller's code runs under it.
	mutex sync.Mutex
	// core is nil once the node has stopped.
	core           *core.Core
	senders        map[NodeID]*sender
	flushScheduled bool
	gate           syncGate
	// gateTimer runs while gate holds the log's writes.
	gateTimer *time.Timer

	logTasks  *queue[func()]
	callbacks *queue[func()]

	// lifetime ends when the node stops, with the reason as its cause.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	goroutines  sync.WaitGroup
	closeOnce   func() error
}

// Start opens the data directory and joins the cluster. Snapshots load in the background.
func Start(config Config) (*Node, error) {
	if config.RuntimeDirectory != "" {
		if err := store.CheckRuntimeDirectory(config.RuntimeDirectory, config.Directory); err != nil {
			return nil, fmt.Errorf(`runtime_directory %w, so it could roll back with the data and hide a loss; choose a tmpfs, or "none"`, err)
		}
	}
	return startOnFS(config, vfs.Default)
}

func startOnFS(config Config, files vfs.FS) (*Node, error) {
	if config.ID == 0 {
		return nil, errors.New("node ID is 0")
	}
	if err := config.Layout.Validate(); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MinFreeSpace = cmp.Or(config.MinFreeSpace, DefaultMinFreeSpace)
	n := &Node{
		config: config, metrics: newMetrics(), senders: map[NodeID]*sender{},
		logTasks: newQueue[func()](), callbacks: newQueue[func()](),
	}
	n.lifetime, n.endLifetime = context.WithCancelCause(context.Background())
	n.gate.interval, n.gateTimer = config.RoundInterval, pacing.NewStoppedTimer(func() { n.step(n.updateGateLocked) })
	n.closeOnce = sync.OnceValue(n.shutDown)
	disk, recordedStamp, err := n.openStorage(files)
	if err != nil {
		return nil, err
	}
	for id := range GroupID(config.Layout.GroupCount) {
		worker := &groupWorker{machine: config.NewStateMachine(id), tasks: newQueue[func()]()}
		n.groups = append(n.groups, worker)
		n.goroutines.Go(func() { runTasks(worker.tasks) })
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.core = core.New(core.Config{
		ID: config.ID, Layout: config.Layout, Logger: config.Logger,
		RebuildDelay:    cmp.Or(config.RebuildDelay, DefaultRebuildDelay),
		SnapshotLogSize: cmp.Or(config.SnapshotLogSize, DefaultSnapshotLogSize),
		Random:          rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}, host{n}, disk, recordedStamp)
	n.goroutines.Go(func() { runTasks(n.logTasks) })
	n.goroutines.Go(func() { runTasks(n.callbacks) })
	n.goroutines.Go(func() { n.runPeriodically(core.TickInterval, func() { n.step(func() { n.core.Tick() }) }) })
	n.goroutines.Go(func() { n.runPeriodically(freeSpaceCheckInterval, n.checkFreeSpace) })
	n.goroutines.Go(n.verifyFiles)
	n.goroutines.Go(n.stopAtEndOfLifetime)
	return n, nil
}

func (n *Node) openStorage(files vfs.FS) (disk core.Disk, recordedStamp core.Stamp, err error) {
	config := &n.config
	n.store, disk, err = store.Open(store.Options{FS: files, Directory: config.Directory, Node: config.ID, Layout: config.Layout, Logger: config.Logger})
	if err != nil {
		return disk, recordedStamp, err
	}
	if config.RuntimeDirectory != "" {
		if n.record, recordedStamp, err = store.OpenRecord(config.RuntimeDirectory, config.Layout.ClusterID, config.ID); err != nil {
			config.Logger.Warn("runtime record is unavailable; each restart will need a leader or all replicas", "error", err)
		}
	}
	if config.Layout.ReplicaCount == 1 && disk.Stamp.Lineage == recordedStamp.Lineage && disk.Stamp.Sequence < recordedStamp.Sequence {
		err = errors.Join(fmt.Errorf(
			"%s ends at batch %d, but batch %d was synced, and no other replica has the rest; to accept the loss, delete %s",
			config.Directory, disk.Stamp.Sequence, recordedStamp.Sequence, n.record.Path()), n.store.Close(), n.record.Close())
	}
	return disk, recordedStamp, err
}

// step runs input on the core and carries out its effects. It reports false,
// without running input, if the node has stopped.
func (n *Node) step(input func()) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.core == nil {
		return false
	}
	input()
	n.core.Flush()
	return true
}

// runPeriodically calls action once in each interval, at the start of a round, when
// a process under load wakes up and sends anyway. It skips the periods that it misses.
func (n *Node) runPeriodically(interval time.Duration, action func()) {
	roundOffset := pacing.NewRoundSchedule(n.config.RoundInterval).Offset
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			action()
			delay := pacing.FindPeriodicDelay(time.Now().Add(-roundOffset), interval, n.config.RoundInterval)
			timer.Reset(max(delay, interval/2))
		case <-n.Done():
			return
		}
	}
}

func (n *Node) checkFreeSpace() {
	if freeSpace, err := n.store.GetFreeSpace(); err == nil {
		n.step(func() { n.core.SetDiskFull(freeSpace < n.config.MinFreeSpace) })
	}
}

// fail stops the node because of err.
func (n *Node) fail(err error) {
	if n.lifetime.Err() == nil {
		n.config.Logger.Error("replication failed", "error", err)
	}
	n.endLifetime(err)
}

// Done is closed when the node stops, by Close or because of a fatal error.
func (n *Node) Done() <-chan struct{} { return n.lifetime.Done() }

// Err returns the fatal error that stopped the node, or nil.
func (n *Node) Err() error {
	if err := context.Cause(n.lifetime); !errors.Is(err, ErrStopped) {
		return err
	}
	return nil
}

func (n *Node) stopAtEndOfLifetime() {
	<-n.Done()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.core.Stop()
	n.core = nil
	for _, worker := range n.groups {
		worker.leader.Store(0)
		worker.tasks.close()
	}
	for _, sender := range n.senders {
		sender.messages.close()
	}
	n.logTasks.close()
	n.callbacks.close()
}

// Close hands the node's groups over to peers, and then stops the node. When it
// returns nil, every callback has run.
func (n *Node) Close() error { return n.closeOnce() }

func (n *Node) shutDown() error {
	n.step(func() { n.core.BeginShutdown() })
	for deadline := time.Now().Add(handoverTimeout); time.Now().Before(deadline); time.Sleep(core.TickInterval / 5) {
		handingOver := false
		if n.step(func() { handingOver = n.core.IsHandingOver() }); !handingOver {
			break
		}
	}
	n.endLifetime(ErrStopped)
	closed := make(chan error, 1)
	go func() {
		n.goroutines.Wait()
		closed <- errors.Join(n.store.Close(), n.record.Close())
	}()
	select {
	case err := <-closed:
		return err
	case <-time.After(closeTimeout):
		return fmt.Errorf("node %d did not stop within %v; its disk may be hung", n.config.ID, closeTimeout)
	}
}
