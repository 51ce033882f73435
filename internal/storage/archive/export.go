package archive

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/base/retry"
)

// captureRetries outlasts several rounds of a running backup.
var captureRetries = retry.Policy{InitialDelay: 20 * time.Millisecond, MaxDelay: time.Second, Timeout: 2 * time.Minute}

var errChanged = errors.New("the backup changed the archive while its files were opened")

// capturedFile is an open file with the size that it had then. The backup only appends to
// files, replaces them by renaming, or deletes them, so that content stays readable.
type capturedFile struct {
	file   *os.File
	header *tar.Header
}

// capture holds the files of one state of an archive.
type capture struct {
	directory string
	files     []capturedFile
}

// Export writes one state of the archive in directory as a tar stream, also while a backup runs.
// A copy of file after file would mix states, and miss the files that the backup replaces meanwhile.
func Export(ctx context.Context, directory string, output io.Writer) error {
	var content manifest
	if err := readManifest(filepath.Join(directory, manifestName), &content); err != nil {
		return describeMissingArchive(directory, err)
	}
	captured, err := retry.Do(ctx, captureRetries, func() (*capture, error) {
		c := &capture{directory: directory}
		err := c.openFiles(&content)
		if err != nil {
			c.closeFiles()
		}
		if !errors.Is(err, errChanged) {
			err = retry.Permanent(err)
		}
		return c, err
	})
	if err != nil {
		return err
	}
	defer captured.closeFiles()
	writer := tar.NewWriter(output)
	for _, next := range captured.files {
		if err = errors.Join(ctx.Err(), writer.WriteHeader(next.header)); err == nil {
			_, err = io.CopyN(writer, next.file, next.header.Size)
		}
		if err != nil {
			return fmt.Errorf("export %s: %w", next.file.Name(), err)
		}
	}
	return writer.Close()
}

// openFiles opens each list before the files that it names. It fails with errChanged
// if a list has changed meanwhile in more than the end of the entries.
func (c *capture) openFiles(content *manifest) error {
	before := c.readLists(content)
	err := errors.Join(c.openTree(manifestName), c.openTree(graphDirectoryName))
	for id := range content.ShardCount {
		shard := filepath.Base(newShardArchive(c.directory, id, content).directory)
		names, listErr := listNames(filepath.Join(c.directory, shard))
		// The notes of entries are written before them, and the inventory after them.
		order := func(name string) int {
			return slices.IndexFunc([]string{inventoryName, "timeline-", ""}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		}
		slices.SortStableFunc(names, func(a, b string) int { return order(a) - order(b) })
		for _, name := range names {
			err = errors.Join(err, c.openTree(filepath.Join(shard, name)))
		}
		err = errors.Join(err, listErr)
	}
	if err == nil && !reflect.DeepEqual(before, c.readLists(content)) {
		return errChanged
	}
	return err
}

// readLists returns the lists of files. A damaged one is exported as it is, for the audit to report.
func (c *capture) readLists(content *manifest) (lists []any) {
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

// openTree opens the file with the relative path name, or the files below it. It skips those that vanish.
func (c *capture) openTree(name string) error {
	if isTemporaryName(filepath.Base(name)) {
		return nil
	}
	file, err := os.Open(filepath.Join(c.directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && !info.IsDir() {
		c.files = append(c.files, capturedFile{file, &tar.Header{Name: filepath.ToSlash(name), Mode: 0o600, Size: info.Size(), ModTime: info.ModTime().Truncate(time.Second)}})
		return nil
	}
	names, listErr := listNames(file.Name())
	err = errors.Join(err, listErr, file.Close())
	for _, child := range names {
		err = errors.Join(err, c.openTree(filepath.Join(name, child)))
	}
	return err
}

func (c *capture) closeFiles() {
	for _, captured := range c.files {
		captured.file.Close()
	}
}
