package replica

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/replica/core"
)

// groupWorker owns the state machine of one group.
type groupWorker struct {
	tasks              *queue[func()]
	leader             atomic.Uint32
	pendingInspections atomic.Int32

	// Apart from LacksFiles, only tasks use the fields below.
	machine      StateMachine
	appliedIndex uint64
	// snapshotWriter counts the WriteTo in progress.
	snapshotWriter sync.WaitGroup
}

// host implements core.Host. The core calls it under the node's mutex, so each
// method only hands work to another goroutine.
type host struct{ *Node }

func (h host) WriteLog(stamp core.Stamp, writes []core.Write, done func()) {
	h.logTasks.add(func() {
		start := time.Now()
		err := h.store.Write(stamp, writes)
		if err == nil {
			err = h.record.Write(stamp)
		}
		if err != nil {
			h.fail(fmt.Errorf("write log batch %d: %w", stamp.Sequence, err))
			return
		}
		h.metrics.logSyncSeconds.Observe(time.Since(start).Seconds())
		h.step(done)
	})
}

func (h host) Apply(group GroupID, batch *core.Batch, done func()) {
	worker := h.groups[group]
	worker.tasks.add(func() {
		if h.lifetime.Err() != nil {
			batch.Abort()
			return
		}
		if err := batch.Run(worker.machine); err != nil {
			h.fail(fmt.Errorf("group %d: %w", group, err))
			batch.Abort()
			return
		}
		worker.appliedIndex = max(worker.appliedIndex, batch.LastIndex())
		h.step(done)
	})
}

func (h host) LoadSnapshot(group GroupID, snapshot core.Snapshot, done func(error)) {
	worker := h.groups[group]
	worker.tasks.add(func() {
		if worker.snapshotWriter.Wait(); h.lifetime.Err() != nil {
			return
		}
		var err error
		if snapshot.File == (core.SnapshotFile{}) {
			worker.machine.Reset()
		} else {
			err = h.store.ReadSnapshot(snapshot.File, worker.machine.Restore)
		}
		if err != nil && !errors.Is(err, core.ErrCorruptSnapshot) {
			h.fail(fmt.Errorf("group %d: restore the snapshot at index %d: %w", group, snapshot.Index, err))
			return
		}
		worker.appliedIndex = snapshot.Index
		h.step(func() { done(err) })
	})
}

func (h host) SaveSnapshot(group GroupID, done func(core.SnapshotFile, error)) {
	worker := h.groups[group]
	worker.tasks.add(func() {
		if h.lifetime.Err() != nil {
			return
		}
		start := time.Now()
		view := worker.machine.Snapshot()
		worker.snapshotWriter.Add(1)
		h.goroutines.Go(func() {
			file, err := h.store.SaveSnapshot(view)
			worker.snapshotWriter.Done()
			h.metrics.snapshotSaveSeconds.Observe(time.Since(start).Seconds())
			h.step(func() { done(file, err) })
		})
	})
}

func (h host) LacksFiles(group GroupID) bool { return h.groups[group].machine.LacksFiles() }

func (h host) RemoveSnapshot(file core.SnapshotFile) {
	h.goroutines.Go(func() {
		if err := h.store.RemoveSnapshot(file); err != nil {
			h.config.Logger.Warn("obsolete snapshot stays until the next start", "error", err)
		}
	})
}

func (h host) Send(to NodeID, messages []core.Message) {
	s := h.senders[to]
	if s == nil {
		s = &sender{node: h.Node, peer: to, messages: newQueue[core.Message]()}
		h.senders[to] = s
		h.goroutines.Go(s.run)
	}
	s.enqueue(messages)
}

func (h host) SendSnapshot(offer core.SnapshotOffer, done func(error)) {
	h.goroutines.Go(func() {
		err := h.streamSnapshot(offer)
		h.step(func() { done(err) })
	})
}

func (h host) Complete(done func(error), err error) { h.callbacks.add(func() { done(err) }) }

func (h host) SetLeader(group GroupID, leader NodeID) {
	h.groups[group].leader.Store(uint32(leader))
	if h.config.OnLeaderChange != nil {
		isHandover := leader == h.config.ID && h.core.WasHandedOver(group)
		h.callbacks.add(func() { h.config.OnLeaderChange(group, leader, isHandover) })
	}
}
