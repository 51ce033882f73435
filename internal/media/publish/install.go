package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	// The origin does not serve a name that starts with a dot.
	workDirectoryPrefix = ".install-"
	lockFileName        = ".publish.lock"
	lockPollInterval    = 100 * time.Millisecond
	// copyWorkerCount lets the file system commit the syncs of many files together.
	copyWorkerCount = 32
)

// Install copies the title to originDirectory/Name, replacing an earlier version
// only once the copy is complete and durable. reportProgress receives each number
// of bytes copied. Calls for one originDirectory wait for each other.
func (p *Publication) Install(ctx context.Context, originDirectory string, keyPolicy KeyPolicy, reportProgress func(byteCount int64)) error {
	paths, err := p.layout.listCompanions(p.Name, keyPolicy)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(originDirectory, 0o755); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(originDirectory, lockFileName), flock.SetPermissions(0o644))
	if _, err := lock.TryLockContext(ctx, lockPollInterval); err != nil {
		return err
	}
	defer lock.Close()
	if err := removeWorkDirectories(originDirectory); err != nil {
		return err
	}
	destination := filepath.Join(originDirectory, p.Name)
	if isInPlace, err := p.checkDestination(destination); err != nil || isInPlace {
		return err
	}
	workDirectory := filepath.Join(originDirectory, workDirectoryPrefix+p.Name)
	paths = slices.AppendSeq(append(paths, p.manifestPaths...), maps.Keys(p.layout.fileSizes))
	slices.Sort(paths)
	err = p.copyFiles(ctx, slices.Compact(paths), filepath.Join(workDirectory, "new"), reportProgress)
	if err == nil {
		err = replaceDirectory(workDirectory, destination)
	}
	return errors.Join(err, removeWorkDirectories(originDirectory))
}

// replaceDirectory moves "new" from workDirectory to destination, and the earlier version into workDirectory.
func replaceDirectory(workDirectory, destination string) error {
	staged := filepath.Join(workDirectory, "new")
	if exchangePaths(staged, destination) != nil {
		if err := os.Rename(destination, filepath.Join(workDirectory, "previous")); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := os.Rename(staged, destination); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(filepath.Dir(destination))
}

// removeWorkDirectories also removes those of processes that were killed. If one
// was killed between two renames, the earlier version of its title returns.
func removeWorkDirectories(originDirectory string) error {
	entries, err := os.ReadDir(originDirectory)
	for _, entry := range entries {
		name, found := strings.CutPrefix(entry.Name(), workDirectoryPrefix)
		if !found {
			continue
		}
		workDirectory, destination := filepath.Join(originDirectory, entry.Name()), filepath.Join(originDirectory, name)
		if _, statErr := os.Lstat(destination); errors.Is(statErr, fs.ErrNotExist) {
			if err := os.Rename(filepath.Join(workDirectory, "previous"), destination); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		err = errors.Join(err, os.RemoveAll(workDirectory))
	}
	return err
}

// CheckSource refuses a directory that originDirectory serves under another name than name. Sign
// would replace that title's manifest.
func (l *Layout) CheckSource(originDirectory, name string) error {
	entries, _ := os.ReadDir(originDirectory) // Without the directory, no title is served.
	for _, entry := range entries {
		servedPath, err := resolveRealPath(filepath.Join(originDirectory, entry.Name()))
		if _, statErr := os.Stat(filepath.Join(servedPath, manifest.RootPath)); err == nil && statErr == nil && servedPath == string(l.directory) && entry.Name() != name {
			return fmt.Errorf("the origin serves %s as title %q, which a manifest for %q would take offline; publish a copy of the directory", l.directory, entry.Name(), name)
		}
	}
	return nil
}

// checkDestination reports whether the title's directory is destination itself.
// It refuses a directory below destination, which Install would delete.
func (p *Publication) checkDestination(destination string) (isInPlace bool, err error) {
	source := string(p.layout.directory)
	destination, err = resolveRealPath(destination)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil && strings.HasPrefix(source, destination+string(filepath.Separator)) {
		err = fmt.Errorf("title directory %s is inside %s, which publishing replaces", source, destination)
	}
	return source == destination, err
}

// forEachPath calls operation concurrently, until the first error.
func forEachPath(ctx context.Context, paths []string, operation func(path string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copyWorkerCount)
	for _, path := range paths {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return operation(path)
		})
	}
	return group.Wait()
}

// copyFiles syncs the files only after it has written them all, so that one commit
// of the file system's journal covers many (journal/decisions/dash-and-delivery-chains.md).
func (p *Publication) copyFiles(ctx context.Context, paths []string, directory string, reportProgress func(byteCount int64)) error {
	var progressMutex sync.Mutex
	err := forEachPath(ctx, paths, func(path string) error {
		byteCount, err := p.copyFile(path, filepath.Join(directory, filepath.FromSlash(path)))
		progressMutex.Lock()
		defer progressMutex.Unlock()
		reportProgress(byteCount)
		return err
	})
	if err != nil {
		return err
	}
	err = forEachPath(ctx, paths, func(path string) error {
		file, err := os.OpenFile(filepath.Join(directory, filepath.FromSlash(path)), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
	if err != nil {
		return err
	}
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		return durable.SyncDirectory(path)
	})
}

func (p *Publication) copyFile(titlePath, destinationPath string) (int64, error) {
	source, err := p.layout.directory.openFile(titlePath)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	if err := os.MkdirAll(filepath.Dir(destinationPath), 0o755); err != nil {
		return 0, err
	}
	destination, err := os.Create(destinationPath)
	if err != nil {
		return 0, err
	}
	byteCount, err := io.Copy(destination, source)
	if signedSize, isListed := p.layout.fileSizes[titlePath]; err == nil && isListed && byteCount != signedSize {
		err = fmt.Errorf("%s changed from %d to %d bytes while it was being published", titlePath, signedSize, byteCount)
	}
	return byteCount, errors.Join(err, destination.Close())
}
