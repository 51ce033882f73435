//go:build !js

package client

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestFileStoreIsLockedAndPersistent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	first, second := NewFileStore(path), NewFileStore(path)
	data, err := first.Open()
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "a new wallet is nil", data == nil, true)
	for _, store := range []Store{first, second} {
		_, err = store.Open()
		requireError(t, err, ErrWalletLocked)
	}
	testutil.RequireNoError(t, first.Save([]byte("longer contents")))
	testutil.RequireNoError(t, first.Save([]byte("contents")))
	testutil.RequireNoError(t, first.Close())

	data, err = second.Open()
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "contents", string(data), "contents")
	testutil.RequireNoError(t, second.Close())
}

var errPowerLoss = errors.New("power loss")

// crashingFileSystem fails from its operationLimit-th operation on. It tracks
// names and file contents separately, as each is durable only once synced.
type crashingFileSystem struct {
	names, syncedNames map[string]*crashingFile
	operationLimit     int
}

type crashingFile struct {
	fileSystem *crashingFileSystem
	data       []byte
	syncedSize int
}

func (s *crashingFileSystem) applyOperation(operation func()) error {
	if s.operationLimit == 0 {
		return errPowerLoss
	}
	s.operationLimit--
	operation()
	return nil
}

func (s *crashingFileSystem) ReadFile(path string) ([]byte, error) {
	if s.names[path] == nil {
		return nil, fs.ErrNotExist
	}
	return append([]byte{}, s.names[path].data...), nil
}

func (s *crashingFileSystem) Create(path string) (syncedFile, error) {
	file := s.names[path]
	if file == nil {
		file = new(crashingFile)
	}
	return file, s.applyOperation(func() { *file, s.names[path] = crashingFile{fileSystem: s}, file })
}

func (s *crashingFileSystem) Rename(oldPath, newPath string) error {
	return s.applyOperation(func() {
		s.names[newPath] = s.names[oldPath]
		delete(s.names, oldPath)
	})
}

func (s *crashingFileSystem) SyncDirectory(string) error {
	return s.applyOperation(func() { s.syncedNames = maps.Clone(s.names) })
}

func (f *crashingFile) Write(data []byte) (int, error) {
	return len(data), f.fileSystem.applyOperation(func() { f.data = append(f.data, data...) })
}

func (f *crashingFile) Sync() error {
	return f.fileSystem.applyOperation(func() { f.syncedSize = len(f.data) })
}

func (f *crashingFile) Close() error { return f.fileSystem.applyOperation(func() {}) }

// restart keeps keptPercent of all unsynced data, and the unsynced names or not.
func (s *crashingFileSystem) restart(keepNames bool, keptPercent int) {
	if !keepNames {
		s.names = maps.Clone(s.syncedNames)
	}
	for _, file := range s.names {
		file.data = file.data[:file.syncedSize+(len(file.data)-file.syncedSize)*keptPercent/100]
	}
	s.operationLimit = -1
}

func TestFileStoreSurvivesAPowerLossAtEveryOperation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet")
	versions := [][]byte{nil, []byte("first version"), []byte("second version"), []byte("third")}
	for operationLimit, finished := 0, false; !finished; operationLimit++ {
		for _, keepNames := range []bool{false, true} {
			for _, keptPercent := range []int{0, 50, 100} {
				disk := &crashingFileSystem{map[string]*crashingFile{}, map[string]*crashingFile{}, operationLimit}
				store := NewFileStore(path)
				store.fileSystem = disk
				savedIndex := 0
				for savedIndex+1 < len(versions) && store.Save(versions[savedIndex+1]) == nil {
					savedIndex++
				}
				finished = savedIndex+1 == len(versions)

				disk.restart(keepNames, keptPercent)
				data, err := store.Open()
				testutil.RequireNoError(t, err)
				isVersion := func(index int) bool {
					return index < len(versions) && bytes.Equal(data, versions[index]) && (data == nil) == (index == 0)
				}
				if !isVersion(savedIndex) && !isVersion(savedIndex+1) {
					t.Errorf("operationLimit=%d keepNames=%t keptPercent=%d: the wallet holds %q after version %d was saved",
						operationLimit, keepNames, keptPercent, data, savedIndex)
				}
				testutil.RequireNoError(t, store.Save([]byte("after the restart")))
				testutil.RequireNoError(t, store.Close())
			}
		}
	}
}
