package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
)

// A trailer is a file's revision, and a checksum of that revision and the owner.
const trailerSize = 16

// mutableFile is a file of a shard that is replaced under the same name. Its trailer
// tells it from the intact file of another shard, or of another copy of the archive.
type mutableFile struct {
	history *historyStore
	name    string
}

func (f mutableFile) getPath() string { return filepath.Join(f.history.store.Directory, f.name) }

func (f mutableFile) buildTrailer(revision uint64) []byte {
	checksum := xxh3.HashStringSeed(f.history.getOwner().String(), revision)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, revision), checksum)
}

func (f mutableFile) readContent() ([]byte, error) {
	minRevision := f.history.getCatalog().FileRevisions[f.name]
	data, err := os.ReadFile(f.getPath())
	if err != nil {
		return nil, err
	} else if len(data) < trailerSize {
		return nil, io.ErrUnexpectedEOF
	}
	content, trailer := data[:len(data)-trailerSize], data[len(data)-trailerSize:]
	revision := binary.LittleEndian.Uint64(trailer)
	if !bytes.Equal(trailer, f.buildTrailer(revision)) {
		return nil, fmt.Errorf("its trailer is not that of %v", f.history.getOwner())
	}
	// A running backup may have replaced the catalog, and writes the file before it.
	var current catalog
	if revision < minRevision || revision > minRevision+1 &&
		readCheckedFile(f.history.getCatalogPath(), &current) == nil && revision > current.FileRevisions[f.name]+1 {
		return nil, fmt.Errorf("it has revision %d, expected %d, so it is from another copy of the archive", revision, minRevision)
	}
	return content, nil
}

// writeContent replaces the file, and then stores next as the catalog, with the new revision.
func (f mutableFile) writeContent(content []byte, next catalog) error {
	revisions := map[string]uint64{}
	maps.Copy(revisions, next.FileRevisions)
	revisions[f.name]++
	if err := writeBytes(f.getPath(), append(content, f.buildTrailer(revisions[f.name])...)); err != nil {
		return err
	}
	next.FileRevisions = revisions
	return f.history.storeCatalog(&next)
}
