package playback_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/playback"
)

// narrowSource is an origin whose concurrent responses share one link, in turns of a packet.
type narrowSource struct {
	manifest.Source
	bitsPerSecond float64
	link          chan struct{}
}

func (s narrowSource) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	const packetSize = 10_000
	size, err := s.Source.ReadRange(ctx, path, offset, buffer)
	for remaining := size; remaining > 0 && err == nil; remaining -= packetSize {
		s.link <- struct{}{}
		err = sleep.For(ctx, time.Duration(8e9*float64(min(remaining, packetSize))/s.bitsPerSecond))
		<-s.link
	}
	return size, err
}

func TestCachedSegmentArrivesAtTheRateOfTheOrigin(t *testing.T) {
	// An expectedRate of 0 means at once.
	for _, testCase := range []struct {
		track                    uint16
		originRate, expectedRate float64
	}{{0, 5e6, 5e6}, {0, 2.2e6, 3e6}, {0, 20e6, 0}, {1, 10e6, 0}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				catalog := testutil.Must(synthetic.NewRenditionCatalog(1, 1, 2*time.Minute, []float64{2e6, 8e6}))
				source := narrowSource{catalog.NewSource(0), testCase.originRate, make(chan struct{}, 1)}
				keys := []ed25519.PublicKey{catalog.PublisherKey()}
				files := playback.Files{Title: testutil.Must(manifest.Open(t.Context(), source, synthetic.FormatName(0), keys))}
				files.Peer = testutil.Must(peer.New(peer.Config{Title: files.Title}))
				defer files.Peer.Abort()
				track := catalog.GetTrack(testCase.track)
				size := int64(track.ChunkSize) * int64(track.ChunksPerSegment)
				readSegment := func(index int64) time.Duration {
					startedAt := time.Now()
					testutil.Must(files.ReadRange(t.Context(), synthetic.FormatMediaPath(testCase.track), index*size, size, size))
					return time.Since(startedAt)
				}
				readSegment(0)
				time.Sleep(30 * time.Second) // The Peer fills its buffer floor.
				elapsed, expected := readSegment(1), time.Duration(0)
				if testCase.expectedRate > 0 {
					expected = time.Duration(8e9 * float64(size) / testCase.expectedRate)
				}
				if (elapsed - expected).Abs() > expected/4 {
					t.Errorf("the cached segment took %v, expected %v", elapsed, expected)
				}
			})
		})
	}
}
