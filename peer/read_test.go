package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
)

const testChunkCount, testReadAhead = 600, 13 * time.Second

// testOrigin is an in-memory origin whose media reads can be intercepted.
type testOrigin struct {
	manifest.Source
	catalog   *synthetic.Catalog
	readCount atomic.Int64
	// intercept, if set, runs after each media read and may alter the bytes.
	intercept func(ctx context.Context, index uint32, data []byte) error
}

func (o *testOrigin) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	size, err := o.Source.ReadRange(ctx, path, offset, buffer)
	if path == synthetic.MediaPath {
		if o.readCount.Add(1); o.intercept != nil {
			err = o.intercept(ctx, uint32(offset/manifest.ChunkSize), buffer)
		}
	}
	return size, err
}

func newTestOrigin(t *testing.T) *testOrigin {
	catalog, err := synthetic.NewCatalog(1, 1, testChunkCount*synthetic.ChunkDuration)
	if err != nil {
		t.Fatal(err)
	}
	return &testOrigin{Source: catalog.NewSource(0), catalog: catalog}
}

// shortenBuffer sets a short buffer floor and read-ahead unless config has its own, so that a test needs few
// chunks. readahead_test.go covers the defaults.
func shortenBuffer(config *Config) {
	config.Policy.UrgentWindow = cmp.Or(config.Policy.UrgentWindow, 3*time.Second)
	config.Settings.ReadAhead = cmp.Or(config.Settings.ReadAhead, testReadAhead)
}

func (o *testOrigin) openTitle(t *testing.T) *manifest.Title {
	title, err := manifest.Open(t.Context(), o, synthetic.FormatName(0), []ed25519.PublicKey{o.catalog.PublisherKey()})
	if err != nil {
		t.Fatal(err)
	}
	return title
}

// startPeer starts a Peer without a client.
func (o *testOrigin) startPeer(t *testing.T, config Config) *Peer {
	shortenBuffer(&config)
	config.Title = o.openTitle(t)
	p, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Abort)
	return p
}

func (o *testOrigin) expectChunk(t *testing.T, p *Peer, index uint32, expectedSource Source) {
	t.Helper()
	data, source, err := p.ReadChunk(t.Context(), manifest.ChunkID{Index: index}, nil)
	if err != nil || source != expectedSource || !o.catalog.IsChunk(data, 0, index) {
		t.Fatalf("ReadChunk(%d) = (%d bytes, source %d, %v), expected the chunk from source %d", index, len(data), source, err, expectedSource)
	}
}

// mapStore is a Store in memory that can refuse writes.
type mapStore struct {
	mutex  sync.Mutex
	chunks map[manifest.ChunkID][]byte
	putErr error
}

func (s *mapStore) Put(id manifest.ChunkID, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.putErr == nil {
		s.chunks[id] = slices.Clone(data)
	}
	return s.putErr
}

func (s *mapStore) Get(id manifest.ChunkID, buffer []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return copy(buffer, s.chunks[id]) > 0
}

func (s *mapStore) Delete(id manifest.ChunkID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.chunks, id)
}

func (s *mapStore) List() (chunks []StoredChunk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, data := range s.chunks {
		chunks = append(chunks, StoredChunk{ID: id, Size: len(data)})
	}
	return chunks
}

func TestOriginSuppliesOnlyTheUrgentWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newTestOrigin(t)
		p := origin.startPeer(t, Config{})
		// The window crosses a manifest page, and then reaches the end of the title.
		for _, step := range []struct{ index, expectedReads int64 }{{250, 12}, {251, 13}, {250, 13}, {testChunkCount - 2, 15}} {
			origin.expectChunk(t, p, uint32(step.index), SourceOrigin)
			time.Sleep(time.Minute)
			if readCount := origin.readCount.Load(); readCount != step.expectedReads {
				t.Errorf("after reading chunk %d, the origin had %d reads, expected %d", step.index, readCount, step.expectedReads)
			}
		}
		statistics := p.Statistics()
		if statistics.OriginBytes != 15*manifest.ChunkSize || statistics.ReadBytes != 3*manifest.ChunkSize || statistics.BufferedBytes != manifest.ChunkSize {
			t.Errorf("statistics = %+v, expected 15 chunks fetched, 3 read and 1 buffered", statistics)
		}
	})
}

func TestReadAheadOfThePlayheadDoesNotWaitWithoutPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newTestOrigin(t)
		p := origin.startPeer(t, Config{})
		start := time.Now()
		for index := range uint32(60) {
			p.SetPlayhead(0)
			origin.expectChunk(t, p, index, SourceOrigin)
		}
		if elapsed := time.Since(start); elapsed != 0 {
			t.Errorf("the reads took %v of virtual time, expected none", elapsed)
		}
	})
}

func TestOriginFailuresReachTheReader(t *testing.T) {
	for name, testCase := range map[string]struct {
		failureCount int64
		failure      error
		expectedErr  error
	}{
		"altered bytes":       {originAttemptCount, nil, manifest.ErrHashMismatch},
		"altered bytes, once": {1, nil, nil},
		"forbidden":           {1, manifest.ErrForbidden, manifest.ErrForbidden},
		"missing":             {1, fs.ErrNotExist, fs.ErrNotExist},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				origin := newTestOrigin(t)
				var attemptCount atomic.Int64
				origin.intercept = func(_ context.Context, index uint32, data []byte) error {
					if index == 0 && attemptCount.Add(1) <= testCase.failureCount {
						data[0] ^= 1
						return testCase.failure
					}
					return nil
				}
				p := origin.startPeer(t, Config{})
				if _, _, err := p.ReadChunk(t.Context(), manifest.ChunkID{}, nil); !errors.Is(err, testCase.expectedErr) {
					t.Errorf("error = %v, expected %v", err, testCase.expectedErr)
				}
				origin.expectChunk(t, p, 0, SourceOrigin)
			})
		})
	}
}

func TestBlockedReadEndsWithItsContextOrThePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newTestOrigin(t)
		origin.intercept = func(ctx context.Context, _ uint32, _ []byte) error {
			<-ctx.Done()
			return ctx.Err()
		}
		p := origin.startPeer(t, Config{})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, _, err := p.ReadChunk(ctx, manifest.ChunkID{}, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error = %v, expected %v", err, context.DeadlineExceeded)
		}
		time.AfterFunc(time.Second, p.Abort)
		if _, _, err := p.ReadChunk(t.Context(), manifest.ChunkID{}, nil); !errors.Is(err, ErrClosed) {
			t.Errorf("error = %v, expected %v", err, ErrClosed)
		}
	})
}

func TestStoredChunksAreVerifiedBeforeUse(t *testing.T) {
	origin := newTestOrigin(t)
	store := &mapStore{chunks: map[manifest.ChunkID][]byte{
		{Index: 0}:              origin.catalog.AppendChunk(nil, 0, 0),
		{Index: 1}:              origin.catalog.AppendChunk(nil, 0, 99),
		{Index: 2}:              origin.catalog.AppendChunk(nil, 0, 2)[:100],
		{Index: testChunkCount}: {1},
	}}
	p := origin.startPeer(t, Config{Store: store})
	for index, expectedSource := range []Source{SourceStore, SourceOrigin, SourceOrigin} {
		origin.expectChunk(t, p, uint32(index), expectedSource)
	}
	store.Delete(manifest.ChunkID{Index: 0})
	origin.expectChunk(t, p, 0, SourceOrigin)
}

func TestPlaybackSurvivesAFullStore(t *testing.T) {
	origin := newTestOrigin(t)
	p := origin.startPeer(t, Config{Store: &mapStore{putErr: errors.New("disk is full")}})
	for index := range uint32(20) {
		origin.expectChunk(t, p, index, SourceOrigin)
	}
}

func TestCacheSizeChangesWhilePlaying(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, store := newTestOrigin(t), &mapStore{chunks: map[manifest.ChunkID][]byte{}}
		p := origin.startPeer(t, Config{Store: store, Settings: Settings{CacheSize: 30 * manifest.ChunkSize}})
		for index := range uint32(50) {
			origin.expectChunk(t, p, index, SourceOrigin)
		}
		// The 12 chunks of the urgent window are kept under any limit.
		for _, step := range []struct{ limitCount, expectedCount int64 }{{30, 30}, {20, 20}, {1, 12}} {
			synctest.Wait()
			if err := p.UpdateSettings(Settings{CacheSize: step.limitCount * manifest.ChunkSize}); err != nil {
				t.Fatal(err)
			}
			storedCount, cacheBytes := int64(len(store.List())), p.Statistics().CacheBytes
			if storedCount != step.expectedCount || cacheBytes != step.expectedCount*manifest.ChunkSize {
				t.Errorf("with a limit of %d chunks, the store has %d and CacheBytes is %d, expected %d chunks", step.limitCount, storedCount, cacheBytes, step.expectedCount)
			}
		}
	})
}

func TestNewRefusesInvalidConfigurations(t *testing.T) {
	title := newTestOrigin(t).startPeer(t, Config{}).title
	for name, config := range map[string]Config{
		"no title":          {},
		"negative rate":     {Title: title, Settings: Settings{UploadBitsPerSecond: -1}},
		"inverted sources":  {Title: title, Policy: Policy{MinSources: 4, MaxSources: 2}},
		"deep pipeline":     {Title: title, Policy: Policy{PipelineDepth: maxPipelineDepth + 1}},
		"negative duration": {Title: title, Policy: Policy{UrgentWindow: -1}},
	} {
		if p, err := New(config); err == nil {
			p.Abort()
			t.Errorf("%s: New succeeded, expected an error", name)
		}
	}
}

func TestChunkThatChangesInTheStoreIsNotPlayed(t *testing.T) {
	origin, store := newTestOrigin(t), &mapStore{chunks: map[manifest.ChunkID][]byte{}}
	p := origin.startPeer(t, Config{Store: store})
	origin.expectChunk(t, p, 0, SourceOrigin)
	store.mutex.Lock()
	store.chunks[manifest.ChunkID{}][0] ^= 1
	store.mutex.Unlock()
	origin.expectChunk(t, p, 0, SourceOrigin)
}
