//go:build linux

package fleet_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/protocol"
)

var failoverPageCount = flag.Int("pages", 2, "connected browsers, and logins, in each case of the browser's failover test")

const (
	libraryDirectory = "../../web/dist"
	// failoverPage takes the publisher's key, the gateways' URLs in JSON and a login token.
	failoverPage = `<!doctype html><script type="module">
import { Chunkpay } from "/dist/index.js";
await Chunkpay.preload();
let viewer;
window.readBalance = () => {
  window.outcome = "pending";
  viewer ??= new Chunkpay({ title: "title", titleUrl: "/title/", publisherKey: %q, swarm: { gatewayUrl: %s, account: "viewer", login: () => %q } });
  viewer.getBalance().then(() => (window.outcome = "served"), (error) => (window.outcome = String(error)));
};
</script>`
)

// newSiteMux serves the library and the title.
func newSiteMux(originDirectory string) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/title/", http.FileServer(http.Dir(originDirectory)))
	mux.Handle("/dist/", http.StripPrefix("/dist/", http.FileServer(http.Dir(libraryDirectory))))
	return mux
}

// serveSite returns the URL of a page that logs in with a new account each time that it is loaded.
func (p *hostPair) serveSite(gatewayURLs []string) string {
	originDirectory := p.t.TempDir()
	publishtest.Publish(p.t, publishtest.WriteFiles(p.t, map[string]string{
		"index.m3u8": "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n0.ts\n#EXT-X-ENDLIST\n", "0.ts": publishtest.GenerateBytes(1, 1000),
	}), "title", originDirectory)
	mux := newSiteMux(originDirectory)
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, failoverPage, base64.StdEncoding.EncodeToString(publishtest.PublicKeys[0]), testutil.Must(json.Marshal(gatewayURLs)), p.issueLoginToken())
	})
	site := httptest.NewServer(mux)
	p.t.Cleanup(site.Close)
	return site.URL
}

// startBrowser returns the tab of a new Chromium.
func startBrowser(t *testing.T) context.Context {
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(publishtest.RequireProgram(t, "chromium")), chromedp.Flag("disable-component-update", true),
		// Without a route to the IPv6 internet, the name localhost would otherwise have only one address.
		chromedp.Flag("enable-features", "EnableIPv6ReachabilityOverride"),
		chromedp.Flag("ignore-certificate-errors", true), chromedp.WSURLReadTimeout(testTimeout))...)
	t.Cleanup(stopAllocator)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	return ctx
}

// newBrowserRequester starts a browser of its own, since the tabs of one take turns at connecting to a host.
func newBrowserRequester(t *testing.T, url string) requester {
	ctx := startBrowser(t)
	testutil.RequireNoError(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	evaluate := func(expression string) string {
		return testutil.Must(chromedp.Run(ctx, chromedp.Evaluate[string]("String("+expression+")")))
	}
	testutil.WaitUntil(t, testTimeout, "the page has loaded", func() bool { return evaluate("'readBalance' in window") == "true" })
	return func() error {
		outcome := evaluate("(readBalance(), outcome)")
		for deadline := time.Now().Add(testTimeout); outcome == "pending" && time.Now().Before(deadline); outcome = evaluate("outcome") {
			time.Sleep(50 * time.Millisecond)
		}
		if outcome != "served" {
			return errors.New(outcome)
		}
		return nil
	}
}

func requireBrowserLibrary(t *testing.T) {
	if _, err := os.Stat(libraryDirectory); err != nil && os.Getenv("CI") != "true" {
		t.Skip("web/dist is not built")
	}
}

func TestOtherHostsServeABrowser(t *testing.T) {
	t.Parallel()
	requireBrowserLibrary(t)
	runForEachFault(t, func(t *testing.T, faultName string, hasBalancer bool) {
		p := startHostPair(t, hasBalancer)
		gatewayURLs := []string{"https://" + p.getPublicAddress()}
		if faultName == "hung" && !hasBalancer {
			// A page cannot choose among the addresses of a name, and a hung host accepts connections.
			// So it needs URLs that share no host.
			gatewayURLs = []string{"https://" + p.faulty.address, "https://" + p.healthy.address}
		}
		url := p.serveSite(gatewayURLs)
		p.measureFailover(hostFaults[faultName], *failoverPageCount, *failoverPageCount, func() requester { return newBrowserRequester(t, url) })
	})
}

// A page with one URL learns a second name from the directory at its first login.
func TestBrowserLeavesAHungHostForANameInTheDirectory(t *testing.T) {
	t.Parallel()
	requireBrowserLibrary(t)
	p := startHostPair(t, false)
	testutil.Must(testutil.Must(adminclient.New(p.Config, "")).UpdateSettings(t.Context(), func(settings *admin.Settings) {
		settings.SetGatewayListed(p.getPublicAddress(), true)
	}))
	testutil.WaitUntil(t, testTimeout, "the faulty host lists both names", func() bool {
		directory, _ := testutil.FetchText(nil, "http://"+p.faulty.address+protocol.DirectoryPath) // A failure leaves it empty.
		return strings.Contains(directory, p.getPublicAddress())
	})
	url := p.serveSite([]string{"https://" + p.getPublicAddress()})
	p.measureFailover(hostFaults["hung"], *failoverPageCount, 0, func() requester { return newBrowserRequester(t, url) })
}
