package httpsource

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/manifest"
)

const (
	// maxSpoolCount covers the files that a player and its read-ahead use at one time.
	maxSpoolCount = 16
	// spoolStallTimeout ends a response that sends nothing.
	spoolStallTimeout = 10 * time.Second
)

// errSpoolFile reports a temporary file that cannot be used, as on a full disk. The range is then read without it.
var errSpoolFile = errors.New("the temporary file is unusable")

// spool serves the ranges of one file from one response of a server that ignores
// Range. It reads the body only as far as ranges need, into a temporary file.
type spool struct {
	path string
	// lock guards the fields below. It is a channel so that waiting obeys a context.
	lock chan struct{}
	// body is nil before a response is adopted. cancelBody ends its request.
	body       io.ReadCloser
	cancelBody context.CancelFunc
	file       *os.File
	size       int64
	isComplete bool
	// servedOffsets holds the ranges already returned. A caller that repeats one may
	// have found it corrupt, so the file is then fetched again.
	servedOffsets map[int64]bool
	// userCount is guarded by the mutex of the spoolSet.
	userCount int
}

// spoolSet holds the spools, the most recently used one last.
type spoolSet struct {
	mutex  sync.Mutex
	spools []*spool
}

// acquire returns the locked spool of path. It returns nil if there is none and mayCreate is false.
func (s *spoolSet) acquire(ctx context.Context, path string, mayCreate bool) (*spool, error) {
	s.mutex.Lock()
	acquired := &spool{path: path}
	if index := slices.IndexFunc(s.spools, func(other *spool) bool { return other.path == path }); index >= 0 {
		acquired = s.spools[index]
		s.spools = slices.Delete(s.spools, index, index+1)
	} else if acquired.lock = make(chan struct{}, 1); !mayCreate {
		s.mutex.Unlock()
		return nil, nil
	}
	s.spools = append(s.spools, acquired)
	acquired.userCount++
	s.mutex.Unlock()
	select {
	case acquired.lock <- struct{}{}:
		return acquired, nil
	case <-ctx.Done():
		s.removeUser(acquired)
		return nil, ctx.Err()
	}
}

func (s *spoolSet) release(released *spool) {
	<-released.lock
	s.removeUser(released)
}

func (s *spoolSet) removeUser(released *spool) {
	s.mutex.Lock()
	released.userCount--
	s.mutex.Unlock()
	s.trim(maxSpoolCount)
}

// trim removes unused spools that are empty, and the oldest ones beyond maxCount.
func (s *spoolSet) trim(maxCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	excessCount := len(s.spools) - maxCount
	s.spools = slices.DeleteFunc(s.spools, func(candidate *spool) bool {
		if candidate.userCount > 0 || candidate.body != nil && excessCount <= 0 {
			return false
		}
		excessCount--
		candidate.discard()
		return true
	})
}

// adopt makes body, a whole file, the content of an empty spool.
func (s *spool) adopt(directory string, body io.ReadCloser, cancelBody context.CancelFunc) (err error) {
	s.body, s.cancelBody, s.servedOffsets = body, cancelBody, map[int64]bool{}
	_ = os.MkdirAll(directory, 0o700) // The system may have emptied a cache. CreateTemp reports a failure.
	if s.file, err = os.CreateTemp(directory, "chunkpay-spool-"); err != nil {
		s.discard()
		return fmt.Errorf("%w: %w", errSpoolFile, err)
	}
	// Except on Windows this succeeds, and the file then cannot outlive the process.
	_ = os.Remove(s.file.Name())
	return nil
}

func (s *spool) discard() {
	if s.body != nil {
		s.cancelBody()
		s.body.Close()
	}
	if s.file != nil {
		s.file.Close()
		_ = os.Remove(s.file.Name())
	}
	s.body, s.file, s.size, s.isComplete, s.servedOffsets = nil, nil, 0, false, nil
}

// readRange fills buffer. If ctx ends first, the response stays usable: a long
// skip may then span several calls.
func (s *spool) readRange(ctx context.Context, offset int64, buffer []byte) (int, error) {
	for end := offset + int64(len(buffer)); s.size < end && !s.isComplete; {
		if ctx.Err() != nil {
			return 0, fmt.Errorf("%w: %w", manifest.ErrUnavailable, ctx.Err())
		}
		stallTimer := time.AfterFunc(spoolStallTimeout, s.cancelBody)
		size, err := s.body.Read(buffer[:min(int64(len(buffer)), end-s.size)])
		stallTimer.Stop()
		if s.isComplete = errors.Is(err, io.EOF); err != nil && !s.isComplete {
			s.discard()
			return 0, fmt.Errorf("%w: %w", manifest.ErrUnavailable, err)
		}
		if _, err := s.file.Write(buffer[:size]); err != nil {
			s.discard()
			return 0, fmt.Errorf("%w: %w", errSpoolFile, err)
		}
		s.size += int64(size)
	}
	s.servedOffsets[offset] = true
	size, err := s.file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		s.discard()
		return 0, fmt.Errorf("%w: %w", errSpoolFile, err)
	}
	return size, nil
}
