//go:build linux

package mobile_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/mobile"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/peer/seed"
)

// startSeeding returns a Session that uploads, with the consent that setConsent gives.
func (f *fixture) startSeeding(t *testing.T, setConsent func(*mobile.Settings)) (*mobile.Session, *mobile.Config) {
	config, settings := f.buildConfig(t, "seeder"), mobile.NewSettings()
	config.TitlesURL, settings.Upload = f.originURL+origin.TitlesPath, true
	setConsent(settings)
	session := testutil.Must(mobile.Start(config, staticLogin(f.issueToken("seeder"))))
	t.Cleanup(func() { _ = session.Close() })
	testutil.RequireNoError(t, session.SetSettings(settings))
	return session, config
}

func TestEarlierTitleEarnsUntilTheLinkIsMetered(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	first, second := f.publishTitle(t, "first"), f.publishTitle(t, "second")
	session, config := f.startSeeding(t, func(settings *mobile.Settings) { settings.ServeEarlierTitles = true })
	playSegments(t, testutil.Must(session.Open(first)), 0, segmentCount)
	playSegments(t, testutil.Must(session.Open(second)), 0, 1)
	testutil.WaitUntil(t, waitTimeout, "the first title is served", func() bool { return session.GetSeedStatistics().TitleCount == 1 })

	f.deposit(t, "viewer", payword.Allowance)
	viewer := f.startSession(t, "viewer")
	url := testutil.Must(viewer.Open(first))
	for index := 0; index < segmentCount && session.GetSeedStatistics().Earned == 0; index++ {
		playSegments(t, url, index, 1)
		time.Sleep(2 * time.Second) // The duration of the segment.
	}
	testutil.RequireNoError(t, session.SetMetered(true))
	testutil.WaitUntil(t, waitTimeout, "the first title is dropped", func() bool { return session.GetSeedStatistics().TitleCount == 0 })
	if earned, cash := session.GetSeedStatistics().Earned, testutil.Must(session.GetBalance()).Cash; earned == 0 || cash != earned {
		t.Errorf("the session shows %d earned and the ledger %d, expected equal amounts above 0", earned, cash)
	}
	testutil.RequireEqual(t, "caches left", len(testutil.Must(filepath.Glob(filepath.Join(config.CacheDirectory, "chunkpay-seed", "*", "*")))), 0)
}

func TestPremierePlaysFromTheSeededCache(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	title := f.publishTitle(t, "finale")
	list := testutil.Must(json.Marshal([]seed.Premiere{{Title: "finale", ReleaseAt: time.Now().Add(30 * time.Second), ChunkCount: segmentCount, Share: 1}}))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(f.originDirectory, manifest.PremieresPath), list, 0o644))
	session, _ := f.startSeeding(t, func(settings *mobile.Settings) { settings.Seed = true })
	testutil.WaitUntil(t, waitTimeout, "the premiere is fetched", func() bool {
		return session.GetSeedStatistics().FetchedBytes == segmentCount*manifest.ChunkSize
	})
	playSegments(t, testutil.Must(session.Open(title)), 0, segmentCount)
	testutil.RequireEqual(t, "bytes from the origin during playback", session.GetStatistics().OriginBytes, 0)
}
