// Package pebblelog is the Raft log on Pebble that the segmented log of
// internal/replica/store replaced, and a benchmark of the two. See
// journal/decisions/raft-log.md. The product does not import it.
package pebblelog

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

// Store is the write path of the Pebble log. Its keys are "h" for the stamp,
// "s" and a group for its state, and "e", a group and an index for an entry.
type Store struct {
	db      *pebble.DB
	groups  []storedGroup
	scratch []byte
}

// Open creates a log for groupCount groups, with the best settings that were found.
func Open(directory string, groupCount int) (*Store, error) {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatWALSyncChunks, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 32, L0StopWritesThreshold: 1000, CacheSize: 1 << 20,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(directory, options)
	return &Store{db: db, groups: make([]storedGroup, groupCount)}, err
}

// Close closes the database.
func (s *Store) Close() error { return s.db.Close() }

var headerKey = []byte("h")

func buildStateKey(group core.GroupID) []byte {
	return binary.BigEndian.AppendUint16([]byte("s"), uint16(group))
}

func buildEntryKey(group core.GroupID, index uint64) []byte {
	key := append(make([]byte, 0, 11), 'e')
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(key, uint16(group)), index)
}

type storedGroup struct {
	replica       core.ReplicaID
	snapshotIndex uint64
}

func describeGroup(state *core.GroupState) storedGroup {
	return storedGroup{state.Replica.ID, state.Replica.Snapshot.Index}
}

// Write stores stamp and writes atomically, with one sync.
func (s *Store) Write(stamp core.Stamp, writes []core.Write) error {
	batch := s.db.NewBatch()
	var err error
	for index := range writes {
		err = errors.Join(err, s.addWrite(batch, &writes[index]))
	}
	if err = errors.Join(err, batch.Set(headerKey, codec.Append(nil, &stamp), nil)); err == nil {
		err = batch.Commit(pebble.Sync)
	}
	return errors.Join(err, batch.Close())
}

func (s *Store) addWrite(batch *pebble.Batch, write *core.Write) error {
	s.scratch = codec.Append(s.scratch[:0], &write.State)
	previous, next := s.groups[write.Group], describeGroup(&write.State)
	s.groups[write.Group] = next
	err := batch.Set(buildStateKey(write.Group), s.scratch, nil)
	if next.replica != previous.replica {
		err = errors.Join(err, batch.DeleteRange(buildEntryKey(write.Group, 0), buildEntryKey(write.Group, math.MaxUint64), nil))
	} else if next.snapshotIndex > previous.snapshotIndex {
		err = errors.Join(err, batch.DeleteRange(buildEntryKey(write.Group, previous.snapshotIndex+1), buildEntryKey(write.Group, next.snapshotIndex+1), nil))
	}
	for _, entry := range write.Entries {
		s.scratch = append(binary.LittleEndian.AppendUint64(s.scratch[:0], entry.GetTerm()), byte(entry.GetType()))
		s.scratch = append(s.scratch, entry.GetData()...)
		err = errors.Join(err, batch.Set(buildEntryKey(write.Group, entry.GetIndex()), s.scratch, nil))
	}
	return err
}
