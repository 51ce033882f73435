//go:build !js

package client

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/novellastream/chunkpay/internal/base/durable"
)

// FileStore is a Store in one file. It also uses the same path with the suffixes
// ".lock" and ".tmp". The operating system releases the lock when a process dies.
type FileStore struct {
	path       string
	lock       *flock.Flock
	fileSystem fileSystem
}

// NewFileStore returns the Store at path, whose directory must exist.
// If path is a symbolic link, its target is locked and replaced.
func NewFileStore(path string) *FileStore {
	// Open reports a path that cannot be resolved.
	if target, err := durable.ResolveLinks(path); err == nil {
		path = target
	}
	return &FileStore{path: path, lock: flock.New(path + ".lock"), fileSystem: osFileSystem{}}
}

// Open implements Store.
func (s *FileStore) Open() ([]byte, error) {
	if s.lock.Locked() {
		return nil, fmt.Errorf("%w: %s", ErrWalletLocked, s.path)
	}
	locked, err := s.lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("client: lock wallet: %w", err)
	}
	if !locked {
		return nil, fmt.Errorf("%w: %s", ErrWalletLocked, s.path)
	}
	data, err := s.fileSystem.ReadFile(s.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(fmt.Errorf("client: read wallet: %w", err), s.Close())
	}
	return data, nil
}

// HasAbandonedTokens reports whether the wallet holds redemptions, and no client has it open.
// It locks only a wallet that holds some, and only for a moment.
func (s *FileStore) HasAbandonedTokens() (bool, error) {
	data, err := s.fileSystem.ReadFile(s.path)
	if err != nil {
		return false, fmt.Errorf("client: read wallet: %w", err)
	}
	contents, err := decodeWallet(data)
	if err != nil || len(contents.claims) == 0 {
		return false, err
	}
	if _, err := s.Open(); errors.Is(err, ErrWalletLocked) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, s.Close()
}

// Save implements Store. A crash at any point leaves the old or the new contents.
func (s *FileStore) Save(data []byte) error {
	temporaryPath := s.path + ".tmp"
	file, err := s.fileSystem.Create(temporaryPath)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := s.fileSystem.Rename(temporaryPath, s.path); err != nil {
		return err
	}
	return s.fileSystem.SyncDirectory(filepath.Dir(s.path))
}

// Close implements Store.
func (s *FileStore) Close() error { return s.lock.Unlock() }

// fileSystem lets tests simulate a power loss at each operation of Save.
type fileSystem interface {
	ReadFile(path string) ([]byte, error)
	Create(path string) (syncedFile, error)
	Rename(oldPath, newPath string) error
	SyncDirectory(path string) error
}

type syncedFile interface {
	io.WriteCloser
	Sync() error
}

type osFileSystem struct{}

func (osFileSystem) ReadFile(path string) ([]byte, error) { return os.ReadFile(path) }

func (osFileSystem) Create(path string) (syncedFile, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
}

func (osFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFileSystem) SyncDirectory(path string) error { return durable.SyncDirectory(path) }
