package seed

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

// countingOrigin is the origin of one synthetic title. A chunk takes 100 ms.
type countingOrigin struct {
	manifest.Source
	catalog    *synthetic.Catalog
	chunkCount atomic.Int64
}

func newCountingOrigin() *countingOrigin {
	catalog := testutil.Must(synthetic.NewCatalog(1, 1, time.Minute))
	return &countingOrigin{Source: catalog.NewSource(0), catalog: catalog}
}

func (o *countingOrigin) ReadRange(ctx context.Context, path string, offset int64, buffer []byte) (int, error) {
	if path == synthetic.MediaPath {
		o.chunkCount.Add(1)
		time.Sleep(100 * time.Millisecond)
	}
	return o.Source.ReadRange(ctx, path, offset, buffer)
}

func (o *countingOrigin) openTitle(ctx context.Context) *manifest.Title {
	return testutil.Must(manifest.Open(ctx, o, synthetic.FormatName(0), []ed25519.PublicKey{o.catalog.PublisherKey()}))
}

// startSeeder starts a Seeder without a gateway, to which the origin lists premiere.
func (o *countingOrigin) startSeeder(t *testing.T, settings Settings, premiere Premiere) *Seeder {
	seeder := testutil.Must(New(Config{
		Uplink: new(peer.Uplink), Settings: settings,
		ListPremieres: func(context.Context) ([]Premiere, error) { return []Premiere{premiere}, nil },
		StartPeer: func(ctx context.Context, _ int, _ string, config peer.Config) (*peer.Peer, error) {
			config.Title = o.openTitle(ctx)
			return peer.New(config)
		},
	}))
	t.Cleanup(seeder.Abort)
	return seeder
}

const timeToRelease = 25 * time.Minute

func newPremiere() Premiere {
	return Premiere{Title: synthetic.FormatName(0), ReleaseAt: time.Now().Add(timeToRelease), ChunkCount: 40, Share: 1}
}

var consent = Settings{Seed: true, UploadBitsPerSecond: 1e6}

func TestPremiereIsFetchedOnceAndPlayedFromTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := newCountingOrigin()
		seeder := origin.startSeeder(t, consent, newPremiere())
		time.Sleep(timeToRelease)
		title := origin.openTitle(t.Context())
		// The seeded chunks fill this buffer floor, so the player fetches no later one.
		policy := peer.Policy{UrgentWindow: 40 * synthetic.ChunkDuration}
		player := testutil.Must(peer.New(peer.Config{Title: title, Store: seeder.OverlayStore(title, nil), Policy: policy}))
		defer player.Abort()
		data, source, err := player.ReadChunk(t.Context(), manifest.ChunkID{}, nil)
		if err != nil || source != peer.SourceStore || !origin.catalog.IsChunk(data, 0, 0) || origin.chunkCount.Load() != 40 {
			t.Errorf("chunk 0 has source %d and error %v after %d fetches, expected the store's after 40", source, err, origin.chunkCount.Load())
		}
		time.Sleep(premiereRetention + 2*tickInterval)
		if titles := seeder.Statistics().Titles; len(titles) > 0 {
			t.Errorf("titles %q are still served, although nobody has used them", titles)
		}
	})
}

func TestLimitsOnFetching(t *testing.T) {
	for name, testCase := range map[string]struct {
		modify        func(*Settings, *Premiere)
		expectedCount int64
	}{
		"no consent":       {func(s *Settings, _ *Premiere) { s.Seed, s.ServeEarlierTitles = false, true }, 0},
		"metered":          {func(s *Settings, _ *Premiere) { s.Metered = true }, 0},
		"upload off":       {func(s *Settings, _ *Premiere) { s.UploadBitsPerSecond = 0 }, 0},
		"small cache":      {func(s *Settings, _ *Premiere) { s.CacheSize = 10 * manifest.ChunkSize }, 10},
		"not sampled":      {func(_ *Settings, p *Premiere) { p.Share = 0 }, 0},
		"released":         {func(_ *Settings, p *Premiere) { p.ReleaseAt = time.Now().Add(-time.Second) }, 0},
		"next month":       {func(_ *Settings, p *Premiere) { p.ReleaseAt = time.Now().AddDate(0, 1, 0) }, 0},
		"path as a title":  {func(_ *Settings, p *Premiere) { p.Title = "../other" }, 0},
		"undefined track":  {func(_ *Settings, p *Premiere) { p.Track = 1 }, 0},
		"beyond its title": {func(_ *Settings, p *Premiere) { p.ChunkCount = 1e6 }, 240},
	} {
		synctest.Test(t, func(t *testing.T) {
			origin, settings, premiere := newCountingOrigin(), consent, newPremiere()
			testCase.modify(&settings, &premiere)
			origin.startSeeder(t, settings, premiere)
			if time.Sleep(30 * time.Minute); origin.chunkCount.Load() != testCase.expectedCount {
				t.Errorf("%s: %d chunks were fetched, expected %d", name, origin.chunkCount.Load(), testCase.expectedCount)
			}
		})
	}
}

func TestNothingIsFetchedAtTheMonthlyLimit(t *testing.T) {
	for limit, expectedCount := range map[int64]int64{1000: 0, 1001: 40} {
		synctest.Test(t, func(t *testing.T) {
			origin, settings := newCountingOrigin(), consent
			settings.MonthlyUploadLimit = limit
			seeder := origin.startSeeder(t, Settings{}, newPremiere())
			seeder.config.Uplink.Counter.SetStore(func(change func(string) string) error {
				change(time.Now().Format("2006-01") + " 1000")
				return nil
			})
			testutil.RequireNoError(t, seeder.UpdateSettings(settings))
			time.Sleep(timeToRelease)
			testutil.RequireEqual(t, "fetched chunks", origin.chunkCount.Load(), expectedCount)
		})
	}
}

func TestMeteredLinkStopsAFetchAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, metered := newCountingOrigin(), consent
		seeder := origin.startSeeder(t, consent, newPremiere())
		for origin.chunkCount.Load() < 10 {
			time.Sleep(30 * time.Millisecond)
		}
		metered.Metered = true
		if err := seeder.UpdateSettings(metered); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		if statistics := seeder.Statistics(); origin.chunkCount.Load() != 10 || len(statistics.Titles) > 0 {
			t.Errorf("%d chunks were fetched, with statistics %+v; expected 10 and no title", origin.chunkCount.Load(), statistics)
		}
	})
}

func TestOffSwitchesOfThePlayerStopTheSeeder(t *testing.T) {
	for _, settings := range []peer.Settings{{}, {UploadBitsPerSecond: 1e6, OriginOnly: true}} {
		synctest.Test(t, func(t *testing.T) {
			origin := newCountingOrigin()
			seeder := origin.startSeeder(t, consent, newPremiere())
			player := testutil.Must(peer.New(peer.Config{Title: origin.openTitle(t.Context()), Settings: peer.Settings{UploadBitsPerSecond: 1e6}}))
			defer player.Abort()
			seeder.SetPlayer(player)
			if time.Sleep(timeToRelease); len(seeder.ListPeers()) != 1 {
				t.Fatal("the premiere is not served")
			}
			_ = player.UpdateSettings(settings)
			if time.Sleep(2 * tickInterval); len(seeder.ListPeers()) != 0 {
				t.Errorf("a title is served although the player has settings %+v", settings)
			}
		})
	}
}

func TestSeederAndPlayerShareTheCacheSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, settings, premiere := newCountingOrigin(), consent, newPremiere()
		settings.CacheSize, premiere.ChunkCount = 160*manifest.ChunkSize, 120
		seeder := origin.startSeeder(t, settings, premiere)
		time.Sleep(timeToRelease)
		player := testutil.Must(peer.New(peer.Config{Title: origin.openTitle(t.Context()), Settings: peer.Settings{CacheSize: settings.CacheSize, UploadBitsPerSecond: 1e6}}))
		defer player.Abort()
		seeder.SetPlayer(player)
		for index := range uint32(200) {
			if _, _, err := player.ReadChunk(t.Context(), manifest.ChunkID{Index: index}, nil); err != nil {
				t.Fatal(err)
			}
		}
		if sizes := []int64{seeder.Statistics().CacheBytes, player.Statistics().CacheBytes}; !slices.Equal(sizes, []int64{settings.CacheSize / 2, settings.CacheSize / 2}) {
			t.Errorf("the seeder and the player cache %d bytes, expected half of %d each", sizes, settings.CacheSize)
		}
	})
}

func TestBudgetBoundsFetchesThatReturnNothing(t *testing.T) {
	start := time.Now()
	budget, fetchedSize := newFetchBudget(start), int64(0)
	for minute := range time.Duration(601) {
		size := budget.getAvailable(start.Add(minute * time.Minute))
		budget.recordFetch(size)
		fetchedSize += size
	}
	if fetchedSize > initialBudget+10*budgetPerHour {
		t.Errorf("%d bytes were fetched in 10 hours, expected at most %d", fetchedSize, initialBudget+10*budgetPerHour)
	}
	if budget.recordUpload(300); budget.size != 100 {
		t.Errorf("300 uploaded bytes allow %d, expected 100", budget.size)
	}
}

func TestReadPremieres(t *testing.T) {
	files := fstest.MapFS{}
	if premieres, err := ReadPremieres(t.Context(), manifest.FileSource{FS: files}); premieres != nil || err != nil {
		t.Errorf("without a list: (%v, %v), expected no premiere and no error", premieres, err)
	}
	files[manifest.PremieresPath] = &fstest.MapFile{Data: []byte(`[{"title": "finale", "release_at": "2030-01-01T20:00:00Z", "track": 2, "chunk_count": 9, "share": 0.5}]`)}
	expected := Premiere{"finale", time.Date(2030, 1, 1, 20, 0, 0, 0, time.UTC), 2, 9, 0.5}
	if premieres, err := ReadPremieres(t.Context(), manifest.FileSource{FS: files}); err != nil || !slices.Equal(premieres, []Premiere{expected}) {
		t.Errorf("(%v, %v), expected %v", premieres, err, expected)
	}
}

func TestPremiereObeysTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, premiere := newCountingOrigin(), newPremiere()
		premiere.ChunkCount = 240
		seeder := origin.startSeeder(t, consent, premiere)
		synctest.Wait()
		seeder.mutex.Lock()
		seeder.budget.size = 0
		seeder.mutex.Unlock()
		time.Sleep(timeToRelease)
		limit := int64(timeToRelease.Hours() * budgetPerHour)
		if size := origin.chunkCount.Load() * manifest.ChunkSize; size == 0 || size > limit {
			t.Errorf("%d bytes were fetched, expected some, and at most %d", size, limit)
		}
	})
}

type fakeDialer struct{ *fakeservice.Service }

func (d fakeDialer) Dial(ctx context.Context, address string) (client.Conn, error) {
	return d.Connect(context.WithoutCancel(ctx), address)
}

// idleTransport lets a Peer join a swarm in which nobody offers it a pair.
type idleTransport struct{ peer.Transport }

func (idleTransport) Kind() peer.TransportKind { return peer.TransportTLS }

func TestPremiereNeedsATicketForItsTitle(t *testing.T) {
	// The gateway refuses tickets with the code for a minute from the first request.
	for code, expectedCount := range map[protocol.Code]int64{
		protocol.CodeOK: 40, protocol.CodeForbidden: 0, protocol.CodeInvalidArgument: 0, protocol.CodeUnavailable: 40, protocol.CodeOverloaded: 40, protocol.CodeDisabled: 40,
	} {
		t.Run(code.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				origin, service, premiere := newCountingOrigin(), fakeservice.New(), newPremiere()
				var firstRequestAt time.Time
				service.Intercept = func(message protocol.RawMessage) (*protocol.Error, bool) {
					if message.Type() != protocol.TypeIssueTicket || code == protocol.CodeOK {
						return nil, false
					}
					if firstRequestAt = cmp.Or(firstRequestAt, time.Now()); time.Since(firstRequestAt) < time.Minute {
						return protocol.NewError(code), false
					}
					return nil, false
				}
				seeder := testutil.Must(New(Config{
					Uplink: new(peer.Uplink), Settings: consent,
					ListPremieres: func(context.Context) ([]Premiere, error) { return []Premiere{premiere}, nil },
					StartPeer: func(ctx context.Context, _ int, _ string, config peer.Config) (*peer.Peer, error) {
						config.Title, config.Transports = origin.openTitle(ctx), []peer.Transport{idleTransport{}}
						config.Client = &client.Config{Address: "gateway:1", Login: client.StaticLogin("alice"), Dialer: fakeDialer{service}}
						return peer.New(config)
					},
				}))
				defer seeder.Abort()
				time.Sleep(timeToRelease)
				testutil.RequireEqual(t, "fetched chunks", origin.chunkCount.Load(), expectedCount)
			})
		})
	}
}

func TestPremiereIsTriedAgainAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, premiere, attemptCount := newCountingOrigin(), newPremiere(), 0
		seeder := testutil.Must(New(Config{
			Uplink: new(peer.Uplink), Settings: consent,
			ListPremieres: func(context.Context) ([]Premiere, error) { return []Premiere{premiere}, nil },
			StartPeer: func(ctx context.Context, _ int, _ string, config peer.Config) (*peer.Peer, error) {
				if attemptCount++; attemptCount <= 3 {
					return nil, manifest.ErrUnavailable
				}
				config.Title = origin.openTitle(ctx)
				return peer.New(config)
			},
		}))
		defer seeder.Abort()
		time.Sleep(timeToRelease)
		testutil.RequireEqual(t, "fetched chunks", origin.chunkCount.Load(), 40)
	})
}
