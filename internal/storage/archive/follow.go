package archive

import (
	"context"
	"errors"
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
	// finalFetchTimeout is how long a stop waits for brokers that may have stopped too.
	finalFetchTimeout = 2 * time.Second
)

// IsClusterFailure reports whether err is a state of the cluster that [Writer.Follow] outlasts.
func IsClusterFailure(err error) bool {
	return hasCode(err, protocol.CodeUnavailable) || errors.Is(err, ErrRolledBack)
}

// Follow keeps the archive current until ctx ends, and then updates it once more. It logs failures
// and retries, but returns the error if the brokers refuse its token, which no retry changes.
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
		w.Logger.Warn("archive may lack the latest writes and account names", "error", err)
	}
	return nil
}

// finishFollowing archives the last entries and the names, which only Summarize fetches.
func (w *Writer) finishFollowing(ctx context.Context, source Source) error {
	fetching, cancelFetch := context.WithTimeout(ctx, finalFetchTimeout)
	defer cancelFetch()
	if err := w.Fetch(fetching, source); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, maxSummaryInterval)
	defer cancel()
	return w.Summarize(ctx, source)
}
