package core

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// When a group has lost too many disks to serve, its entries are read from the remaining ones.
//
// The stored commit index lags behind the acknowledgements, so reading only up to it loses acknowledged entries.
// But the entries after it may be those of a deposed leader, which the group has replaced by others. A log is
// therefore taken whole only if an election could have chosen it, and otherwise up to its commit index.

// ErrNoSurvivor means that none of the disks has a replica of a group.
var ErrNoSurvivor = errors.New("none of the disks has a replica")

// ErrMixedEpochs means that an override has given up some of the disks, and not the others.
var ErrMixedEpochs = errors.New("the disks are from before and after a `broker override`")

// Selection is the log that continues a group.
type Selection struct {
	// DiskIndex is the index of the log in the argument of SelectLog.
	DiskIndex int
	// IsComplete is true if the log has every entry that the group has committed.
	IsComplete bool
	// LastIndex is the last entry to take from the log.
	LastIndex uint64
}

// SelectLog takes what each stopped node has stored of one group, and returns the log that continues it.
func SelectLog(stored []Write) (Selection, error) {
	var newest Membership
	var hosting []int
	for diskIndex := range stored {
		state := &stored[diskIndex].State
		if state.Membership.isNewerThan(&newest) {
			newest = state.Membership
		}
		if state.Replica.ID != 0 {
			hosting = append(hosting, diskIndex)
		}
	}
	if len(hosting) == 0 {
		return Selection{}, ErrNoSurvivor
	}
	mostRecent, mostCommitted := hosting[0], hosting[0]
	for _, diskIndex := range hosting {
		candidate := &stored[diskIndex]
		if candidate.State.Membership.Epoch != newest.Epoch {
			return Selection{}, ErrMixedEpochs
		}
		if stored[mostRecent].getLastPosition().isBefore(candidate.getLastPosition()) {
			mostRecent = diskIndex
		}
		if stored[mostCommitted].State.Replica.CommitIndex < candidate.State.Replica.CommitIndex {
			mostCommitted = diskIndex
		}
	}
	last := stored[mostRecent].getLastPosition()
	if !newest.hasMajorityAmong(stored, last) {
		return Selection{DiskIndex: mostCommitted, LastIndex: stored[mostCommitted].State.Replica.CommitIndex}, nil
	}
	return Selection{DiskIndex: mostRecent, IsComplete: true, LastIndex: last.Index}, nil
}

// hasMajorityAmong reports whether stored has more than half of the voters of m. One of two voters is not enough, although
// it takes part in every commit, because the other can add a third without one; see adoptStoredPromotion.
// last is the end of the most recent log. A replica whose floor is after it knows that it has lost entries.
func (m *Membership) hasMajorityAmong(stored []Write, last Position) bool {
	intactCount := 0
	for index := range stored {
		state := &stored[index].State.Replica
		if slices.ContainsFunc(m.Replicas, func(r Replica) bool { return r.ID == state.ID && !r.Learner }) && !last.isBefore(state.Floor) {
			intactCount++
		}
	}
	return 2*intactCount > len(m.listNodes(false))
}

// getLastPosition returns the end of the log, all of which w must hold.
func (w *Write) getLastPosition() Position {
	if len(w.Entries) == 0 {
		return w.State.Replica.Snapshot.Position
	}
	last := w.Entries[len(w.Entries)-1]
	return Position{Term: last.GetTerm(), Index: last.GetIndex()}
}

// SplitData returns the state machine's entries in w up to lastIndex, and those after it.
func (w *Write) SplitData(lastIndex uint64) (taken, later [][]byte) {
	for _, entry := range w.Entries {
		switch {
		case entry.GetType() != pb.EntryNormal || len(entry.GetData()) == 0:
		case entry.GetIndex() <= lastIndex:
			taken = append(taken, entry.GetData())
		default:
			later = append(later, entry.GetData())
		}
	}
	return taken, later
}
