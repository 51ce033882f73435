package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
)

// modificationTimeSlack exceeds the granularity of modification times.
const modificationTimeSlack = 50 * time.Millisecond

func (c *Cluster) resolveCopyDirectory(broker config.Identity) string {
	return filepath.Join(c.Config.Directory, "disk-copies", broker.String())
}

// CopyDisk saves a broker's disk of one instant, for RestoreDisk. Most of it is saved
// while the broker runs. The broker is then suspended for what has changed, so that
// the copy of a large disk is no fault of its own. See journal/decisions/catch-up.md.
func (c *Cluster) CopyDisk(broker config.Identity) (err error) {
	copier := diskCopier{source: c.Config.DataDirectory(broker.ID), destination: c.resolveCopyDirectory(broker), copiedAt: map[string]time.Time{}}
	if err := os.RemoveAll(copier.destination); err != nil {
		return err
	}
	if _, running := c.ProcessIDs()[broker]; running {
		// The second pass catches up with the first, which may take seconds.
		if err := errors.Join(copier.updateDirectory("."), copier.updateDirectory("."), c.Pause(broker)); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, c.Resume(broker)) }()
	}
	copier.isSuspended = true
	return copier.updateDirectory(".")
}

// diskCopier makes destination equal to source, in passes.
type diskCopier struct {
	source, destination string
	// copiedAt holds, by relative path, the time at which the last copy of a file began.
	copiedAt map[string]time.Time
	// isSuspended is set for the last pass. In the others, files may vanish.
	isSuspended bool
}

func (d *diskCopier) updateDirectory(directory string) error {
	entries, err := os.ReadDir(filepath.Join(d.source, directory))
	if err == nil {
		err = os.MkdirAll(filepath.Join(d.destination, directory), 0o700)
	}
	copies, _ := os.ReadDir(filepath.Join(d.destination, directory)) // After an error, nothing is listed.
	for _, entry := range copies {
		path := filepath.Join(directory, entry.Name())
		if _, statErr := os.Lstat(filepath.Join(d.source, path)); statErr != nil {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.destination, path)))
		}
	}
	for index := 0; err == nil && index < len(entries); index++ {
		if path := filepath.Join(directory, entries[index].Name()); entries[index].IsDir() {
			err = d.updateDirectory(path)
		} else {
			err = d.updateFile(path, index == len(entries)-1)
		}
		if errors.Is(err, fs.ErrNotExist) && !d.isSuspended {
			err = nil
		}
	}
	return err
}

// isImmutable reports whether a broker only ever replaces or deletes a file, once it is
// complete. A file that is incomplete at the time of the copy is one that the copy never uses.
func isImmutable(path string, isLast bool) bool {
	switch directory := filepath.Dir(path); {
	case directory == "snapshots":
		return true
	case filepath.Dir(directory) == "history":
		return filepath.Ext(path) != ".partial"
	default:
		return filepath.Dir(directory) == "feed" && !isLast
	}
}

func (d *diskCopier) updateFile(path string, isLast bool) error {
	source, destination := filepath.Join(d.source, path), filepath.Join(d.destination, path)
	info, err := os.Stat(source)
	if err != nil {
		return err
	}
	if previous, err := os.Stat(destination); err == nil && (os.SameFile(info, previous) || info.ModTime().Before(d.copiedAt[path])) {
		return nil
	}
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	if isImmutable(path, isLast) {
		return os.Link(source, destination)
	}
	d.copiedAt[path] = time.Now().Add(-modificationTimeSlack)
	return copyFile(source, destination, !d.isSuspended)
}

// copyFile with sync leaves no backlog of writes to delay the syncs of the brokers.
func copyFile(source, destination string, sync bool) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if _, err = io.Copy(output, input); err == nil && sync {
		err = output.Sync()
	}
	return errors.Join(err, output.Close())
}

// WipeDisk deletes the disk of a broker that is not running.
func (c *Cluster) WipeDisk(broker config.Identity) error {
	if _, running := c.ProcessIDs()[broker]; running {
		return fmt.Errorf("wipe the disk of %v: it is running", broker)
	}
	return os.RemoveAll(c.Config.DataDirectory(broker.ID))
}

// RestoreDisk replaces the disk of a broker that is not running with the last
// copy that CopyDisk saved, which it uses up.
func (c *Cluster) RestoreDisk(broker config.Identity) error {
	if err := c.WipeDisk(broker); err != nil {
		return err
	}
	return os.Rename(c.resolveCopyDirectory(broker), c.Config.DataDirectory(broker.ID))
}
