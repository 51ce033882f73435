package bucket

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/internal/storage/archive"
)

const (
	// tailInterval trades the lag of the bucket for requests.
	tailInterval = 2 * time.Second
	// tailOffset starts a tail just after the backup's fetch, which begins at each full second.
	tailOffset = 300 * time.Millisecond
	// checkpointInterval bounds the time for which the bucket keeps what the working copy has deleted.
	checkpointInterval = time.Minute
	// sessionRetryDelay is the pause after a failure.
	sessionRetryDelay = 2 * time.Second
)

// conflictRetries outlasts a request of an earlier session that reaches the store late.
var conflictRetries = retry.Policy{InitialDelay: 200 * time.Millisecond, MaxDelay: time.Second, Timeout: retry.NoTimeout, MaxAttempts: 3}

// Mirror copies an archive into a store. It keeps no state outside the store. Calls of Sync and Follow must not be concurrent.
type Mirror struct {
	writer *archive.Writer
	store  Store
	key    WriterKey
	limits sizeLimits
	notes  *noteQueue
	status *mirrorStatus
}

// NewMirror returns the mirror of the archive of writer. key is the result of [RecoveryKey.DeriveIndexKey].
func NewMirror(writer *archive.Writer, store Store, key WriterKey) (*Mirror, error) {
	m := &Mirror{writer: writer, store: store, key: key, limits: defaultLimits, notes: new(noteQueue), status: new(mirrorStatus)}
	writer.ObserveRecentNotes(m.notes.addFile)
	return m, writer.EnsureID()
}

// Sync makes the store hold exactly the current state of the archive.
func (m *Mirror) Sync(ctx context.Context) error {
	defer m.notes.reset(false)
	_, err := retry.Do(ctx, conflictRetries, func() (*session, error) {
		s, err := m.startSession(ctx)
		if !errors.Is(err, ErrExists) {
			err = retry.Permanent(err)
		}
		return s, err
	})
	return err
}

// startSession returns a session that has written its first checkpoint.
func (m *Mirror) startSession(ctx context.Context) (*session, error) {
	s, err := m.openSession(ctx)
	if err != nil {
		return nil, err
	}
	return s, s.writeCheckpoint(ctx)
}

// Follow keeps the store current until ctx ends. It logs failures and retries, so an outage of the store only costs time.
func (m *Mirror) Follow(ctx context.Context) {
	for {
		s, err := m.startSession(ctx)
		if err == nil {
			m.status.recordFailure(nil)
			m.writer.Logger.Info("mirroring the archive", "bucket", m.store.FormatURL(""))
			err = s.writeRecords(ctx)
		}
		m.notes.reset(false)
		if ctx.Err() != nil {
			return
		}
		m.status.recordFailure(err)
		m.writer.Logger.Error("the bucket is falling behind", "error", err)
		if sleep.For(ctx, sessionRetryDelay) != nil {
			return
		}
	}
}

// writeRecords writes tails and checkpoints until one fails or ctx ends.
func (s *session) writeRecords(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	checkpointRequests := make(chan struct{}, 1)
	group.Go(func() error {
		// A tail that takes longer than the interval is followed by the next one at once.
		for start := time.Now(); sleep.For(ctx, pacing.FindAlignedDelay(start.Add(-tailOffset), tailInterval)-time.Since(start)) == nil; {
			start = time.Now()
			needsCheckpoint, err := s.writeTail(ctx)
			if err != nil {
				return err
			} else if needsCheckpoint && len(checkpointRequests) == 0 {
				checkpointRequests <- struct{}{}
			}
		}
		return ctx.Err()
	})
	group.Go(func() (err error) {
		for err == nil {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-checkpointRequests:
			case <-time.After(checkpointInterval):
			}
			err = s.writeCheckpoint(ctx)
		}
		return err
	})
	return group.Wait()
}
