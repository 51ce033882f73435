package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	testTimeout       = time.Minute
	testDataDirectory = "/data"
)

// listMachine is a state machine that keeps the first 8 bytes of each entry.
type listMachine struct {
	values []uint64
	// loadGate, if set, blocks Reset until it is closed.
	loadGate chan struct{}
}

func (m *listMachine) Apply(_ uint64, entry []byte, _ any) error {
	if len(entry) < 8 {
		return fmt.Errorf("entry has %d bytes, expected at least 8", len(entry))
	}
	m.values = append(m.values, binary.LittleEndian.Uint64(entry))
	return nil
}

func (m *listMachine) Snapshot() io.WriterTo { return &listMachine{values: m.values} }

func (m *listMachine) WriteTo(output io.Writer) (int64, error) {
	return int64(8 * len(m.values)), binary.Write(output, binary.LittleEndian, m.values)
}

func (m *listMachine) Restore(input io.Reader) error {
	content, err := io.ReadAll(input)
	m.values = nil
	for value := range slices.Chunk(content, 8) {
		m.values = append(m.values, binary.LittleEndian.Uint64(value))
	}
	return err
}

func (m *listMachine) LacksFiles() bool { return false }

func (m *listMachine) Reset() {
	if m.loadGate != nil {
		<-m.loadGate
	}
	m.values = nil
}

// testServer is the machine of one node: its listener, its disk and its process.
type testServer struct {
	listener net.Listener
	disk     *vfs.MemFS
	// diskGate blocks every sync while it is write-locked.
	diskGate sync.RWMutex
	// realDirectory, if set, replaces disk with a directory of the real file system.
	realDirectory string
	// loadGates holds the loadGate of each group at the next start.
	loadGates map[GroupID]chan struct{}
	node      *Node
	machines  []*listMachine
}

// testCluster runs real nodes over loopback TCP, on in-memory disks.
type testCluster struct {
	t      testing.TB
	config Config
	// mutex guards servers and each server's node.
	mutex   sync.Mutex
	servers map[NodeID]*testServer
	// acknowledged lists, by group, the values whose proposal succeeded.
	acknowledged [][]uint64
	lastValue    uint64
}

func newLayout(groupCount, replicaCount, memberCount int) Layout {
	layout := Layout{ClusterID: 7, GroupCount: groupCount, ReplicaCount: replicaCount}
	for index := range memberCount {
		layout.Members = append(layout.Members, Member{ID: NodeID(index + 1)})
	}
	return layout
}

func newCluster(t testing.TB, layout Layout) *testCluster {
	c := &testCluster{t: t, servers: map[NodeID]*testServer{}, acknowledged: make([][]uint64, layout.GroupCount)}
	c.config = Config{
		Layout: layout, Directory: testDataDirectory, RuntimeDirectory: t.TempDir(), Dial: c.dial,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), SnapshotLogSize: 4096, RebuildDelay: 2 * time.Second,
		RoundInterval: 10 * time.Millisecond,
	}
	for _, member := range layout.Members {
		server := c.addServer(member.ID)
		directory := t.TempDir()
		c.requireNoError(Format(directory, member.ID, layout))
		_, err := vfs.Clone(vfs.Default, server.disk, directory, testDataDirectory, vfs.CloneSync)
		c.requireNoError(err)
	}
	return c
}

func startCluster(t testing.TB, layout Layout) *testCluster {
	c := newCluster(t, layout)
	for _, member := range layout.Members {
		c.startNode(member.ID)
	}
	return c
}

func (c *testCluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) addServer(id NodeID) *testServer {
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	c.requireNoError(err)
	server := &testServer{listener: listener, disk: vfs.NewCrashableMem()}
	c.mutex.Lock()
	c.servers[id] = server
	c.mutex.Unlock()
	var handlers sync.WaitGroup
	handlers.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if node := c.getNode(id); node != nil {
				handlers.Go(func() { node.ServeConn(conn) })
			} else {
				closeNow(conn)
			}
		}
	})
	c.t.Cleanup(func() {
		c.killNode(id)
		c.requireNoError(listener.Close())
		handlers.Wait()
	})
	return server
}

func (c *testCluster) dial(ctx context.Context, peer NodeID) (net.Conn, error) {
	c.mutex.Lock()
	server := c.servers[peer]
	c.mutex.Unlock()
	if server == nil {
		return nil, os.ErrNotExist
	}
	return new(net.Dialer).DialContext(ctx, "tcp", server.listener.Addr().String())
}

func (c *testCluster) getNode(id NodeID) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if server := c.servers[id]; server != nil {
		return server.node
	}
	return nil
}

func (c *testCluster) setNode(id NodeID, node *Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.servers[id].node = node
}

func (c *testCluster) startNode(id NodeID) {
	c.t.Helper()
	server, config := c.servers[id], c.config
	server.machines = nil
	config.ID, config.Logger = id, config.Logger.With("node", id)
	config.NewStateMachine = func(group GroupID) StateMachine {
		server.machines = append(server.machines, &listMachine{loadGate: server.loadGates[group]})
		return server.machines[len(server.machines)-1]
	}
	var files vfs.FS = errorfs.Wrap(server.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			server.diskGate.RLock()
			defer server.diskGate.RUnlock()
		}
		return nil
	}))
	if server.realDirectory != "" {
		files, config.Directory = vfs.Default, server.realDirectory
	}
	node, err := startOnFS(config, files)
	c.requireNoError(err)
	c.setNode(id, node)
}

// killNode stops a node without a hand-over, and drops its unsynced writes.
func (c *testCluster) killNode(id NodeID) {
	if node := c.getNode(id); node != nil {
		node.endLifetime(ErrStopped)
		node.mutex.Lock() // waits for the step in progress
		disk := c.copyDisk(id)
		node.mutex.Unlock()
		c.requireNoError(node.Close())
		c.setNode(id, nil)
		c.servers[id].disk = disk
	}
}

// cutPower is killNode with the loss of the runtime record.
func (c *testCluster) cutPower(id NodeID) {
	c.killNode(id)
	c.requireNoError(RemoveRuntimeRecord(c.config.RuntimeDirectory, c.config.Layout.ClusterID, id))
}

func (c *testCluster) copyDisk(id NodeID) *vfs.MemFS {
	return c.servers[id].disk.CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for id := range c.servers {
				if node := c.getNode(id); node != nil {
					c.t.Logf("%+v", node.Status())
				}
			}
			c.t.Fatalf("timeout after %v: %s", testTimeout, description)
		}
	}
}

// findLeader returns the running node that serves group, or 0.
func (c *testCluster) findLeader(group GroupID) NodeID {
	for id := range c.servers {
		if node := c.getNode(id); node != nil && node.Leader(group) == id {
			return id
		}
	}
	return 0
}

func (c *testCluster) waitForLeader(group GroupID) (leader NodeID) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("group %d has a leader", group), func() bool { leader = c.findLeader(group); return leader != 0 })
	return leader
}

func proposeAndWait(node *Node, group GroupID, data []byte) error {
	result := make(chan error, 1)
	node.Propose(group, Proposal{Data: data, Done: func(err error) { result <- err }})
	return <-result
}

// writeValues commits count new values in every group.
func (c *testCluster) writeValues(count int) {
	c.t.Helper()
	for group := range GroupID(len(c.acknowledged)) {
		expectedCount := len(c.acknowledged[group]) + count
		c.waitUntil(fmt.Sprintf("group %d commits %d values", group, count), func() bool {
			for node := c.getNode(c.findLeader(group)); node != nil && len(c.acknowledged[group]) < expectedCount; {
				c.lastValue++
				if proposeAndWait(node, group, binary.LittleEndian.AppendUint64(nil, c.lastValue)) != nil {
					return false
				}
				c.acknowledged[group] = append(c.acknowledged[group], c.lastValue)
			}
			return len(c.acknowledged[group]) == expectedCount
		})
	}
}

// checkValues fails unless a read of each group returns all acknowledged values.
func (c *testCluster) checkValues() {
	c.t.Helper()
	for group := range GroupID(len(c.acknowledged)) {
		var values []uint64
		c.waitUntil(fmt.Sprintf("group %d serves a read", group), func() bool {
			leader, result := c.waitForLeader(group), make(chan error, 1)
			c.getNode(leader).Read(group, func(err error) {
				if err == nil {
					values = c.servers[leader].machines[group].values
				}
				result <- err
			})
			return <-result == nil
		})
		for _, value := range c.acknowledged[group] {
			if !slices.Contains(values, value) {
				c.t.Fatalf("group %d lost the acknowledged value %d", group, value)
			}
		}
	}
}

// waitForVoters waits until exactly the given nodes vote in every group, and
// each of them has applied all acknowledged values.
func (c *testCluster) waitForVoters(voters ...NodeID) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("nodes %v are current voters", voters), func() bool {
		for _, id := range voters {
			for _, status := range c.getNode(id).Status().Groups {
				if !slices.Equal(status.Voters, voters) || status.WaitReason != "" || c.inspectValues(id, status.Group) != nil {
					return false
				}
			}
		}
		return true
	})
}

func (c *testCluster) inspectValues(id NodeID, group GroupID) error {
	result := make(chan error, 1)
	c.getNode(id).Inspect(group, func(_ uint64, err error) {
		for _, value := range c.acknowledged[group] {
			if err == nil && !slices.Contains(c.servers[id].machines[group].values, value) {
				err = errors.New("an acknowledged value is missing")
			}
		}
		result <- err
	})
	return <-result
}
