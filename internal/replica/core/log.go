package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// entryMemoryOverhead approximates the heap bytes of an entry apart from its data.
const entryMemoryOverhead = 160

// memoryLog holds a replica's log. Entries enter it when their write starts,
// so it may be ahead of the disk; Raft tracks which of them are durable.
type memoryLog struct {
	// base is the position of the entry before entries[0].
	base Position
	// Elements are never overwritten in place, because messages, writes and
	// apply batches share this array.
	entries []*pb.Entry
	// totalSizes[i] is the size of all entries from a fixed origin through
	// entries[i], and baseSize is that total at base.
	totalSizes []int
	baseSize   int
}

func (l *memoryLog) lastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *memoryLog) lastPosition() Position { return l.getPosition(l.lastIndex()) }

// getPosition requires base.Index <= index <= lastIndex().
func (l *memoryLog) getPosition(index uint64) Position {
	if index == l.base.Index {
		return l.base
	}
	return Position{Term: l.entries[index-l.base.Index-1].GetTerm(), Index: index}
}

// getEntries returns the entries after index after, through index through.
func (l *memoryLog) getEntries(after, through uint64) []*pb.Entry {
	return slices.Clip(l.entries[after-l.base.Index : through-l.base.Index])
}

// getSize returns the memory size of getEntries(after, through).
func (l *memoryLog) getSize(after, through uint64) int {
	return l.getTotalSize(through) - l.getTotalSize(after)
}

func (l *memoryLog) getTotalSize(index uint64) int {
	if index <= l.base.Index {
		return l.baseSize
	}
	return l.totalSizes[index-l.base.Index-1]
}

// appendEntries replaces all entries from the index of entries[0] on.
func (l *memoryLog) appendEntries(entries []*pb.Entry) {
	if len(entries) == 0 {
		return
	}
	previousIndex := entries[0].GetIndex() - 1
	if previousIndex < l.lastIndex() {
		l.entries = l.getEntries(l.base.Index, previousIndex)
		l.totalSizes = l.totalSizes[:len(l.entries)]
	}
	totalSize := l.getTotalSize(previousIndex)
	for _, entry := range entries {
		totalSize += entryMemoryOverhead + len(entry.GetData())
		l.totalSizes = append(l.totalSizes, totalSize)
	}
	l.entries = append(l.entries, entries...)
}

// discardThrough drops the entries up to and including index.
func (l *memoryLog) discardThrough(index uint64) {
	if index <= l.base.Index {
		return
	}
	count := index - l.base.Index
	*l = memoryLog{
		base: l.getPosition(index), baseSize: l.getTotalSize(index),
		entries: slices.Clone(l.entries[count:]), totalSizes: slices.Clone(l.totalSizes[count:]),
	}
}

// raftStorage presents a replica to the Raft library as raft.Storage.
type raftStorage struct{ *replica }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	state := &pb.HardState{Term: new(s.state.Term), Vote: new(s.state.Vote), Commit: new(s.state.CommitIndex)}
	return state, s.group.membership.toConfState(), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.lastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.lastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.log.getPosition(index).Term, nil
}

func (s raftStorage) Entries(low, high, maxSize uint64) ([]*pb.Entry, error) {
	switch {
	case low <= s.log.base.Index:
		return nil, raft.ErrCompacted
	case high > s.log.lastIndex()+1:
		return nil, raft.ErrUnavailable
	}
	through := low
	for through+1 < high && uint64(s.log.getSize(low-1, through+1)) <= maxSize {
		through++
	}
	return s.log.getEntries(low-1, through), nil
}

func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	if !s.canSendSnapshot() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return s.describeSnapshot(s.state.Snapshot.Position), nil
}
