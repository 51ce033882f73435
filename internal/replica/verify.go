package replica

import (
	"errors"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/replica/core"
	"github.com/novellastream/chunkpay/internal/replica/store"
)

const (
	verifyInterval = 10 * time.Second
	// verifyRate limits the mean rate of the reads, in bytes a second.
	verifyRate = 2 << 20
	// rewriteMargin covers the headers and the padding of the new segments, in bytes.
	rewriteMargin = 8 << 20
)

// verifyFiles reads the log and the snapshots in rotation, and replaces damaged ones from memory. Otherwise only
// a start would notice damage, by when it may have reached the disks of a majority.
func (n *Node) verifyFiles() {
	for sleep.For(n.lifetime, verifyInterval) == nil {
		n.verifyLog()
		for group := range GroupID(len(n.groups)) {
			n.verifySnapshot(group)
		}
	}
}

func (n *Node) waitAfterRead(size uint64) {
	_ = sleep.For(n.lifetime, time.Duration(size)*(time.Second/verifyRate)) // A stopped node runs no further task.
}

func (n *Node) verifyLog() {
	var extents []store.SegmentExtent
	if n.runLogTask("list the log", func() error { extents = n.store.ListNeededSegments(); return nil }) != nil {
		return
	}
	logSize := uint64(0)
	for _, extent := range extents {
		logSize += uint64(extent.Size)
	}
	for _, extent := range extents {
		if n.lifetime.Err() != nil {
			return
		}
		if err := n.store.VerifySegment(extent); errors.Is(err, store.ErrDamagedFile) {
			n.repairLog(extent.Number, logSize, err)
		}
		n.waitAfterRead(uint64(extent.Size))
	}
}

func (n *Node) repairLog(damagedNumber, logSize uint64, damage error) {
	if freeSpace, err := n.store.GetFreeSpace(); err == nil && freeSpace < logSize+rewriteMargin {
		n.config.Logger.Error("log is not rewritten, because the disk is full", "free_bytes", freeSpace, "error", damage)
		return
	}
	_ = n.runLogTask("rewrite the damaged log", func() error { // An error stops the node.
		isRewritten, err := n.store.RewriteLog(damagedNumber)
		if isRewritten {
			n.config.Logger.Error("damaged log was rewritten from memory; check the disk", "error", damage)
		}
		return err
	})
}

func (n *Node) verifySnapshot(group GroupID) {
	var file core.SnapshotFile
	if n.step(func() { file = n.core.GetSnapshotFile(group) }); file == (core.SnapshotFile{}) {
		return
	}
	if err := n.store.VerifySnapshot(file); errors.Is(err, store.ErrDamagedFile) {
		n.step(func() { n.core.ReplaceSnapshotFile(group, file, err) })
	}
	n.waitAfterRead(file.Size)
}
