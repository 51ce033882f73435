package replica

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
)

func TestAcknowledgedEntriesSurvivePowerLossOfAllNodes(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprintf("%d replicas", replicaCount), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, newLayout(3, replicaCount, replicaCount))
			for range 2 {
				c.writeValues(60)
				for id := range c.servers {
					c.cutPower(id)
				}
				for id := range c.servers {
					c.startNode(id)
				}
				c.checkValues()
			}
		})
	}
}

func TestLeadershipIsSpreadAndHandedOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(6, 3, 3))
	c.waitUntil("each node leads 2 groups", func() bool {
		counts := map[NodeID]int{}
		for group := range GroupID(6) {
			counts[c.findLeader(group)]++
		}
		return counts[1] == 2 && counts[2] == 2 && counts[3] == 2
	})
	c.writeValues(5)
	c.requireNoError(c.getNode(1).Close())
	if err := proposeAndWait(c.getNode(1), 0, make([]byte, 8)); !errors.Is(err, ErrStopped) {
		t.Errorf("proposal on a closed node returned %v, expected %v", err, ErrStopped)
	}
	c.writeValues(5)
	c.checkValues()
}

func TestLeadershipReturnsOnlyAfterEveryGroupHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(6, 3, 3))
	c.writeValues(5)
	c.killNode(3)
	gate := make(chan struct{})
	openGate := sync.OnceFunc(func() { close(gate) })
	defer openGate()
	c.servers[3].loadGates = map[GroupID]chan struct{}{0: gate}
	c.writeValues(5)
	c.startNode(3)
	countGroups := func(matches func(GroupStatus) bool) int {
		return len(slices.DeleteFunc(c.getNode(3).Status().Groups, func(group GroupStatus) bool { return !matches(group) }))
	}
	isLeading := func(group GroupStatus) bool { return group.Serving }
	c.waitUntil("five groups have caught up", func() bool { return countGroups(func(group GroupStatus) bool { return group.WaitReason == "" }) == 5 })
	// A transfer for preference starts within a second. An election, on a busy machine, may
	// still choose node 3, but not for both of the groups that prefer it.
	time.Sleep(2 * time.Second)
	if count := countGroups(isLeading); count >= 2 {
		t.Errorf("node 3 leads %d groups while it loads another", count)
	}
	openGate()
	c.waitUntil("node 3 leads its share", func() bool { return countGroups(isLeading) == 2 })
}

func TestInvalidProposalsAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(1, 3, 3))
	leader := c.waitForLeader(0)
	c.waitUntil("a follower names the leader", func() bool {
		var notLeader NotLeaderError
		leader = c.waitForLeader(0)
		return errors.As(proposeAndWait(c.getNode(leader%3+1), 0, make([]byte, 8)), &notLeader) && notLeader.Leader == leader
	})
	for _, testCase := range []struct {
		group           GroupID
		size            int
		expectedMessage string
	}{{0, 0, "entry size 0"}, {0, MaxEntrySize + 1, "entry size 4194305"}, {1, 8, "group 1 does not exist"}} {
		if err := proposeAndWait(c.getNode(leader), testCase.group, make([]byte, testCase.size)); err == nil || !strings.Contains(err.Error(), testCase.expectedMessage) {
			t.Errorf("proposal returned %v, expected %q", err, testCase.expectedMessage)
		}
	}
	c.waitUntil("an entry of the maximum size commits", func() bool {
		return proposeAndWait(c.getNode(c.waitForLeader(0)), 0, make([]byte, MaxEntrySize)) == nil
	})
}

// rewriteFiles replaces each file of one subdirectory with the result of modify.
func (c *testCluster) rewriteFiles(disk vfs.FS, subdirectory string, modify func([]byte) []byte) {
	directory := disk.PathJoin(testDataDirectory, subdirectory)
	names, err := disk.List(directory)
	c.requireNoError(err)
	for _, name := range names {
		input, err := disk.Open(disk.PathJoin(directory, name))
		c.requireNoError(err)
		content, err := io.ReadAll(input)
		if c.requireNoError(errors.Join(err, input.Close())); len(content) == 0 {
			continue
		}
		output, err := disk.Create(disk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		c.requireNoError(err)
		_, err = output.Write(modify(content))
		c.requireNoError(errors.Join(err, output.Close()))
	}
}

func TestDamagedNodeIsRebuilt(t *testing.T) {
	t.Parallel()
	flipBit := func(content []byte) []byte { content[len(content)/2] ^= 4; return content }
	truncate := func(content []byte) []byte { return content[:len(content)/2] }
	for name, damage := range map[string]func(c *testCluster, server *testServer, oldDisk *vfs.MemFS){
		"empty disk":    func(_ *testCluster, server *testServer, _ *vfs.MemFS) { server.disk = vfs.NewCrashableMem() },
		"old disk":      func(_ *testCluster, server *testServer, oldDisk *vfs.MemFS) { server.disk = oldDisk },
		"flipped log":   func(c *testCluster, server *testServer, _ *vfs.MemFS) { c.rewriteFiles(server.disk, "log", flipBit) },
		"truncated log": func(c *testCluster, server *testServer, _ *vfs.MemFS) { c.rewriteFiles(server.disk, "log", truncate) },
		"flipped snapshot": func(c *testCluster, server *testServer, _ *vfs.MemFS) {
			c.rewriteFiles(server.disk, "snapshots", flipBit)
		},
		"truncated snapshot": func(c *testCluster, server *testServer, _ *vfs.MemFS) {
			c.rewriteFiles(server.disk, "snapshots", truncate)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, newLayout(3, 3, 3))
			c.writeValues(5)
			oldDisk := c.copyDisk(2)
			c.writeValues(60)
			c.waitUntil("node 2 has snapshots", func() bool {
				return !slices.ContainsFunc(c.getNode(2).Status().Groups, func(status GroupStatus) bool { return status.SnapshotIndex == 0 })
			})
			c.writeValues(5)
			c.killNode(2)
			damage(c, c.servers[2], oldDisk)
			c.startNode(2)
			c.writeValues(5)
			c.waitForVoters(1, 2, 3)
			c.killNode(1)
			c.writeValues(5)
			c.checkValues()
		})
	}
}

func (c *testCluster) waitForReason(id NodeID, reason string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d waits with reason %q", id, reason), func() bool {
		return strings.Contains(c.getNode(id).Status().Groups[0].WaitReason, reason)
	})
}

func TestOldDiskDoesNotFormQuorumWithLaggingReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(1, 3, 3))
	c.writeValues(5)
	c.waitForVoters(1, 2, 3)
	c.killNode(3)
	oldDisk := c.copyDisk(2)
	c.writeValues(5)
	c.killNode(1)
	c.killNode(2)
	c.servers[2].disk = oldDisk
	c.startNode(2)
	c.startNode(3)
	c.waitForReason(2, "the disk may be old; waiting for a leader, or for nodes [1] to answer")
	c.waitUntil("node 3 campaigns", func() bool { return c.getNode(3).Status().Groups[0].Role == "candidate" })
	c.startNode(1)
	c.checkValues()
}

func TestOnlyReplicaRefusesOldDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(1, 1, 1))
	c.writeValues(1)
	oldDisk := c.copyDisk(1)
	c.writeValues(1)
	c.killNode(1)
	config := c.config
	config.ID = 1
	if _, err := startOnFS(config, oldDisk); !strings.Contains(fmt.Sprint(err), "to accept the loss") {
		t.Errorf("start from an old disk returned %v, expected a refusal", err)
	}
}

func TestRestartedMajorityServesWithRuntimeRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(2, 3, 3))
	c.writeValues(5)
	c.waitForVoters(1, 2, 3)
	for id := range c.servers {
		c.requireNoError(c.getNode(id).Close())
		c.setNode(id, nil)
	}
	c.startNode(1)
	c.startNode(2)
	c.checkValues()
}

func TestFormattedStateReachesEmptyNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, newLayout(1, 3, 3))
	c.acknowledged[0] = []uint64{1000, 1001}
	for id, server := range c.servers {
		if server.realDirectory = t.TempDir(); id != 3 {
			c.requireNoError(FormatWithState(server.realDirectory, id, c.config.Layout, func(GroupID) io.WriterTo { return &listMachine{values: c.acknowledged[0]} }))
		}
		c.startNode(id)
	}
	c.waitForVoters(1, 2, 3)
}

func TestDeadNodeIsRebuiltOnSpare(t *testing.T) {
	t.Parallel()
	layout := newLayout(3, 3, 4)
	layout.Members[3].Spare = true
	c := startCluster(t, layout)
	c.writeValues(60)
	c.waitForVoters(1, 2, 3)
	c.killNode(2)
	c.waitForVoters(1, 3, 4)
	c.killNode(1)
	c.checkValues()
}

func TestMemberIsAddedDrainedAndRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(3, 3, 3))
	c.writeValues(40)
	getMetadataLeader := func() *Node { return c.getNode(c.waitForLeader(0)) }
	for expectedMessage, request := range map[string]func() error{
		"the members have version": func() error {
			return getMetadataLeader().SetMemberAtVersion(t.Context(), Member{ID: 1}, getMetadataLeader().Status().MembersVersion+1000)
		},
		"cannot hold 3 replicas": func() error { return getMetadataLeader().SetMember(t.Context(), Member{ID: 1, Draining: true}) },
		"drain it first":         func() error { return getMetadataLeader().RemoveMember(t.Context(), 1) },
	} {
		c.waitUntil("refusal: "+expectedMessage, func() bool { return strings.Contains(fmt.Sprint(request()), expectedMessage) })
	}
	c.addServer(4)
	c.startNode(4)
	for _, member := range []Member{{ID: 4}, {ID: 1, Draining: true}} {
		c.waitUntil("the member is set", func() bool { return getMetadataLeader().SetMember(t.Context(), member) == nil })
	}
	c.waitForVoters(2, 3, 4)
	c.waitUntil("node 1 is removed", func() bool {
		return getMetadataLeader().RemoveMember(t.Context(), 1) == nil || len(c.getNode(2).Status().Members) == 3
	})
	c.checkValues()
}

func TestLeaderWithHungDiskStepsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(1, 3, 3))
	c.writeValues(5)
	leader := c.waitForLeader(0)
	c.servers[leader].diskGate.Lock()
	defer c.servers[leader].diskGate.Unlock()
	c.writeValues(5)
	c.waitUntil("another node leads", func() bool { return c.waitForLeader(0) != leader })
	c.writeValues(5)
	c.checkValues()
}

func TestLeaderWithBlockedStateMachineStepsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(1, 3, 3))
	c.writeValues(5)
	leader, release := c.waitForLeader(0), make(chan struct{})
	defer close(release)
	c.getNode(leader).Inspect(0, func(_ uint64, err error) {
		if err == nil {
			<-release
		}
	})
	c.getNode(leader).Propose(0, Proposal{Data: make([]byte, 8), Done: func(error) {}})
	c.waitUntil("another node leads", func() bool { return c.waitForLeader(0) != leader })
}

func TestLeaderWithFullDiskStepsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(1, 3, 3))
	c.writeValues(5)
	leader := c.waitForLeader(0)
	c.servers[leader].disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: DefaultMinFreeSpace - 1})
	c.waitForReason(leader, "the disk is full")
	c.waitUntil("another node leads", func() bool { return c.waitForLeader(0) != leader })
	c.writeValues(5)
	c.servers[leader].disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: DefaultMinFreeSpace})
	c.waitForVoters(1, 2, 3)
}

func TestUninterpretableEntryStopsNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(1, 1, 1))
	node := c.getNode(c.waitForLeader(0))
	if err := proposeAndWait(node, 0, []byte{1}); !errors.Is(err, ErrUnknownOutcome) {
		t.Errorf("proposal returned %v, expected %v", err, ErrUnknownOutcome)
	}
	if <-node.Done(); !strings.Contains(fmt.Sprint(node.Err()), "entry has 1 bytes") {
		t.Errorf("node stopped with %v, expected the state machine's error", node.Err())
	}
}

func TestCollectorExportsMetrics(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newLayout(2, 1, 1))
	registry := prometheus.NewPedanticRegistry()
	c.requireNoError(registry.Register(c.getNode(1).Collector()))
	families, err := registry.Gather()
	if expectedCount := len(groupGauges) + 4; err != nil || len(families) != expectedCount {
		t.Errorf("Gather returned %d families and error %v, expected %d", len(families), err, expectedCount)
	}
}
