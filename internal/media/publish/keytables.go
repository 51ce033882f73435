package publish

import (
	"crypto/sha256"
	"encoding/hex"
	"net/url"
	"slices"

	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

// keyTable is the content of a file whose path starts with manifest.KeyTablePrefix.
type keyTable struct {
	playlistPath string
	data         []byte
}

// addKeyTable adds the table of an HLS media playlist, if that has a key. paths is the result of mapReferences.
func (l *Layout) addKeyTable(added document, paths []string) {
	pathsByURL := map[*url.URL]string{}
	for index, reference := range added.References {
		pathsByURL[reference.URL] = paths[index]
	}
	// A relative URI of the table is relative to manifest.PageDirectory.
	data := added.complete.ListKeys(func(uri *url.URL) string {
		if pathsByURL[uri] != "" {
			return httpsource.DescribeURL(&url.URL{Path: "../" + pathsByURL[uri]})
		}
		if playlist.IsPathRelative(uri) {
			return httpsource.DescribeURL(playlist.Resolve(&url.URL{Path: "../" + added.path}, uri))
		}
		return httpsource.DescribeURL(playlist.Resolve(added.url, uri))
	}).FormatKeyTable()
	if data != nil {
		l.keyTables = append(l.keyTables, keyTable{added.path, data})
	}
}

// writeKeyTables writes the tables, and adds them to the current track. A path has the table's hash, because caches keep it.
func (l *Layout) writeKeyTables(builder *manifest.Builder, writeFile manifest.WriteFunc) error {
	for _, table := range l.keyTables {
		trackIndex := slices.IndexFunc(l.tracks, func(track *trackLayout) bool { return track.name == table.playlistPath })
		hash := sha256.Sum256(table.data)
		chunk := manifest.Chunk{Path: manifest.FormatKeyTablePrefix(trackIndex) + hex.EncodeToString(hash[:16]), FileSize: int64(len(table.data))}
		if err := writeFile(chunk.Path, table.data); err != nil {
			return err
		}
		for data := range slices.Chunk(table.data, manifest.ChunkSize) {
			chunk.Size, chunk.Hash = len(data), sha256.Sum256(data)
			if err := builder.AddChunk(chunk); err != nil {
				return err
			}
			chunk.Offset += int64(len(data))
		}
	}
	return nil
}
