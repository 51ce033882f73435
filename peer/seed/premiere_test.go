package seed

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
)

func TestSeederFollowsAChangedPremiere(t *testing.T) {
	// An entry is released after lead, or is absent if that is 0.
	type entry struct {
		lead  time.Duration
		share float64
	}
	// The list changes after a minute, and the origin of the title is down until failsUntil.
	for name, c := range map[string]struct {
		first, second               entry
		failsUntil                  time.Duration
		isListFailing               bool
		fetchedCount, heldAtRelease int64
	}{
		"postponed":               {first: entry{5 * time.Minute, 1}, second: entry{5 * time.Hour, 1}, fetchedCount: 40, heldAtRelease: 40},
		"postponed beyond a day":  {first: entry{5 * time.Minute, 1}, second: entry{25 * time.Hour, 1}, fetchedCount: 80, heldAtRelease: 40},
		"postponed in an outage":  {first: entry{5 * time.Minute, 1}, second: entry{time.Hour, 1}, failsUntil: 6 * time.Minute, fetchedCount: 40, heldAtRelease: 40},
		"earlier":                 {first: entry{20 * time.Hour, 1}, second: entry{11 * time.Minute, 1}, failsUntil: 10 * time.Minute, fetchedCount: 40, heldAtRelease: 40},
		"larger share":            {first: entry{time.Hour, 0}, second: entry{time.Hour, 1}, fetchedCount: 40, heldAtRelease: 40},
		"cancelled":               {first: entry{time.Hour, 1}, failsUntil: 11 * time.Minute},
		"list that fails to load": {first: entry{time.Hour, 1}, isListFailing: true, failsUntil: 11 * time.Minute, fetchedCount: 40, heldAtRelease: 40},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				origin, startedAt := newCountingOrigin(), time.Now()
				var isChanged atomic.Bool
				seeder := testutil.Must(New(Config{
					Uplink: new(peer.Uplink), Settings: consent,
					ListPremieres: func(context.Context) ([]Premiere, error) {
						listed, premiere := c.first, newPremiere()
						if isChanged.Load() {
							listed = c.second
						}
						premiere.ReleaseAt, premiere.Share = startedAt.Add(listed.lead), listed.share
						switch {
						case listed.lead > 0:
							return []Premiere{premiere}, nil
						case c.isListFailing:
							return nil, manifest.ErrUnavailable
						}
						return nil, nil
					},
					StartPeer: func(ctx context.Context, _ int, _ string, config peer.Config) (*peer.Peer, error) {
						if time.Since(startedAt) < c.failsUntil {
							return nil, manifest.ErrUnavailable
						}
						config.Title = origin.openTitle(ctx)
						return peer.New(config)
					},
				}))
				defer seeder.Abort()
				time.Sleep(time.Minute)
				isChanged.Store(true)
				time.Sleep(time.Until(startedAt.Add(cmp.Or(c.second.lead, c.first.lead))))
				testutil.RequireEqual(t, "fetched chunks", origin.chunkCount.Load(), c.fetchedCount)
				testutil.RequireEqual(t, "held chunks", seeder.Statistics().CacheBytes/manifest.ChunkSize, c.heldAtRelease)
			})
		})
	}
}

func TestStoredTitleSurvivesAnOutageAtTheStart(t *testing.T) {
	for _, startErr := range []error{manifest.ErrUnavailable, context.DeadlineExceeded, manifest.ErrForbidden, manifest.CheckHTTPStatus(500), errors.New("not a manifest"), fs.ErrNotExist, manifest.ErrSignature} {
		synctest.Test(t, func(t *testing.T) {
			const outageDuration = time.Hour
			origin, premiere, startedAt := newCountingOrigin(), newPremiere(), time.Now()
			// Only a device that already holds the title has it at the release.
			premiere.ReleaseAt, premiere.Share = startedAt.Add(3*time.Hour), 0
			var clearCount atomic.Int64
			seeder := testutil.Must(New(Config{
				Uplink: new(peer.Uplink), Settings: consent, StoredTitles: []string{"", premiere.Title},
				ClearSlot: func(int) { clearCount.Add(1) },
				ListPremieres: func(context.Context) ([]Premiere, error) {
					if time.Since(startedAt) < outageDuration {
						return nil, manifest.ErrUnavailable
					}
					return []Premiere{premiere}, nil
				},
				StartPeer: func(ctx context.Context, _ int, _ string, config peer.Config) (*peer.Peer, error) {
					if time.Since(startedAt) < outageDuration {
						return nil, startErr
					}
					config.Title = origin.openTitle(ctx)
					started := testutil.Must(peer.New(config))
					return started, started.Prefetch(ctx, manifest.ChunkID{}) // It stands for the stored chunks.
				},
			}))
			defer seeder.Abort()
			time.Sleep(time.Until(premiere.ReleaseAt))
			isDropped := errors.Is(startErr, manifest.ErrSignature) || errors.Is(startErr, fs.ErrNotExist)
			testutil.RequireEqual(t, "deletion after "+startErr.Error(), clearCount.Load() > 0, isDropped)
			testutil.RequireEqual(t, "absence after "+startErr.Error(), seeder.Statistics().CacheBytes == 0, isDropped)
		})
	}
}

func TestListOfPremieresIsReadSoonAfterAnOutage(t *testing.T) {
	for _, readErr := range []error{manifest.ErrUnavailable, manifest.CheckHTTPStatus(500)} {
		synctest.Test(t, func(t *testing.T) {
			origin, premiere, startedAt := newCountingOrigin(), newPremiere(), time.Now()
			premiere.ReleaseAt = startedAt.Add(5 * time.Minute)
			seeder := testutil.Must(New(Config{
				Uplink: new(peer.Uplink), Settings: consent,
				ListPremieres: func(context.Context) ([]Premiere, error) {
					if time.Since(startedAt) < 3*time.Second {
						return nil, readErr
					}
					return []Premiere{premiere}, nil
				},
				StartPeer: func(ctx context.Context, _ int, _ string, config peer.Config) (*peer.Peer, error) {
					config.Title = origin.openTitle(ctx)
					return peer.New(config)
				},
			}))
			defer seeder.Abort()
			time.Sleep(time.Until(premiere.ReleaseAt))
			testutil.RequireEqual(t, "fetched chunks", origin.chunkCount.Load(), 40)
		})
	}
}
