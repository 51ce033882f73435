package mobile

import (
	"context"
	"log/slog"
	"path/filepath"

	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/seed"
)

// updateSeederLocked applies the state to the seeder, which it starts at the first consent.
func (s *Session) updateSeederLocked() (err error) {
	limits := s.settings.convert(s.isMetered || s.isBackground || s.settings.OriginOnly)
	settings := seed.Settings{
		Seed: s.settings.Seed, ServeEarlierTitles: s.settings.ServeEarlierTitles,
		UploadBitsPerSecond: limits.UploadBitsPerSecond, MonthlyUploadLimit: limits.MonthlyUploadLimit, CacheSize: limits.CacheSize,
	}
	if s.seeder == nil {
		if !settings.Seed && !settings.ServeEarlierTitles || settings.UploadBitsPerSecond == 0 || s.ctx.Err() != nil {
			return nil
		}
		if s.seeder, err = watch.StartSeeder(watch.SeederOptions{
			TitlesURL: s.config.TitlesURL, PublisherKeys: s.publisherKeys, Settings: settings,
			WalletDirectory: filepath.Dir(s.walletPath), CacheDirectory: filepath.Join(s.config.CacheDirectory, "chunkpay-seed"),
			Peer: peer.Config{Client: &s.clientConfig, Transports: []peer.Transport{s.transport}, Uplink: &s.uplink, Logger: slog.Default()},
		}); err != nil {
			return err
		}
		s.startCollectorLocked()
	}
	if s.isBackground {
		for _, served := range s.seeder.ListPeers() {
			served.Suspend()
		}
	}
	if s.viewer != nil {
		s.seeder.SetPlayer(s.viewer.Peer)
	}
	return s.seeder.UpdateSettings(settings)
}

func (s *Session) getSeeder() *watch.Seeder {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.seeder
}

// transferTitleToSeeder passes the cache of a closed viewer to the seeder, unless the title
// nextName will use it.
func (s *Session) transferTitleToSeeder(closed *watch.Viewer, nextName string) {
	seeder := s.getSeeder()
	if seeder == nil || closed == nil {
		return
	}
	seeder.SetPlayer(nil)
	if closed.Title.Name() != nextName && s.GetSettings().ServeEarlierTitles {
		seeder.TakeCache(closed.Title.Name(), s.resolveTitleCache(closed.Title.Name()))
	}
}

func (s *Session) closeSeeder() error {
	seeder := s.getSeeder()
	if seeder == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	return seeder.Close(ctx)
}

// SeedStatistics describes the titles other than the current one.
type SeedStatistics struct {
	TitleCount int64
	// FetchedBytes came from the CDN, for seeding.
	FetchedBytes  int64
	UploadedBytes int64
	CacheBytes    int64
	// Earned is in micro-credits.
	Earned int64
}

// GetSeedStatistics returns the totals of the Session.
func (s *Session) GetSeedStatistics() *SeedStatistics {
	var statistics seed.Statistics
	if seeder := s.getSeeder(); seeder != nil {
		statistics = seeder.Statistics()
	}
	return &SeedStatistics{int64(len(statistics.Titles)), statistics.FetchedBytes, statistics.UploadedBytes, statistics.CacheBytes, int64(statistics.Earned)}
}
