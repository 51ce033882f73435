package watch_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/viewer/watch"
	"github.com/novellastream/chunkpay/peer"
)

func TestOutageDelaysResponsesButDoesNotFailThem(t *testing.T) {
	// The outage outlasts the attempts of one read, for each file in turn.
	const outageDuration = 1500 * time.Millisecond
	for name, fail := range map[string]func(http.ResponseWriter){
		"reset":      func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"status 503": func(writer http.ResponseWriter) { writer.WriteHeader(http.StatusServiceUnavailable) },
	} {
		for _, failingPath := range []string{"chunkpay.manifest", "sd.m3u8", "chunkpay.pages/", "key", "sd.ts"} {
			t.Run(name+" for "+failingPath, func(t *testing.T) {
				t.Parallel()
				content := startCDN(t)
				content.addFiles("/t/", signFiles(t, titleFiles))
				getStart := sync.OnceValue(time.Now)
				content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
					// A segment fails after its first chunk, when the player already has the headers.
					isFailing := strings.Contains(request.URL.Path, failingPath) && request.Header.Get("Range") != "bytes=0-262143" && time.Since(getStart()) < outageDuration
					if isFailing {
						fail(writer)
					}
					return isFailing
				})
				requirePlayback(t, newFixture(t, content.URL+"/t/").startEntry(t), titleFiles["key"]+" "+segment+" premium")
			})
		}
	}
}

func TestPeersSwitchedOffLeaveThePlainPlayer(t *testing.T) {
	changed := map[string]string{"a.m3u8": formatMedia("0.ts", "new.ts"), "0.ts": "changed", "new.ts": "new"}
	t.Run("changed title", func(t *testing.T) {
		content := startCDN(t)
		content.addFiles("/t/", signFiles(t, simpleTitle))
		content.addFiles("/t/", changed)
		viewer, baseURL := newFixture(t, content.URL+"/t/").startViewer(t)
		requireStatus(t, baseURL+"/a.m3u8", http.StatusBadGateway)
		testutil.RequireNoError(t, viewer.Peer.UpdateSettings(peer.Settings{OriginOnly: true}))
		requirePlayback(t, baseURL+"/a.m3u8", "changed new")
		testutil.RequireNoError(t, viewer.Peer.UpdateSettings(peer.Settings{}))
		requireStatus(t, baseURL+"/new.ts", http.StatusNotFound)
	})
	t.Run("no manifest", func(t *testing.T) {
		content := startCDN(t)
		content.addFiles("/t/", changed)
		fixture := newFixture(t, content.URL+"/t/a.m3u8?s=1")
		if _, err := watch.Start(t.Context(), fixture.options); err == nil {
			t.Fatal("a title without a manifest started with peers switched on")
		}
		fixture.options.Peer.Settings.OriginOnly = true
		requirePlayback(t, fixture.startEntry(t), "changed new")
		content.requireURIs(t, ".ts", "/t/0.ts?s=1", "/t/new.ts?s=1")
	})
}
