package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
)

const purgePollInterval = 100 * time.Millisecond

// Purge removes from the node's files every entry that was stored before the call,
// and every earlier snapshot that such an entry changed. It takes a snapshot of each
// group, so it waits for groups without a leader. Calls must not be concurrent.
func (n *Node) Purge(ctx context.Context) error {
	defer n.logTasks.add(n.store.CancelPurge)
	var snapshotIndexes []uint64
	if err := n.runLogTask("purge the log", func() (err error) {
		snapshotIndexes, err = n.store.BeginPurge()
		return err
	}); err != nil {
		return err
	}
	n.step(func() { n.core.RequireSnapshots(snapshotIndexes) })
	for sleep.For(ctx, purgePollInterval) == nil {
		var isFinished bool
		if err := n.runLogTask("purge the log", func() (err error) {
			isFinished, err = n.store.FinishPurge()
			return err
		}); err != nil || isFinished {
			return err
		}
	}
	return fmt.Errorf("wait for snapshots at the indexes %v: %w", snapshotIndexes, ctx.Err())
}

// runLogTask runs task between two writes of the log. Its error stops the node, as that of a write does.
func (n *Node) runLogTask(description string, task func() error) error {
	finished := make(chan struct{})
	n.logTasks.add(func() {
		if err := task(); err != nil {
			n.fail(fmt.Errorf("%s: %w", description, err))
		} else {
			close(finished)
		}
	})
	select {
	case <-finished:
		return nil
	case <-n.Done():
		return ErrStopped
	}
}
