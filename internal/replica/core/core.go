// Package core is the replication protocol of one node: many Raft groups, their
// recovery after a restart, their snapshots, and the placement of their replicas.
//
// A Core is a deterministic step function. It starts no goroutine, reads no
// clock and performs no I/O: time arrives through Tick, randomness through
// Config.Random, and all effects leave through a Host. Package replica supplies
// the real host, and the simulation supplies a seeded one. The caller
// serializes all calls, completion callbacks included, and calls Flush after each;
// a request such as Propose may leave that to a later call.
package core

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"
)

// TickInterval is the period at which the host calls Tick. All timeouts count
// ticks, so neither a clock jump nor a process pause makes one expire.
const TickInterval = 50 * time.Millisecond

// Host performs a Core's I/O. No method may block or call back into the Core.
// Apply, LoadSnapshot and SaveSnapshot take effect in call order within a group.
type Host interface {
	// Send transmits messages, which may be lost, repeated or reordered.
	Send(to NodeID, messages []Message)
	// WriteLog stores writes and stamp atomically, syncs them, stores stamp in
	// the runtime record, and then calls done. At most one call is outstanding.
	WriteLog(stamp Stamp, writes []Write, done func())
	// Apply calls batch.Run with the group's state machine, and then done.
	Apply(group GroupID, batch *Batch, done func())
	// LoadSnapshot replaces the group's state machine with snapshot. It
	// passes done an error if the file is missing or corrupt.
	LoadSnapshot(group GroupID, snapshot Snapshot, done func(error))
	// SaveSnapshot stores the group's state machine in a new, synced file.
	SaveSnapshot(group GroupID, done func(SnapshotFile, error))
	// SendSnapshot transmits offer and its file to Core.ReceiveSnapshot on
	// node offer.To.Node(). It passes done an error that wraps
	// ErrCorruptSnapshot if the local file is missing or corrupt.
	SendSnapshot(offer SnapshotOffer, done func(error))
	// LacksFiles returns the result of StateMachine.LacksFiles for group.
	LacksFiles(group GroupID) bool
	// RemoveSnapshot deletes file.
	RemoveSnapshot(file SnapshotFile)
	// Complete calls done(err) outside the Core, for a request that ended
	// without reaching the state machine.
	Complete(done func(error), err error)
	// SetLeader reports the node that serves group, or 0.
	SetLeader(group GroupID, leader NodeID)
}

// Config configures a Core.
type Config struct {
	ID     NodeID
	Layout Layout
	// RebuildDelay is how long a node must be silent before its replicas are
	// rebuilt on another.
	RebuildDelay time.Duration
	// SnapshotLogSize is the least log size, in bytes, that causes a snapshot.
	SnapshotLogSize int
	// Random must yield different values at each start.
	Random *rand.Rand
	Logger *slog.Logger
}

// Core is the replication state of one node.
type Core struct {
	config Config
	host   Host
	// bootNonce distinguishes this process from all others with the same node ID.
	bootNonce uint64
	groups    []*group
	// changedGroups holds the groups that Flush has yet to advance.
	changedGroups []*group
	// peers is in order of first contact.
	peers []*peer
	// placement is derived from the members of group 0, and from leaderZones.
	placement   [][]Member
	leaderZones LeaderZones
	writer      logWriter

	tickCount         int
	degradedUntilTick int
	reportDue         bool
	stopping          bool
	savingSnapshot    bool
	snapshotSendCount int
}

// New returns a Core that starts from disk and from the runtime record, which
// is zero if it is missing.
func New(config Config, host Host, disk Disk, record Stamp) *Core {
	c := &Core{config: config, host: host, reportDue: true}
	c.bootNonce = c.newNonce()
	verified := disk.Stamp.covers(record)
	if c.writer.stamp = disk.Stamp; !verified {
		c.writer.stamp = Stamp{Lineage: c.newNonce()}
	}
	if len(disk.Groups) == 0 {
		disk = FormatDisk(0, config.Layout)
	}
	for _, stored := range disk.Groups {
		c.groups = append(c.groups, &group{core: c, id: stored.Group, membership: stored.State.Membership})
	}
	c.updatePlacement()
	for index, g := range c.groups {
		g.addPeers()
		if state := disk.Groups[index].State.Replica; state.ID != 0 {
			state.Recovering = state.Recovering || !verified
			g.startReplica(state, disk.Groups[index].Entries)
		}
		// The disk may be one write ahead of the record. Rewriting each group
		// holds all acknowledgements back until the record has caught up.
		g.persist(nil)
	}
	config.Logger.Info("replication started", "disk_verified", verified)
	c.Flush()
	return c
}

// newNonce returns a random value other than 0.
func (c *Core) newNonce() uint64 { return c.config.Random.Uint64() | 1 }

func (c *Core) getGroup(id GroupID) (*group, error) {
	if int(id) >= len(c.groups) {
		return nil, fmt.Errorf("group %d does not exist: the group count is %d", id, len(c.groups))
	}
	return c.groups[id], nil
}

func (c *Core) members() []Member { return c.groups[0].membership.Members }

func (c *Core) updatePlacement() {
	c.placement = placeReplicas(c.members(), len(c.groups), c.config.Layout.ReplicaCount, c.leaderZones)
}

// Tick advances time by TickInterval.
func (c *Core) Tick() {
	c.tickCount++
	c.tickWriter()
	c.tickPeers()
	for _, g := range c.groups {
		if g.replica != nil {
			g.replica.tick()
		}
		g.markChanged()
	}
	c.saveMostUrgentSnapshot()
}

// Receive processes messages from a peer.
func (c *Core) Receive(from NodeID, messages []Message) {
	sender := c.getPeer(from)
	sender.silentTicks = 0
	for _, message := range messages {
		switch message := message.(type) {
		case *report:
			c.receiveReport(sender, message)
		case *raftMessage:
			if g, err := c.getGroup(message.group); err == nil && g.replica != nil {
				g.replica.receiveRaftMessage(message)
			}
		case *recoveryRequest:
			if g, err := c.getGroup(message.group); err == nil {
				g.answerRecoveryRequest(from, *message)
			}
		case *recoveryReply:
			if g, err := c.getGroup(message.group); err == nil {
				g.receiveRecoveryReply(from, message)
			}
		}
	}
}

// Flush carries out the effects of all preceding calls.
func (c *Core) Flush() {
	for index := 0; index < len(c.changedGroups); index++ {
		g := c.changedGroups[index]
		g.changed = false
		if g.replica != nil {
			g.replica.advance()
		}
		g.publishLeader()
	}
	c.changedGroups = c.changedGroups[:0]
	c.startWrite()
	c.flushPeers()
}

// BeginShutdown makes the node hand over its groups and seek no more leadership.
func (c *Core) BeginShutdown() { c.stopping, c.reportDue = true, true }

// IsHandingOver reports whether the node leads a group that a peer could take over, now or
// once it has caught up.
func (c *Core) IsHandingOver() bool {
	for _, g := range c.groups {
		if l := g.getLeadership(); l != nil && (l.transferTarget != 0 || slices.ContainsFunc(g.membership.Replicas, l.isLiveVoter)) {
			return true
		}
	}
	return false
}

// WasHandedOver reports whether the node leads group at the request of the previous leader.
func (c *Core) WasHandedOver(group GroupID) bool {
	l := c.groups[group].getLeadership()
	return l != nil && l.election.isHandover
}

// Stop fails all outstanding requests. No method may be called afterwards.
func (c *Core) Stop() {
	for _, g := range c.groups {
		if l := g.getLeadership(); l != nil {
			l.failRequests(ErrStopped)
		}
	}
}
