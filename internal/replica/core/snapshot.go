package core

import (
	"errors"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// ErrCorruptSnapshot means that a snapshot file is missing or fails its checksum.
var ErrCorruptSnapshot = errors.New("snapshot file is missing or corrupt")

const (
	// maxSnapshotSends bounds the snapshots that one node sends at a time.
	maxSnapshotSends = 3
	// snapshotRetryTicks is the delay after a failure to save or send.
	snapshotRetryTicks = 20
	// maxLogGrowth bounds the log, which is also in memory, while snapshots cannot be saved.
	// It is a multiple of the size at which a snapshot is due.
	maxLogGrowth = 4
)

type snapshotProgress struct {
	// previousIndex is the index of the snapshot before the current one. A
	// leader keeps the log from there on while a follower lags. It is at least 1, so that an
	// empty replica gets the snapshot, and no entry that a purge has removed from the disk.
	previousIndex uint64
	// incoming is the snapshot that Raft is being offered.
	incoming Snapshot
	// replaceFile is set if the current file is corrupt.
	replaceFile bool
	// saveErr is the error of the last attempt to save a snapshot, or nil.
	saveErr error
	// requiredIndex makes a snapshot due once that entry is applied, unless the current one has it.
	requiredIndex uint64
	// Neither is attempted before the tick count reaches these values.
	nextSaveTick, nextSendTick int
}

// loadSnapshot resets the state machine to the replica's snapshot.
func (r *replica) loadSnapshot() {
	index, loadCount := r.state.Snapshot.Index, r.applier.loadCount+1
	r.applier = applyProgress{loadCount: loadCount, appliedIndex: index, dispatchedIndex: index, readyIndex: index}
	r.core.host.LoadSnapshot(r.group.id, r.state.Snapshot, func(err error) {
		if r.isClosed() || loadCount != r.applier.loadCount {
			return
		}
		r.applier.loaded, r.damage = err == nil, err
		if err != nil {
			// The files stay until a leader has replaced this replica.
			r.core.config.Logger.Error("replica is damaged", "group", r.group.id, "error", err)
			r.stopRaft()
		}
		r.core.reportDue = true
		r.group.markChanged()
	})
}

// saveMostUrgentSnapshot starts the next snapshot. A node saves one at a time,
// which bounds the memory of copied pages and leaves disk time for the log.
func (c *Core) saveMostUrgentSnapshot() {
	if c.savingSnapshot {
		return
	}
	var mostUrgent *replica
	highestUrgency := 1.0
	for _, g := range c.groups {
		if r := g.replica; r != nil && r.applier.loaded && c.tickCount >= r.snapshots.nextSaveTick {
			if urgency := r.getSnapshotUrgency(); urgency >= highestUrgency {
				mostUrgent, highestUrgency = r, urgency
			}
		}
	}
	if mostUrgent != nil {
		mostUrgent.saveSnapshot()
	}
}

// RequireSnapshots makes the replica of each group save a snapshot that includes the entry at indexes[group].
func (c *Core) RequireSnapshots(indexes []uint64) {
	for _, g := range c.groups {
		if g.replica != nil {
			g.replica.snapshots.requiredIndex = indexes[g.id]
		}
	}
}

// GetSnapshotFile returns the file of the replica of group, or zero unless the replica has loaded one.
func (c *Core) GetSnapshotFile(group GroupID) SnapshotFile {
	if r := c.groups[group].replica; r != nil && r.applier.loaded {
		return r.state.Snapshot.File
	}
	return SnapshotFile{}
}

// ReplaceSnapshotFile makes a snapshot of group due, unless file, which has failed with damage, is obsolete.
func (c *Core) ReplaceSnapshotFile(group GroupID, file SnapshotFile, damage error) {
	if c.GetSnapshotFile(group) == file {
		c.config.Logger.Error("damaged snapshot is saved again from memory; check the disk", "group", group, "error", damage)
		c.groups[group].replica.snapshots.replaceFile = true
	}
}

// getSnapshotUrgency returns at least 1 if a snapshot is due.
func (r *replica) getSnapshotUrgency() float64 {
	if r.snapshots.replaceFile {
		return math.Inf(1)
	}
	if required := r.snapshots.requiredIndex; r.state.Snapshot.Index < required && required <= r.applier.dispatchedIndex {
		return math.MaxFloat64
	}
	return r.getLogGrowth()
}

// isBlockedBySnapshot reports whether the log must not grow until a snapshot is saved.
func (r *replica) isBlockedBySnapshot() bool {
	return r.snapshots.saveErr != nil && r.getLogGrowth() >= maxLogGrowth
}

// getLogGrowth returns the size of the applied log as a multiple of the size at which a snapshot is due.
func (r *replica) getLogGrowth() float64 {
	// The log may grow to half the size of the state, which bounds the write
	// amplification, the log's memory and the replay at start. The threshold
	// varies by replica, so that the replicas of a group do not all save at once.
	snapshot := r.state.Snapshot
	threshold := max(r.core.config.SnapshotLogSize, int(snapshot.File.Size/2))
	threshold += threshold / 64 * int(hashPair(r.group.id, r.core.config.ID)%16)
	return float64(r.log.getSize(snapshot.Index, r.applier.dispatchedIndex)) / float64(threshold)
}

func (r *replica) saveSnapshot() {
	position := r.log.getPosition(r.applier.dispatchedIndex)
	r.core.savingSnapshot = true
	r.core.host.SaveSnapshot(r.group.id, func(file SnapshotFile, err error) {
		r.core.savingSnapshot, r.snapshots.saveErr = false, err
		previous := r.state.Snapshot
		switch {
		case err != nil:
			r.snapshots.nextSaveTick = r.core.tickCount + snapshotRetryTicks
			r.core.config.Logger.Error("snapshot was not saved", "group", r.group.id, "error", err)
		case r.isClosed() || position.Index < previous.Index:
			r.core.host.RemoveSnapshot(file)
		default:
			r.state.Snapshot = Snapshot{Position: position, File: file}
			r.snapshots.previousIndex, r.snapshots.replaceFile = max(previous.Index, 1), false
			r.group.persist(nil)
			r.group.removeSnapshotAfterSync(previous.File)
		}
	})
}

// removeSnapshotAfterSync deletes file once the state that no longer names it is durable.
func (g *group) removeSnapshotAfterSync(file SnapshotFile) {
	if file != (SnapshotFile{}) {
		g.runAfterSync(func() { g.core.host.RemoveSnapshot(file) })
	}
}

// truncateLog frees the entries that the snapshot covers and no follower needs.
func (r *replica) truncateLog() {
	index := r.state.Snapshot.Index
	if r.leadership != nil && r.log.base.Index < index {
		r.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			if progress.Match < r.state.Snapshot.Index {
				index = r.snapshots.previousIndex
			}
		})
	}
	r.log.discardThrough(min(index, r.raftAppliedIndex))
}

// describeSnapshot returns Raft's metadata for a snapshot. It names the current
// membership, so an old snapshot also suits a replica that was added after it.
func (r *replica) describeSnapshot(position Position) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		ConfState: r.group.membership.toConfState(), Index: new(position.Index), Term: new(position.Term),
	}}
}

func (r *replica) canSendSnapshot() bool {
	return r.core.snapshotSendCount < maxSnapshotSends && !r.snapshots.replaceFile && r.core.tickCount >= r.snapshots.nextSendTick
}

func (r *replica) sendSnapshot(to ReplicaID) {
	// The same Ready may report that this replica is no longer the leader.
	status := r.node.BasicStatus()
	if status.RaftState != raft.StateLeader {
		return
	}
	if !r.canSendSnapshot() {
		r.node.ReportSnapshot(uint64(to), raft.SnapshotFailure)
		return
	}
	offer := SnapshotOffer{
		Group: r.group.id, Membership: r.group.membership, From: r.state.ID, To: to,
		Term: status.GetTerm(), Snapshot: r.state.Snapshot,
	}
	r.core.snapshotSendCount++
	r.core.host.SendSnapshot(offer, func(err error) {
		r.core.snapshotSendCount--
		r.group.logInfo("snapshot transfer ended", "to", to.Node(), "size", offer.Snapshot.File.Size, "error", err)
		result := raft.SnapshotFinish
		if err != nil {
			result, r.snapshots.nextSendTick = raft.SnapshotFailure, r.core.tickCount+snapshotRetryTicks
		}
		if errors.Is(err, ErrCorruptSnapshot) && offer.Snapshot == r.state.Snapshot {
			r.snapshots.replaceFile = true
		}
		if r.node != nil {
			r.node.ReportSnapshot(uint64(to), result)
			r.group.markChanged()
		}
	})
}

// ReceiveSnapshot processes an offer whose bytes the host has verified and
// synced to the local file offer.Snapshot.File. The Core takes over that file.
func (c *Core) ReceiveSnapshot(offer SnapshotOffer) {
	if g, err := c.getGroup(offer.Group); err != nil || !g.acceptSnapshot(offer) {
		c.host.RemoveSnapshot(offer.Snapshot.File)
	}
}

func (g *group) acceptSnapshot(offer SnapshotOffer) bool {
	// The snapshot may skip membership entries, so their result comes first.
	g.learnMembership(&offer.Membership)
	r := g.replica
	if r == nil || r.node == nil || r.state.ID != offer.To ||
		offer.Membership.Epoch != g.membership.Epoch || offer.Membership.isNewerThan(&g.membership) {
		return false
	}
	r.snapshots.incoming = offer.Snapshot
	r.recordLeaderContact(offer.Term)
	r.step(&pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(uint64(offer.From)), To: new(uint64(offer.To)), Term: new(offer.Term),
		Snapshot: r.describeSnapshot(offer.Snapshot.Position),
	})
	r.advance()
	return r.state.Snapshot == offer.Snapshot
}

// installSnapshot replaces the log and the state machine with the incoming
// snapshot, which Raft has accepted. It returns the file that this supersedes.
func (r *replica) installSnapshot() SnapshotFile {
	previous := r.state.Snapshot
	r.state.Snapshot = r.snapshots.incoming
	r.snapshots = snapshotProgress{}
	r.log = memoryLog{base: r.state.Snapshot.Position}
	r.loadSnapshot()
	// The leader must learn that the replica is not current before it sees the acknowledgement.
	r.core.reportDue = true
	return previous.File
}
