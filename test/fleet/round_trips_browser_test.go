//go:build linux

package fleet_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/peer"
)

// playerPage is the page of the manual. It takes the publisher's key, the gateway's address and key, an account
// and its login token. Only the reply with its first commitments can show it a balance with escrow.
const playerPage = `<!doctype html><video autoplay muted></video><script src="/hls.js"></script><script type="module">
import { Chunkpay } from "/dist/index.js";
const chunkpay = new Chunkpay({
  title: "title", titleUrl: "/title/", publisherKey: %q,
  swarm: { gatewayUrl: "https://%s", gatewayKey: %q, account: %q, login: () => %q },
});
chunkpay.on("balance", ({ escrow }) => (window.hasCommitment ||= escrow > 0));
const hls = new Hls({ ...chunkpay.hlsConfig, maxMaxBufferLength: 30 });
chunkpay.attach(hls);
hls.loadSource("/title/index.m3u8");
hls.attachMedia(document.querySelector("video"));
</script>`

// publishVideo returns an origin directory with a tiny picture of 4 minutes.
func publishVideo(t *testing.T) string {
	source, originDirectory := t.TempDir(), t.TempDir()
	command := exec.Command(publishtest.RequireProgram(t, "ffmpeg"), strings.Fields(
		"-loglevel error -f lavfi -i testsrc=size=64x36:rate=2:duration=240 -c:v libx264 -preset ultrafast -pix_fmt yuv420p "+
			"-g 8 -hls_time 4 -hls_playlist_type vod index.m3u8")...)
	command.Dir, command.Stderr = source, t.Output()
	testutil.RequireNoError(t, command.Run())
	publishtest.Publish(t, source, "title", originDirectory)
	return originDirectory
}

// servePlayer returns the URL of a playerPage that has a new account each time that it is loaded.
func (p *pool) servePlayer(originDirectory, gatewayAddress string) string {
	publisherKey := base64.StdEncoding.EncodeToString(publishtest.PublicKeys[0])
	gatewayKey := strings.TrimSpace(p.requireCommand("gateway-key"))
	mux := newSiteMux(originDirectory)
	mux.HandleFunc("/hls.js", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFile(writer, request, "../../web/node_modules/hls.js/dist/hls.min.js")
	})
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, _ *http.Request) {
		account, token := p.issueFundedToken()
		fmt.Fprintf(writer, playerPage, publisherKey, gatewayAddress, gatewayKey, account, token)
	})
	site := httptest.NewServer(mux)
	p.t.Cleanup(site.Close)
	return site.URL
}

func TestChromiumGetsItsFirstCommitmentInThreeRoundTrips(t *testing.T) {
	t.Parallel()
	requireBrowserLibrary(t)
	originDirectory := publishVideo(t)
	runBehindEachProxy(t, func(t *testing.T, p *pool) {
		p.startUploader(client.Announce{Title: "title", Transports: uint8(peer.TransportWebRTC)})
		url := p.servePlayer(originDirectory, startThreeTripRelay(t, p.Config.GatewayPool.Address).address)
		tab := startBrowser(t)
		testutil.WaitUntil(t, 2*testTimeout, "the page has a commitment", func() bool {
			testutil.RequireNoError(t, chromedp.Do(tab, chromedp.Navigate(url)))
			for deadline := time.Now().Add(joinAttemptTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				if testutil.Must(chromedp.Run(tab, chromedp.Evaluate[bool]("window.hasCommitment === true"))) {
					return true
				}
			}
			t.Log("an attempt has ended without a commitment")
			return false
		})
	})
}
