package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/novellastream/chunkpay/internal/codec"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

// formatVersion covers the keys and values below, and the snapshot files.
//
//	"h"                header
//	"s" group          core.GroupState
//	"e" group index    entry (big-endian key, so entries sort by index)
const formatVersion = 1

var headerKey = []byte("h")

func buildStateKey(group core.GroupID) []byte {
	return binary.BigEndian.AppendUint16([]byte("s"), uint16(group))
}

func buildEntryKey(group core.GroupID, index uint64) []byte {
	key := append(make([]byte, 0, 11), 'e')
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(key, uint16(group)), index)
}

// header is rewritten by every batch.
type header struct {
	version    uint16
	clusterID  uint64
	node       core.NodeID
	groupCount uint16
	stamp      core.Stamp
	// stateHash combines all group states. It exposes a batch that is missing
	// from the middle of the history, as in a copy of a running directory.
	stateHash uint64
}

func (h *header) Code(c *codec.Codec) {
	if c.Uint16(&h.version); c.Err() == nil && h.version != formatVersion {
		c.Fail(fmt.Errorf("%w: log format version %d, this build reads version %d", ErrMismatch, h.version, formatVersion))
	}
	c.Uint64(&h.clusterID)
	c.Uint16((*uint16)(&h.node))
	c.Uint16(&h.groupCount)
	h.stamp.Code(c)
	c.Uint64(&h.stateHash)
}

type storedGroup struct {
	replica       core.ReplicaID
	snapshotIndex uint64
	stateHash     uint64
}

func describeGroup(group core.GroupID, state *core.GroupState, encodedState []byte) storedGroup {
	return storedGroup{state.Replica.ID, state.Replica.Snapshot.Index, xxh3.HashSeed(encodedState, uint64(group))}
}

func (s *Store) buildHeader(stamp core.Stamp) header {
	result := header{
		version: formatVersion, clusterID: s.options.Layout.ClusterID, node: s.options.Node,
		groupCount: uint16(len(s.groups)), stamp: stamp,
	}
	for _, group := range s.groups {
		result.stateHash ^= group.stateHash
	}
	return result
}

// Write stores stamp and writes atomically, with one sync.
func (s *Store) Write(stamp core.Stamp, writes []core.Write) error {
	batch := s.db.NewBatch()
	var err error
	for index := range writes {
		err = errors.Join(err, s.addWrite(batch, &writes[index]))
	}
	newHeader := s.buildHeader(stamp)
	if err = errors.Join(err, batch.Set(headerKey, codec.Append(nil, &newHeader), nil)); err == nil {
		err = batch.Commit(pebble.Sync)
	}
	return errors.Join(err, batch.Close())
}

func (s *Store) addWrite(batch *pebble.Batch, write *core.Write) error {
	s.scratch = codec.Append(s.scratch[:0], &write.State)
	previous, next := s.groups[write.Group], describeGroup(write.Group, &write.State, s.scratch)
	s.groups[write.Group] = next
	err := batch.Set(buildStateKey(write.Group), s.scratch, nil)
	if next.replica != previous.replica {
		err = errors.Join(err, batch.DeleteRange(buildEntryKey(write.Group, 0), buildEntryKey(write.Group, math.MaxUint64), nil))
	} else if next.snapshotIndex > previous.snapshotIndex {
		err = errors.Join(err, batch.DeleteRange(buildEntryKey(write.Group, previous.snapshotIndex+1), buildEntryKey(write.Group, next.snapshotIndex+1), nil))
	}
	for _, entry := range write.Entries {
		encoder := codec.NewEncoder(s.scratch[:0])
		core.CodeEntry(&encoder, &entry, entry.GetIndex())
		s.scratch = encoder.Buffer()
		err = errors.Join(err, batch.Set(buildEntryKey(write.Group, entry.GetIndex()), s.scratch, nil))
	}
	return err
}

func (s *Store) readValue(key []byte, value codec.Value) error {
	encoded, closer, err := s.db.Get(key)
	if err != nil {
		return fmt.Errorf("read key %q: %w", key, err)
	}
	return errors.Join(codec.Decode(encoded, value), closer.Close())
}

func (s *Store) readDisk() (core.Disk, error) {
	s.groups = make([]storedGroup, s.options.Layout.GroupCount)
	var stored header
	if err := s.readValue(headerKey, &stored); errors.Is(err, pebble.ErrNotFound) {
		return core.Disk{}, nil
	} else if err != nil {
		return core.Disk{}, err
	}
	if expected := s.buildHeader(stored.stamp); stored.clusterID != expected.clusterID || stored.node != expected.node || stored.groupCount != expected.groupCount {
		return core.Disk{}, fmt.Errorf("%w: it holds node %d of cluster %x with %d groups, expected node %d of cluster %x with %d groups",
			ErrMismatch, stored.node, stored.clusterID, stored.groupCount, expected.node, expected.clusterID, expected.groupCount)
	}
	disk := core.Disk{Stamp: stored.stamp, Groups: make([]core.Write, len(s.groups))}
	for index := range disk.Groups {
		group := &disk.Groups[index]
		group.Group = core.GroupID(index)
		err := s.readValue(buildStateKey(group.Group), &group.State)
		if err == nil {
			group.Entries, err = s.readEntries(group.Group, &group.State.Replica)
		}
		if err != nil {
			return core.Disk{}, fmt.Errorf("group %d: %w", index, err)
		}
		s.groups[index] = describeGroup(group.Group, &group.State, codec.Append(nil, &group.State))
	}
	if s.buildHeader(stored.stamp) != stored {
		return core.Disk{}, fmt.Errorf("group states do not match the hash in batch %d", stored.stamp.Sequence)
	}
	return disk, nil
}

func (s *Store) readEntries(group core.GroupID, state *core.ReplicaState) (entries []*pb.Entry, err error) {
	iterator, err := s.db.NewIter(&pebble.IterOptions{
		LowerBound: buildEntryKey(group, state.Snapshot.Index+1), UpperBound: buildEntryKey(group, state.LastIndex+1),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	previous := state.Snapshot.Position
	for iterator.First(); iterator.Valid(); iterator.Next() {
		var entry *pb.Entry
		decoder := codec.NewDecoder(iterator.Value())
		core.CodeEntry(&decoder, &entry, previous.Index+1)
		if err := decoder.Finish(); err != nil {
			return nil, fmt.Errorf("entry %d: %w", previous.Index+1, err)
		}
		if entry.GetTerm() < previous.Term {
			return nil, fmt.Errorf("entry %d has term %d, after term %d", entry.GetIndex(), entry.GetTerm(), previous.Term)
		}
		entries, previous = append(entries, entry), core.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	if previous.Index != state.LastIndex {
		return nil, fmt.Errorf("found %d entries after index %d, expected all through index %d", len(entries), state.Snapshot.Index, state.LastIndex)
	}
	return entries, nil
}
