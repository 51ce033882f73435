package peer

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/novellastream/chunkpay/internal/base/retry"
	"github.com/novellastream/chunkpay/manifest"
)

const (
	// maxOriginPrefetches limits concurrent fetches, so that the first chunks after
	// a seek do not share the downlink with all later ones. Blocked reads are exempt.
	maxOriginPrefetches = 4
	originAttemptCount  = 3
	originTimeout       = 15 * time.Second
	originRetryDelay    = 250 * time.Millisecond
	// originBackoff is the pause in prefetching after a fetch has failed.
	originBackoff = 2 * time.Second
)

// originFetcher loads chunks and manifest pages from the origin.
type originFetcher struct {
	env        *environment
	cache      *chunkCache
	storeChunk func(id manifest.ChunkID, data []byte, source Source, finishLocked func(now time.Time))
	// scheduleLocked is called after a page load and after a failed fetch.
	scheduleLocked func(now time.Time)

	fetches     map[manifest.ChunkID]context.CancelFunc
	loadingPage bool
	isExternal  bool
	// fetchedAt is the start of the last fetch within the window.
	fetchedAt time.Time
	// addedAt is the time of the last AddChunk.
	addedAt      time.Time
	backoffUntil time.Time
	bandwidth    bandwidthEstimator
}

func (o *originFetcher) isInUse(now time.Time) bool { return now.Sub(o.fetchedAt) < time.Second }

func (o *originFetcher) canPrefetch(now time.Time) bool {
	return len(o.fetches) < maxOriginPrefetches && !now.Before(o.backoffUntil)
}

// peekChunkLocked returns the manifest entry of id, or starts to load its page
// and returns nil.
func (o *originFetcher) peekChunkLocked(id manifest.ChunkID, now time.Time) *manifest.Chunk {
	chunk := o.env.title.PeekChunk(id)
	if chunk != nil || o.loadingPage || now.Before(o.backoffUntil) {
		return chunk
	}
	o.loadingPage = true
	o.env.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(o.env.ctx, originTimeout)
		defer cancel()
		_, err := o.env.title.LoadChunk(ctx, id)
		o.env.mutex.Lock()
		defer o.env.mutex.Unlock()
		o.loadingPage = false
		if err != nil {
			o.backoffUntil = time.Now().Add(originBackoff)
		}
		o.scheduleLocked(time.Now())
	})
	return nil
}

// startFetchLocked starts a fetch of id, whose page must be loaded, unless
// one is in progress.
func (o *originFetcher) startFetchLocked(id manifest.ChunkID) {
	if o.fetches[id] != nil {
		return
	}
	if o.isExternal {
		o.cache.wakeWaitersLocked(id, ErrNeedsOrigin) // A chunk that nobody reads is not prefetched.
		return
	}
	ctx, cancel := context.WithCancel(o.env.ctx)
	o.fetches[id] = cancel
	if o.env.window.contains(id) {
		o.fetchedAt = time.Now()
	}
	o.env.goroutines.Go(func() {
		defer cancel()
		o.runFetch(ctx, o.env.title.PeekChunk(id))
	})
}

// cancelPrefetchLocked cancels the fetches that a seek has made useless.
func (o *originFetcher) cancelPrefetchLocked() {
	for id, cancel := range o.fetches {
		if !o.env.window.contains(id) && len(o.cache.waiters[id]) == 0 {
			cancel()
		}
	}
}

func (o *originFetcher) runFetch(ctx context.Context, chunk *manifest.Chunk) {
	buffer := acquireChunkBuffer()
	defer buffer.release()
	startedAt := time.Now()
	data, err := o.fetchWithRetries(ctx, chunk, buffer.getData(chunk.Size))
	if err == nil {
		load := originLoad{byteCount: len(data), duration: time.Since(startedAt), isOneOfMany: true}
		o.storeChunk(chunk.ID, data, SourceOrigin, func(now time.Time) {
			o.bandwidth.recordLoad(load, now)
			delete(o.fetches, chunk.ID)
			o.env.statistics.OriginBytes += int64(len(data))
		})
		return
	}
	o.env.mutex.Lock()
	defer o.env.mutex.Unlock()
	now := time.Now()
	delete(o.fetches, chunk.ID)
	if ctx.Err() == nil {
		o.env.logger.Warn("origin fetch failed", "track", chunk.ID.Track, "index", chunk.ID.Index, "error", err)
		o.backoffUntil = now.Add(originBackoff)
		o.cache.wakeWaitersLocked(chunk.ID, err)
	}
	o.scheduleLocked(now)
}

func (o *originFetcher) fetchWithRetries(ctx context.Context, chunk *manifest.Chunk, buffer []byte) ([]byte, error) {
	timeout := originTimeout
	return retry.Do(ctx, retry.Policy{InitialDelay: originRetryDelay, MaxDelay: originBackoff, Timeout: retry.NoTimeout, MaxAttempts: originAttemptCount}, func() ([]byte, error) {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		// The timeout doubles, so that a link too slow for the first still plays.
		timeout *= 2
		data, err := o.env.title.FetchChunk(attemptCtx, chunk, buffer)
		if err != nil && (errors.Is(err, manifest.ErrForbidden) || errors.Is(err, fs.ErrNotExist) || !o.cache.hasWaiter(chunk.ID)) {
			err = retry.Permanent(err)
		}
		return data, err
	})
}
