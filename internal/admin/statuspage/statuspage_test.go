package statuspage

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/health"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func fetchPage(page *Page, url string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	page.ServeHTTP(response, httptest.NewRequest(http.MethodGet, url, nil))
	return response
}

func requireContent(t *testing.T, page *Page, expectedParts ...string) {
	t.Helper()
	content := fetchPage(page, "http://localhost/content").Body.String()
	for _, expected := range expectedParts {
		if !strings.Contains(content, expected) {
			t.Errorf("the content lacks %q:\n%s", expected, content)
		}
	}
}

func TestForeignHostNameIsRefused(t *testing.T) {
	for host, expected := range map[string]int{"example.com:7000": http.StatusForbidden, "localhost:7000": http.StatusOK, "[::1]:7000": http.StatusOK} {
		testutil.RequireEqual(t, "status for "+host, fetchPage(New(nil), "http://"+host+"/").Code, expected)
	}
}

func TestLastReportIsShownAsText(t *testing.T) {
	page := New(nil)
	requireContent(t, page, "Checking the cluster")
	page.recordReport(&health.Report{Time: time.Now(), Level: health.Warning, Problems: []health.Problem{
		{Level: health.Warning, Summary: "No answer from <b>.", Advice: "Run `a <i>` now.", Detail: "<script>"},
	}}, nil)
	page.recordReport(nil, errors.New("no <directory>"))
	requireContent(t, page, `<header class="warning">`, "<h1>No answer from &lt;b&gt;.</h1>", "Run <code>a &lt;i&gt;</code> now.", "&lt;script&gt;", "no &lt;directory&gt;")
}

func TestPlotCoversFiveMinutesAndShowsGaps(t *testing.T) {
	page, now := New(nil), time.Now()
	for _, point := range []struct {
		ageSeconds  int
		viewerCount *float64
	}{{301, new(9000.0)}, {100, new(2000.0)}, {98, new(1000.0)}, {96, nil}, {94, new(0.0)}, {0, new(500.0)}} {
		page.recordReport(&health.Report{Time: now.Add(-time.Duration(point.ageSeconds) * time.Second), Rates: health.Rates{ViewerCount: point.viewerCount}}, nil)
	}
	requireContent(t, page, `<b id="viewers">500</b>`, "peak 2,000", `d="M200.0 0.0L200.0 0.0L202.0 20.0M206.0 40.0L206.0 40.0M300.0 30.0L300.0 30.0"`)
}

func TestPeakAboveTheLastBucketIsNoUpperBound(t *testing.T) {
	page := New(nil)
	for _, isAbove := range []bool{false, true, false} {
		page.recordReport(&health.Report{Time: time.Now(), Rates: health.Rates{LatencyP99Seconds: new(10.0), LatencyIsAbove: isAbove}}, nil)
	}
	requireContent(t, page, "peak &gt; 10,000 ms")
}
