package core

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// Transcode implements codec.Value.
func (p *Position) Transcode(c *codec.Codec) {
	c.Uint64(&p.Term)
	c.Uint64(&p.Index)
}

// isBefore reports whether a log that ends at p is less recent than one that ends at other.
func (p Position) isBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// SnapshotFile identifies a serialized state machine on one node's disk. The
// zero value stands for the state of a new group, which has no file.
type SnapshotFile struct {
	ID       uint64
	Size     uint64
	Checksum uint64
}

// Snapshot is the state of a group after the entry at Position.
type Snapshot struct {
	Position
	File SnapshotFile
}

// Transcode implements codec.Value.
func (s *Snapshot) Transcode(c *codec.Codec) {
	s.Position.Transcode(c)
	c.Uint64(&s.File.ID)
	c.Uint64(&s.File.Size)
	c.Uint64(&s.File.Checksum)
}

// ReplicaState is the durable state of one replica, apart from its entries.
type ReplicaState struct {
	// ID is 0, like all other fields, if the node hosts no replica of the group.
	ID         ReplicaID
	Term, Vote uint64
	// Invariant: Snapshot.Index <= CommitIndex <= LastIndex. The stored log is
	// the entries after Snapshot.Index through LastIndex; others are obsolete.
	Snapshot               Snapshot
	CommitIndex, LastIndex uint64
	// Recovering is set while this state may be older than what the replica
	// has told its peers.
	Recovering bool
	// Floor, unless zero, is a position that the log has yet to reach. It is
	// at least as recent as every entry that the replica may have forgotten.
	Floor Position
}

// GroupState is what a node stores about each group, hosted or not.
type GroupState struct {
	Membership Membership
	Replica    ReplicaState
}

// Transcode implements codec.Value.
func (s *GroupState) Transcode(c *codec.Codec) {
	s.Membership.Transcode(c)
	c.Uint64((*uint64)(&s.Replica.ID))
	c.Uint64(&s.Replica.Term)
	c.Uint64(&s.Replica.Vote)
	s.Replica.Snapshot.Transcode(c)
	c.Uint64(&s.Replica.CommitIndex)
	c.Uint64(&s.Replica.LastIndex)
	c.Bool(&s.Replica.Recovering)
	s.Replica.Floor.Transcode(c)
}

// Write replaces the state of Group, and stores Entries at their indexes.
type Write struct {
	Group GroupID
	State GroupState
	// Invariant: the last element, if any, is at State.Replica.LastIndex.
	Entries []*pb.Entry
}

// Transcode implements codec.Value.
func (w *Write) Transcode(c *codec.Codec) {
	c.Uint16((*uint16)(&w.Group))
	w.State.Transcode(c)
	for offset := range codec.List(c, "entries", &w.Entries, math.MaxInt32) {
		transcodeEntry(c, &w.Entries[offset], w.getKeptIndex()+1+uint64(offset))
	}
}

// getKeptIndex returns the last index that the write leaves as it was.
func (w *Write) getKeptIndex() uint64 { return w.State.Replica.LastIndex - uint64(len(w.Entries)) }

// ReplacesAllEntries reports whether the write leaves no earlier entry of its group in use.
func (w *Write) ReplacesAllEntries() bool { return w.getKeptIndex() <= w.State.Replica.Snapshot.Index }

// Stamp identifies a batch of writes. It is stored with the batch, and then in
// the runtime record, which survives the process but not the machine. A disk
// whose stamp covers the record has every write that was ever acted on.
type Stamp struct {
	// Lineage is random, and changes at each start from an unverified disk.
	// It is 0 in a missing record.
	Lineage  uint64
	Sequence uint64
}

// Transcode implements codec.Value.
func (s *Stamp) Transcode(c *codec.Codec) {
	c.Uint64(&s.Lineage)
	c.Uint64(&s.Sequence)
}

func (s Stamp) covers(record Stamp) bool {
	return record.Lineage != 0 && s.Lineage == record.Lineage && s.Sequence >= record.Sequence
}

// Disk is the content of a node's disk at start. The zero value is a lost disk.
type Disk struct {
	Stamp Stamp
	// Groups has one element per group, with that group's whole stored log.
	Groups []Write
}

// Clone returns a copy that shares only the entries, which are immutable.
func (d *Disk) Clone() Disk {
	result := Disk{Stamp: d.Stamp, Groups: slices.Clone(d.Groups)}
	for index := range result.Groups {
		result.Groups[index].Entries = slices.Clone(result.Groups[index].Entries)
	}
	return result
}

// Apply updates d with one batch.
func (d *Disk) Apply(stamp Stamp, writes []Write) {
	d.Stamp = stamp
	for index := range writes {
		write := &writes[index]
		for len(d.Groups) <= int(write.Group) {
			d.Groups = append(d.Groups, Write{Group: GroupID(len(d.Groups))})
		}
		stored := &d.Groups[write.Group]
		low, high := 0, len(stored.Entries)
		for high > 0 && stored.Entries[high-1].GetIndex() > write.getKeptIndex() {
			high--
		}
		for low < high && stored.Entries[low].GetIndex() <= write.State.Replica.Snapshot.Index {
			low++
		}
		clear(stored.Entries[:low])
		stored.State, stored.Entries = write.State, append(stored.Entries[low:high], write.Entries...)
	}
}

// FormatDisk returns the disk of node id in a new cluster. Only a formatted
// disk makes a node a founding voter, which tells a first start from a wipe.
func FormatDisk(id NodeID, layout Layout) Disk {
	var disk Disk
	for index, placed := range placeReplicas(layout.Members, layout.GroupCount, layout.ReplicaCount, nil) {
		membership := Membership{Version: 1}
		for _, member := range placed {
			membership.Replicas = append(membership.Replicas, Replica{ID: newReplicaID(membership.Version, member.ID)})
		}
		if index == 0 {
			membership.Members = layout.Members
		}
		state := GroupState{Membership: membership, Replica: ReplicaState{ID: membership.findReplica(id).ID}}
		disk.Groups = append(disk.Groups, Write{Group: GroupID(index), State: state})
	}
	return disk
}
