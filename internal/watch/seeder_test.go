package watch_test

import (
	"log/slog"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/peer"
	"github.com/novellastream/chunkpay/peer/seed"
)

func TestEarlierTitleIsServedAfterAnOutage(t *testing.T) {
	for name, serveTitle := range map[string]func(seeder *watch.Seeder, cacheRoot string){
		"ServeCachedTitles": func(seeder *watch.Seeder, cacheRoot string) { seeder.ServeCachedTitles(t.Context(), cacheRoot) },
		"status 400":        func(seeder *watch.Seeder, cacheRoot string) { seeder.ServeCachedTitles(t.Context(), cacheRoot) },
		"TakeCache": func(seeder *watch.Seeder, cacheRoot string) {
			seeder.TakeCache("title", filepath.Join(cacheRoot, "title"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			content, cacheRoot := startCDN(t), t.TempDir()
			content.addFiles("/title/", signFiles(t, simpleTitle))
			fixture := newFixture(t, content.URL+"/title/")
			fixture.options.CacheDirectory = filepath.Join(cacheRoot, "title")
			viewer, baseURL := fixture.startViewer(t)
			requireBody(t, baseURL+"/0.ts")
			testutil.RequireNoError(t, viewer.Close(t.Context()))
			statuses := []int{http.StatusServiceUnavailable, http.StatusInternalServerError}
			switch name {
			case "TakeCache":
				statuses = []int{http.StatusForbidden, http.StatusOK} // The empty body is not a manifest.
			case "status 400":
				statuses = []int{http.StatusBadRequest}
			}
			var requestCount atomic.Int64
			content.setIntercept(func(writer http.ResponseWriter, _ *http.Request) bool {
				index := int(requestCount.Add(1) - 1)
				if index < len(statuses) {
					writer.WriteHeader(statuses[index])
				}
				return index < len(statuses)
			})
			clientConfig := newWalletFixture(t).buildConfig("seeder")
			seeder := testutil.Must(watch.StartSeeder(watch.SeederOptions{
				TitlesURL: content.URL, PublisherKeys: publishtest.PublicKeys, WalletDirectory: t.TempDir(), CacheDirectory: t.TempDir(),
				Peer:     peer.Config{Client: &clientConfig, Logger: slog.New(slog.DiscardHandler)},
				Settings: seed.Settings{ServeEarlierTitles: true, UploadBitsPerSecond: 1_000_000},
			}))
			defer func() { _ = seeder.Close(t.Context()) }()
			serveTitle(seeder, cacheRoot)
			testutil.WaitUntil(t, 30*time.Second, "the title is served", func() bool { return seeder.Statistics().CacheBytes > 0 })
		})
	}
}
