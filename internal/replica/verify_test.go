package replica

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

// damageOpenFiles flips a bit in each file of a subdirectory, without replacing the file.
func (c *testCluster) damageOpenFiles(disk vfs.FS, subdirectory string) {
	const offset = 30
	for _, name := range testutil.Must(disk.List(disk.PathJoin(testDataDirectory, subdirectory))) {
		file, content := testutil.Must(disk.OpenReadWrite(disk.PathJoin(testDataDirectory, subdirectory, name), vfs.WriteCategoryUnspecified)), make([]byte, 1)
		if _, err := file.ReadAt(content, offset); err == nil {
			testutil.Must(file.WriteAt([]byte{content[0] ^ 4}, offset))
		}
		c.requireNoError(errors.Join(file.Sync(), file.Close()))
	}
}

func hasIntactFiles(n *Node) bool {
	var failures []error
	_ = n.runLogTask("verify the log", func() error { // A stopped node fails the later reads.
		for _, extent := range n.store.ListNeededSegments() {
			failures = append(failures, n.store.VerifySegment(extent))
		}
		return nil
	})
	for group := range GroupID(len(n.groups)) {
		var file core.SnapshotFile
		n.step(func() { file = n.core.GetSnapshotFile(group) })
		failures = append(failures, n.store.ReadSnapshot(file, func(io.Reader) error { return nil }))
	}
	return errors.Join(failures...) == nil
}

func TestRunningNodesReplaceTheirDamagedFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(3, 3, 3))
	c.writeValues(60)
	for id, server := range c.servers {
		c.waitUntil("the node has snapshots", func() bool {
			return !slices.ContainsFunc(c.getNode(id).Status().Groups, func(status GroupStatus) bool { return status.SnapshotIndex == 0 })
		})
		c.damageOpenFiles(server.disk, "snapshots")
		c.damageOpenFiles(server.disk, "log")
	}
	for id := range c.servers {
		c.waitUntil("the node has intact files", func() bool { return hasIntactFiles(c.getNode(id)) })
	}
	// These writes follow the one that names the new snapshots.
	c.writeValues(5)
	c.waitForVoters(1, 2, 3)
	for id := range c.servers {
		c.killNode(id)
	}
	for id := range c.servers {
		c.startNode(id)
	}
	c.checkValues()
}

func TestDamagedSnapshotThatCannotBeReplacedIsReported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(1, 3, 3))
	c.writeValues(60)
	c.waitUntil("the node has a snapshot", func() bool { return c.getNode(1).Status().Groups[0].SnapshotIndex > 0 })
	disk := c.servers[1].disk
	c.requireNoError(disk.RemoveAll(disk.PathJoin(testDataDirectory, "snapshots")))
	c.waitForReason(1, "snapshot is damaged")
}
