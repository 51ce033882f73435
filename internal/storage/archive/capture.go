package archive

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/storage/feed"
	"github.com/novellastream/chunkpay/internal/storage/history"
)

// captureRetries outlasts several rounds of a running backup.
var captureRetries = retry.Policy{InitialDelay: 20 * time.Millisecond, MaxDelay: time.Second, Timeout: 2 * time.Minute}

var errChanged = errors.New("the backup changed the archive while its files were opened")

// FileInfo describes one file of an archive.
type FileInfo struct {
	// Path is relative to the archive, with slashes.
	Path    string
	Size    int64
	ModTime time.Time
}

// IsAppendOnly reports whether the backup extends the file. It replaces every other file as a whole.
func (f FileInfo) IsAppendOnly() bool { return strings.HasSuffix(f.Path, feed.SegmentSuffix) }

// IsShortLived reports whether a running backup replaces or deletes the file within a minute.
func (f FileInfo) IsShortLived() bool {
	return path.Ext(f.Path) == ".json" || path.Base(path.Dir(f.Path)) == recentNotesName
}

// CapturedFile is a file with the size that it had when it was captured. The backup only appends to
// files, replaces them by renaming, or deletes them, so that content stays readable.
type CapturedFile struct {
	FileInfo
	// Content is nil if the caller did not need it.
	Content *os.File
}

// Capture holds the files of one state of an archive, until Close.
type Capture struct {
	Files []CapturedFile

	directory string
	// needsContent selects the files to open.
	needsContent func(FileInfo) bool
}

// captureArchive returns one state of the archive in directory, also while a backup runs. To read
// file after file would mix states, and miss the files that the backup replaces meanwhile.
func captureArchive(ctx context.Context, directory string, needsContent func(FileInfo) bool) (*Capture, error) {
	var content manifest
	if err := readManifest(filepath.Join(directory, manifestName), &content); err != nil {
		return nil, describeMissingArchive(directory, err)
	}
	return retry.Do(ctx, captureRetries, func() (*Capture, error) {
		c := &Capture{directory: directory, needsContent: needsContent}
		err := c.addAllFiles(&content)
		if err != nil {
			c.Close()
		}
		if !errors.Is(err, errChanged) {
			err = retry.Permanent(err)
		}
		return c, err
	})
}

// addAllFiles adds each list before the files that it names. It fails with errChanged
// if a list has changed meanwhile in more than the end of the entries.
func (c *Capture) addAllFiles(content *manifest) error {
	before := c.readLists(content)
	err := errors.Join(c.addTree(manifestName), c.addTree(graphDirectoryName))
	for id := range content.ShardCount {
		shard := filepath.Base(newShardArchive(c.directory, id, content).directory)
		names, listErr := listNames(filepath.Join(c.directory, shard))
		// The notes of entries are written before them, and the inventory after them.
		order := func(name string) int {
			return slices.IndexFunc([]string{inventoryName, "timeline-", ""}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		}
		slices.SortStableFunc(names, func(a, b string) int { return order(a) - order(b) })
		for _, name := range names {
			err = errors.Join(err, c.addTree(filepath.Join(shard, name)))
		}
		err = errors.Join(err, listErr)
	}
	if err == nil && !reflect.DeepEqual(before, c.readLists(content)) {
		return errChanged
	}
	return err
}

// readLists returns the lists of files. A damaged one is captured as it is, for the audit to report.
func (c *Capture) readLists(content *manifest) (lists []any) {
	var current manifest
	_ = readManifest(filepath.Join(c.directory, manifestName), &current)
	lists = append(lists, current.getGraphs().Files, current.Incomplete)
	for id := range content.ShardCount {
		s := newShardArchive(c.directory, id, content)
		var storedCatalog catalog
		var storedInventory inventory
		_ = readCheckedFile(s.history.getCatalogPath(), &storedCatalog)
		_ = readCheckedFile(s.entries.getInventoryPath(), &storedInventory)
		lists = append(lists, storedCatalog, storedInventory.RetainedFrom)
		for _, record := range storedInventory.Timelines {
			lists = append(lists, record.Number, record.Snapshots)
		}
	}
	return lists
}

func isTemporaryName(name string) bool { return strings.HasPrefix(name, ".") }

// addTree adds the file with the relative path name, or the files below it. It skips those that vanish.
func (c *Capture) addTree(name string) error {
	// The backup can apply an erasure between the captures of a history file and of the file that lists that erasure as
	// applied. The copy would then keep the erased notes for ever. Without the latter file, it applies every erasure again.
	if base := filepath.Base(name); isTemporaryName(base) || base == history.LastErasureName {
		return nil
	}
	info, err := os.Stat(filepath.Join(c.directory, name))
	if err == nil && !info.IsDir() {
		err = c.addFile(name, info)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || !info.IsDir() {
		return err
	}
	names, err := listNames(filepath.Join(c.directory, name))
	for _, child := range names {
		err = errors.Join(err, c.addTree(filepath.Join(name, child)))
	}
	return err
}

func (c *Capture) addFile(name string, info fs.FileInfo) (err error) {
	file := CapturedFile{FileInfo: FileInfo{Path: filepath.ToSlash(name), Size: info.Size(), ModTime: info.ModTime()}}
	if c.needsContent(file.FileInfo) {
		if file.Content, err = os.Open(filepath.Join(c.directory, name)); err != nil {
			return err
		}
		// The file may have been replaced since info was read.
		if info, err = file.Content.Stat(); err != nil {
			return errors.Join(err, file.Content.Close())
		}
		file.Size, file.ModTime = info.Size(), info.ModTime()
	}
	c.Files = append(c.Files, file)
	return nil
}

// Close closes the files.
func (c *Capture) Close() {
	for _, file := range c.Files {
		if file.Content != nil {
			file.Content.Close()
		}
	}
}
