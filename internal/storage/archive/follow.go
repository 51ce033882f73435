package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/rpc/pacing"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// fetchInterval is how far Follow lets the archive lag.
	fetchInterval = time.Second
	// Follow updates the history at most a tenth of the time, within these intervals.
	minSummaryInterval, maxSummaryInterval = 2 * time.Second, time.Minute
	// stopTimeout limits the last update, and is below the 90 s for which systemd waits.
	stopTimeout = 80 * time.Second
)

// IsClusterFailure reports whether err is a state of the cluster that [Writer.Follow] outlasts.
func IsClusterFailure(err error) bool {
	return hasCode(err, protocol.CodeUnavailable) || errors.Is(err, ErrRolledBack) || errors.Is(err, ErrUnverifiedGap)
}

// Follow keeps the archive current until ctx ends, and then updates it once more. It logs failures
// and retries, but returns the error if the brokers refuse its token, which no retry changes, or if the last update fails.
func (w *Writer) Follow(ctx context.Context, source Source) error {
	tasks, following := errgroup.WithContext(ctx)
	repeatTask := func(findDelay func(lastDuration time.Duration) time.Duration, task func() error) {
		tasks.Go(func() error {
			for delay := findDelay(0); sleep.For(following, delay) == nil; {
				start := time.Now()
				err := task()
				if hasCode(err, protocol.CodeLoginExpired, protocol.CodeUnauthenticated, protocol.CodeForbidden) {
					return err
				}
				if err != nil && following.Err() == nil {
					w.Logger.Error("archive is falling behind", "error", err)
				}
				// The wait for a shard that is down is no work.
				if delay = findDelay(time.Since(start)); IsClusterFailure(err) {
					delay = findDelay(0)
				}
			}
			return nil
		})
	}
	// No shard waits for another, but all are fetched at the same times, so that
	// they almost always end at a consistent cut.
	findFetchDelay := func(time.Duration) time.Duration { return pacing.FindAlignedDelay(time.Now(), fetchInterval) }
	for _, shard := range w.shards {
		repeatTask(findFetchDelay, func() error { return w.fetchShard(following, source, shard) })
	}
	findSummaryDelay := func(lastDuration time.Duration) time.Duration {
		return min(max(10*lastDuration, minSummaryInterval), maxSummaryInterval)
	}
	repeatTask(findSummaryDelay, func() error { return w.Summarize(following, source) })
	if err := tasks.Wait(); err != nil {
		return err
	}
	if err := w.finishFollowing(context.WithoutCancel(ctx), source); err != nil {
		return fmt.Errorf("the last update has failed, so the archive may lack the latest writes and account names: %w", err)
	}
	return nil
}

// finishFollowing archives the last entries and the names, which only Summarize fetches.
func (w *Writer) finishFollowing(ctx context.Context, source Source) error {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	// Fetch outlasts a hung broker and an election, and gives up after fetchRetryTimeout without a leader.
	if err := w.Fetch(ctx, source); err != nil {
		return err
	}
	return w.Summarize(ctx, source)
}
