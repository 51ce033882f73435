package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/replica/core"
)

// A record is a core.Stamp and its checksum, which is seeded with the format version.
const (
	stampSize  = 16
	recordSize = stampSize + 8
)

// Record is a node's runtime record: the stamp of its last synced batch, kept
// on a tmpfs. It outlives the process and is not part of any copy of the disk,
// so it proves to the next process that the disk is not old. A nil Record
// stores nothing.
type Record struct{ file *os.File }

func getRecordPath(runtimeDirectory string, clusterID uint64, node core.NodeID) string {
	return filepath.Join(runtimeDirectory, fmt.Sprintf("chunkpay-%d", os.Getuid()), fmt.Sprintf("%016x-%d", clusterID, node))
}

// CheckRuntimeDirectory returns an error if a copy of dataDirectory, or a snapshot
// of a disk, could include the records in runtimeDirectory. A record that is rolled
// back with the data would vouch for an old disk.
func CheckRuntimeDirectory(runtimeDirectory, dataDirectory string) error {
	path, err := filepath.Abs(filepath.Dir(getRecordPath(runtimeDirectory, 0, 0)))
	if err != nil {
		return err
	}
	// OpenRecord creates the missing directories on the file system of their parent.
	resolved, err := filepath.EvalSymlinks(path)
	for err != nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		resolved, err = filepath.EvalSymlinks(path)
	}
	data, _ := os.Stat(dataDirectory) // A missing directory contains nothing.
	for ancestor := resolved; ancestor != filepath.Dir(ancestor); ancestor = filepath.Dir(ancestor) {
		if info, err := os.Stat(ancestor); err == nil && os.SameFile(info, data) {
			return fmt.Errorf("%s is inside the data directory %s", runtimeDirectory, dataDirectory)
		}
	}
	inMemory, err := isInMemory(resolved)
	if err == nil && !inMemory {
		err = fmt.Errorf("%s is not on a tmpfs", runtimeDirectory)
	}
	return err
}

// OpenRecord opens or creates a record. The stamp is zero unless the record was intact.
func OpenRecord(runtimeDirectory string, clusterID uint64, node core.NodeID) (*Record, core.Stamp, error) {
	path := getRecordPath(runtimeDirectory, clusterID, node)
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, core.Stamp{}, err
	}
	// All users can write to a directory such as /dev/shm.
	if info, err := os.Lstat(directory); err != nil || !info.IsDir() || info.Mode().Perm() != directoryMode {
		return nil, core.Stamp{}, errors.Join(fmt.Errorf("%s is not a directory with mode %o", directory, directoryMode), err)
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, core.Stamp{}, err
	}
	record := &Record{file: file}
	var stamp core.Stamp
	var encoded [recordSize]byte
	if _, err := io.ReadFull(file, encoded[:]); err != nil ||
		binary.LittleEndian.Uint64(encoded[stampSize:]) != xxh3.HashSeed(encoded[:stampSize], formatVersion) ||
		codec.Decode(encoded[:stampSize], &stamp) != nil {
		stamp = core.Stamp{}
	}
	// This allocates the page, so that no later write fails on a full tmpfs.
	if err := record.Write(stamp); err != nil {
		return nil, core.Stamp{}, errors.Join(err, file.Close())
	}
	return record, stamp, nil
}

// Path returns the name of the record's file.
func (r *Record) Path() string { return r.file.Name() }

// Write replaces the recorded stamp.
func (r *Record) Write(stamp core.Stamp) error {
	if r == nil {
		return nil
	}
	encoded := codec.Append(make([]byte, 0, recordSize), &stamp)
	_, err := r.file.WriteAt(binary.LittleEndian.AppendUint64(encoded, xxh3.HashSeed(encoded, formatVersion)), 0)
	return err
}

// Close closes the record and keeps its content.
func (r *Record) Close() error {
	if r == nil {
		return nil
	}
	return r.file.Close()
}

// RemoveRecord deletes a record, if it exists.
func RemoveRecord(runtimeDirectory string, clusterID uint64, node core.NodeID) error {
	if err := os.Remove(getRecordPath(runtimeDirectory, clusterID, node)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
