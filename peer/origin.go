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

// originState tracks the requests to the origin.
type originState struct {
	fetches     map[manifest.ChunkID]context.CancelFunc
	loadingPage bool
	isExternal  bool
	// fetchedAt is the start of the last fetch within the window.
	fetchedAt    time.Time
	backoffUntil time.Time
}

func (o *originState) isInUse(now time.Time) bool { return now.Sub(o.fetchedAt) < time.Second }

func (o *originState) canPrefetch(now time.Time) bool {
	return len(o.fetches) < maxOriginPrefetches && !now.Before(o.backoffUntil)
}

// peekChunkLocked returns the manifest entry of id, or starts to load its page
// and returns nil.
func (p *Peer) peekChunkLocked(id manifest.ChunkID, now time.Time) *manifest.Chunk {
	chunk := p.title.PeekChunk(id)
	if chunk != nil || p.origin.loadingPage || now.Before(p.origin.backoffUntil) {
		return chunk
	}
	p.origin.loadingPage = true
	p.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, originTimeout)
		defer cancel()
		_, err := p.title.LoadChunk(ctx, id)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.origin.loadingPage = false
		if err != nil {
			p.origin.backoffUntil = time.Now().Add(originBackoff)
		}
		p.scheduleLocked(time.Now())
	})
	return nil
}

// fetchFromOriginLocked starts a fetch of id, whose page must be loaded, unless
// one is in progress.
func (p *Peer) fetchFromOriginLocked(id manifest.ChunkID) {
	if p.origin.fetches[id] != nil {
		return
	}
	if p.origin.isExternal {
		p.deferToCallerLocked(id)
		return
	}
	ctx, cancel := context.WithCancel(p.ctx)
	p.origin.fetches[id] = cancel
	if p.window.contains(id) {
		p.origin.fetchedAt = time.Now()
	}
	p.goroutines.Go(func() {
		defer cancel()
		p.runOriginFetch(ctx, p.title.PeekChunk(id))
	})
}

// cancelOriginPrefetchLocked cancels the fetches that a seek has made useless.
func (p *Peer) cancelOriginPrefetchLocked() {
	for id, cancel := range p.origin.fetches {
		if !p.window.contains(id) && len(p.waiters[id]) == 0 {
			cancel()
		}
	}
}

func (p *Peer) runOriginFetch(ctx context.Context, chunk *manifest.Chunk) {
	buffer := acquireChunkBuffer()
	defer buffer.release()
	data, err := p.fetchWithRetries(ctx, chunk, buffer.getData(chunk.Size))
	if err == nil {
		p.storeChunk(chunk.ID, data, SourceOrigin, func(time.Time) {
			delete(p.origin.fetches, chunk.ID)
			p.statistics.OriginBytes += int64(len(data))
		})
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	delete(p.origin.fetches, chunk.ID)
	if ctx.Err() == nil {
		p.logger.Warn("origin fetch failed", "track", chunk.ID.Track, "index", chunk.ID.Index, "error", err)
		p.origin.backoffUntil = now.Add(originBackoff)
		p.wakeWaitersLocked(chunk.ID, err)
	}
	p.scheduleLocked(now)
}

func (p *Peer) fetchWithRetries(ctx context.Context, chunk *manifest.Chunk, buffer []byte) ([]byte, error) {
	timeout := originTimeout
	return retry.Do(ctx, retry.Policy{InitialDelay: originRetryDelay, MaxDelay: originBackoff, Timeout: retry.NoTimeout, MaxAttempts: originAttemptCount}, func() ([]byte, error) {
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		// The timeout doubles, so that a link too slow for the first still plays.
		timeout *= 2
		data, err := p.title.FetchChunk(attemptCtx, chunk, buffer)
		if err != nil && (errors.Is(err, manifest.ErrForbidden) || errors.Is(err, fs.ErrNotExist) || !p.hasWaiter(chunk.ID)) {
			err = retry.Permanent(err)
		}
		return data, err
	})
}

// hasWaiter reports whether a read is blocked on id. A prefetch is not repeated at
// once, because that would multiply the load on an origin that is failing.
func (p *Peer) hasWaiter(id manifest.ChunkID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.waiters[id]) > 0
}
