package watch_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/watch"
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

func TestAlteredBytesAreRefusedWithPeersOff(t *testing.T) {
	startAltered := func(t *testing.T, altered map[string]string) *fixture {
		content := startCDN(t)
		content.addFiles("/t/", signFiles(t, simpleTitle))
		content.addFiles("/t/", altered)
		started := newFixture(t, content.URL+"/t/a.m3u8")
		started.options.Peer.Settings.OriginOnly = true
		return started
	}
	for path, expectedStatus := range map[string]int{"a.m3u8": http.StatusBadGateway, "0.ts": http.StatusBadGateway, "new.ts": http.StatusNotFound} {
		t.Run(path, func(t *testing.T) {
			_, baseURL := startAltered(t, map[string]string{path: formatMedia("new.ts")}).startViewer(t)
			requireStatus(t, baseURL+"/"+path, expectedStatus)
		})
	}
	t.Run("manifest", func(t *testing.T) {
		if _, err := watch.Start(t.Context(), startAltered(t, map[string]string{"chunkpay.manifest": "altered"}).options); err == nil {
			t.Fatal("a title without a valid manifest started")
		}
	})
}
