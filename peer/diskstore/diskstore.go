// Package diskstore keeps a Peer's cache on disk, so that it survives a restart.
//
// Each chunk is one file, named TRACK-INDEX, that ends with a CRC-32C of its
// bytes. Nothing is synced: a chunk that a crash or the disk damages is reported
// as absent, and the Peer fetches it again.
package diskstore

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

const (
	// directoryPrefix holds the version of the format. The title's ID follows it.
	directoryPrefix = "chunks-v1-"
	fileNameFormat  = "%d-%d"
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// Store implements peer.Store.
type Store struct{ directory string }

// Open returns the store of one version of a title, in a subdirectory of
// directory. It deletes the stores of other versions, so each title needs its
// own directory.
func Open(directory string, titleID manifest.Hash) (*Store, error) {
	name := directoryPrefix + hex.EncodeToString(titleID[:16])
	store := &Store{filepath.Join(directory, name)}
	if err := os.MkdirAll(store.directory, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), directoryPrefix) && entry.Name() != name {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return store, err
}

func formatFileName(id manifest.ChunkID) string {
	return fmt.Sprintf(fileNameFormat, id.Track, id.Index)
}

func (s *Store) resolvePath(id manifest.ChunkID) string {
	return filepath.Join(s.directory, formatFileName(id))
}

// Put implements peer.Store.
func (s *Store) Put(id manifest.ChunkID, data []byte) error {
	// Without O_TRUNC, storing a chunk again never disturbs a concurrent Get:
	// an ID always has the same bytes.
	file, err := os.OpenFile(s.resolvePath(id), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, dataErr := file.Write(data)
	_, checksumErr := file.Write(binary.LittleEndian.AppendUint32(nil, crc32.Checksum(data, crcTable)))
	return errors.Join(dataErr, checksumErr, file.Close())
}

// Get implements peer.Store.
func (s *Store) Get(id manifest.ChunkID, buffer []byte) bool {
	file, err := os.Open(s.resolvePath(id))
	if err != nil {
		return false
	}
	defer file.Close()
	var checksum [crc32.Size]byte
	_, dataErr := io.ReadFull(file, buffer)
	_, checksumErr := io.ReadFull(file, checksum[:])
	return dataErr == nil && checksumErr == nil && binary.LittleEndian.Uint32(checksum[:]) == crc32.Checksum(buffer, crcTable)
}

// Delete implements peer.Store. A file that cannot be removed is listed, and
// evicted again, after the next start.
func (s *Store) Delete(id manifest.ChunkID) { _ = os.Remove(s.resolvePath(id)) }

// List implements peer.Store, in the order in which the chunks were written. An
// unreadable directory is an empty cache.
func (s *Store) List() []peer.StoredChunk {
	entries, _ := os.ReadDir(s.directory)
	var chunks []peer.StoredChunk
	writtenAt := map[manifest.ChunkID]time.Time{}
	for _, entry := range entries {
		var id manifest.ChunkID
		if _, err := fmt.Sscanf(entry.Name(), fileNameFormat, &id.Track, &id.Index); err != nil || entry.Name() != formatFileName(id) {
			continue
		}
		if info, err := entry.Info(); err == nil && info.Size() > crc32.Size {
			chunks = append(chunks, peer.StoredChunk{ID: id, Size: int(info.Size()) - crc32.Size})
			writtenAt[id] = info.ModTime()
		}
	}
	slices.SortStableFunc(chunks, func(a, b peer.StoredChunk) int { return writtenAt[a.ID].Compare(writtenAt[b.ID]) })
	return chunks
}
