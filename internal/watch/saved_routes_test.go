package watch_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestSavedRouteUnderTheTitleExpiresAfterSixteenRunsWithNewPlayers(t *testing.T) {
	files := signFiles(t, map[string]string{"a.m3u8": formatMedia("0.ts"), "0.ts": "0"})
	content := startCDN(t)
	content.addFiles("/t/", files)
	content.addFiles("/t/session/", files)
	content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		isMoved := request.URL.Path == "/t/a.m3u8"
		if isMoved {
			http.Redirect(writer, request, "session/a.m3u8", http.StatusFound)
		}
		return isMoved
	})
	fixture := newFixture(t, content.URL+"/t/")
	viewer, firstURL := fixture.startViewer(t)
	segmentURL := listURLs(t, viewer.FormatEntryURL(firstURL))[0]
	content.setIntercept(nil)
	for run := range 17 {
		testutil.RequireNoError(t, viewer.Close(t.Context()))
		var baseURL string
		viewer, baseURL = fixture.startViewer(t)
		requireBody(t, viewer.FormatEntryURL(baseURL))
		expected := http.StatusOK
		if run == 16 {
			expected = http.StatusNotFound
		}
		requireStatus(t, strings.Replace(segmentURL, firstURL, baseURL, 1), expected)
	}
}
