//go:build linux

package mobile_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/mobile"
	"github.com/novellastream/chunkpay/payword"
)

// The gateway is dead during the change of title, so only kept pairs can serve the second episode.
func TestAppsAndWatchKeepTheirPairsInTheNextEpisode(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	first, second := f.publishTitle(t, "first"), f.publishTitle(t, "second")
	uploader, uploaderConfig := f.startSeeding(t, func(*mobile.Settings) {})
	playSegments(t, testutil.Must(uploader.Open(first)), 0, segmentCount)
	testutil.RequireNoError(t, uploader.PrepareTitle(second.Name))

	f.deposit(t, "app", payword.Allowance)
	f.deposit(t, "desktop", payword.Allowance)
	app := f.startSession(t, "app")
	appURL := testutil.Must(app.Open(first))
	testutil.RequireNoError(t, app.PrepareTitle(second.Name))
	desktop := startProcess(t, clustertest.BuildExecutable(t), "watch", first.Name, "--json", "--upload-mbit", "0", "--dir", f.Config.Directory,
		"--account", "desktop", "--publisher-key", uploaderConfig.PublisherKey, "--title-url", first.URL, "--next", second.Name+"="+second.URL)
	desktopURL := desktop.status.Load().URL
	waitForPeerBytes := func(description string) {
		testutil.WaitUntil(t, waitTimeout, description, func() bool {
			playSegments(t, appURL, 0, 1)
			playSegments(t, desktopURL, 0, 1)
			status := desktop.status.Load()
			return app.GetStatistics().PeerBytes > 0 && status.URL == desktopURL && status.PeerBytes > 0
		})
	}
	waitForPeerBytes("both buy the first episode")
	testutil.Must(uploader.GetBalance()) // The request for the next ticket shares this frame at the latest.
	testutil.Must(uploader.GetBalance())
	testutil.RequireNoError(t, f.Kill(f.ListRole(config.RoleGateway)[0]))

	playSegments(t, testutil.Must(uploader.Open(second)), 0, segmentCount)
	testutil.RequireEqual(t, "caches while the first episode is served", countCaches(uploaderConfig), 2)
	appURL = testutil.Must(app.Open(second))
	firstURL := desktopURL
	response, err := http.Get(strings.TrimSuffix(firstURL, "master.m3u8") + "chunkpay.next/second/")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, response.Body.Close())
	desktopURL = response.Request.URL.String()
	waitForPeerBytes("both buy the second episode")
	testutil.RequireEqual(t, "a segment of the earlier title", fetchFile(t, firstURL, "0.ts"), "410 Gone")

	testutil.RequireNoError(t, uploader.SetMetered(true))
	testutil.WaitUntil(t, waitTimeout, "the first episode's cache is deleted", func() bool { return countCaches(uploaderConfig) == 1 })
	testutil.RequireNoError(t, f.Restart(f.ListRole(config.RoleGateway)[0]))
}

func countCaches(config *mobile.Config) int {
	return len(testutil.Must(os.ReadDir(filepath.Join(config.CacheDirectory, "chunkpay"))))
}
