package watch_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/test/fakeservice"
)

// startEntitledViewer returns a viewer's base URL. Its CDN accepts only the entitlement that service holds.
func startEntitledViewer(t *testing.T, service *fakeservice.Service) string {
	content := startCDN(t)
	content.addFiles("/t/", signFiles(t, titleFiles, "hd.m3u8"))
	content.setIntercept(func(writer http.ResponseWriter, request *http.Request) (isRefused bool) {
		service.Update(func() {
			isRefused = request.URL.Path == "/t/hd.ts" && request.URL.Query().Get(manifest.EntitlementParameter) != string(testutil.Must(service.Entitlement.MarshalText()))
		})
		if isRefused {
			writer.WriteHeader(http.StatusForbidden)
		}
		return isRefused
	})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Peer.Client = &client.Config{Address: "gateway:1", Login: client.StaticLogin("alice"), Dialer: fakeDialer{service}}
	_, baseURL := fixture.startViewer(t)
	return baseURL
}

func TestFirstRequestOfAnEntitledViewerGetsPremium(t *testing.T) {
	for name, remainingTime := range map[string]time.Duration{"right clock": time.Hour, "fast clock": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			service := fakeservice.New()
			service.Entitlement, service.ReplyDelay = payword.Entitlement{ExpiresAt: time.Now().Add(remainingTime).Unix()}, 100*time.Millisecond
			requirePlayback(t, startEntitledViewer(t, service)+"/hd.m3u8", "premium")
		})
	}
}

func TestFreeRenditionsPlayWithoutAnAnswerFromTheLedger(t *testing.T) {
	t.Parallel()
	service := fakeservice.New()
	service.RefuseDial = func(string) bool { return true }
	baseURL := startEntitledViewer(t, service)
	requireStatus(t, baseURL+"/hd.m3u8", http.StatusForbidden)
	testutil.RequireEqual(t, "the free segment is intact", requireBody(t, baseURL+"/sd.ts") == segment, true)
}

func TestEntitlementOfARetiredKeyIsReplaced(t *testing.T) {
	t.Parallel()
	service := fakeservice.New()
	service.Entitlement = payword.Entitlement{ExpiresAt: time.Now().Add(time.Hour).Unix(), KeyID: 1}
	baseURL := startEntitledViewer(t, service)
	requireBody(t, baseURL+"/hd.m3u8")
	service.Update(func() { service.Entitlement.KeyID = 2 })
	testutil.WaitUntil(t, time.Minute, "the premium segment plays", func() bool {
		_, body, _ := fetchFile(t, baseURL+"/hd.ts")
		return body == "premium"
	})
}

func TestFirstRequestAfterAPurchaseElsewhereGetsPremium(t *testing.T) {
	t.Parallel()
	service := fakeservice.New()
	service.ReplyDelay = 50 * time.Millisecond
	baseURL := startEntitledViewer(t, service)
	requireStatus(t, baseURL+"/hd.m3u8", http.StatusForbidden)
	service.Update(func() { service.Entitlement = payword.Entitlement{ExpiresAt: time.Now().Add(time.Hour).Unix()} })
	time.Sleep(time.Second)
	requirePlayback(t, baseURL+"/hd.m3u8", "premium")
}
