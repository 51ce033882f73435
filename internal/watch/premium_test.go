package watch_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/internal/watch"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/payword"
)

func TestEntitlementIsSentOnlyForPremiumFiles(t *testing.T) {
	entitlement := &payword.Entitlement{ExpiresAt: time.Now().Add(time.Hour).Unix()}
	text := string(testutil.Must(entitlement.MarshalText()))
	for carrier, expected := range map[watch.Carrier]string{
		watch.CarrierQuery: "s=1&entitlement=" + text + "||", watch.CarrierHeader: "s=1|" + text + "|", watch.CarrierCookie: "s=1||chunkpay_entitlement=" + text,
	} {
		content := startCDN(t)
		content.addFiles("/t/", signFiles(t, titleFiles, "hd.m3u8"))
		fixture := newFixture(t, content.URL+"/t/?s=1")
		fixture.options.Entitlement, fixture.options.EntitlementCarrier = entitlement, carrier
		requirePlayback(t, fixture.startEntry(t), titleFiles["key"]+" "+segment+" premium")
		content.mutex.Lock()
		for _, request := range content.requests {
			sent := request.URL.RawQuery + "|" + request.Header.Get(manifest.EntitlementHeader) + "|" + request.Header.Get("Cookie")
			if isPremium := request.URL.Path == "/t/hd.ts"; isPremium && sent != expected || !isPremium && sent != "s=1||" {
				t.Errorf("%s: the request for %s had %q", carrier, request.URL.Path, sent)
			}
		}
		content.mutex.Unlock()
	}
}

func TestStitchedPlaylistOfAPremiumRenditionIsLocked(t *testing.T) {
	fixture, stitcher := startOrigin(t, publishtest.WriteFiles(t, titleFiles), "hd.m3u8"), startCDN(t)
	const advertURL = "http://ads.example.com/0.ts"
	stitcher.addFiles("/", map[string]string{
		"master.m3u8": titleFiles["master.m3u8"],
		"sd.m3u8":     formatMedia(fixture.options.TitleURL+"sd.ts", advertURL), "hd.m3u8": formatMedia(advertURL, fixture.options.TitleURL+"hd.ts", fixture.options.TitleURL+"sd.ts", advertURL),
	})
	fixture.options.Stitching = &watch.Stitching{PlaylistURL: stitcher.URL + "/master.m3u8", AdvertHosts: []string{"ads.example.com"}}
	viewer, baseURL := fixture.startViewer(t)
	variants := listURLs(t, viewer.FormatEntryURL(baseURL))
	requireStatus(t, variants[0], http.StatusOK)
	requireStatus(t, variants[1], http.StatusForbidden)

	entitlement := payword.Entitlement{ExpiresAt: time.Now().Add(time.Hour).Unix()}
	entitlement.Sign(publishtest.Key)
	viewer.SetEntitlement(entitlement)
	testutil.RequireEqual(t, "segment with an entitlement", requireBody(t, listURLs(t, variants[1])[1]), "premium")
}

func TestPremiumAudioIsRemovedFromTheMultivariantPlaylist(t *testing.T) {
	const (
		premium = `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",DEFAULT=YES,URI="en.m3u8"` + "\n"
		free    = `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="fr",URI="fr.m3u8"` + "\n" +
			`#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"` + "\nsd.m3u8\n"
	)
	files := map[string]string{"master.m3u8": "#EXTM3U\n" + premium + free}
	for _, name := range []string{"en", "fr", "sd"} {
		files[name+".m3u8"], files[name+".ts"] = formatMedia(name+".ts"), name
	}
	viewer, baseURL := startOrigin(t, publishtest.WriteFiles(t, files), "en.m3u8").startViewer(t)
	testutil.RequireEqual(t, "playlist", requireBody(t, baseURL+"/master.m3u8"), "#EXTM3U\n"+free)

	entitlement := payword.Entitlement{ExpiresAt: time.Now().Add(time.Hour).Unix()}
	entitlement.Sign(publishtest.Key)
	viewer.SetEntitlement(entitlement)
	testutil.RequireEqual(t, "playlist with an entitlement", requireBody(t, baseURL+"/master.m3u8"), files["master.m3u8"])
}

func TestLockedRepresentationsAreRemovedFromMPD(t *testing.T) {
	const (
		head, tail = `<MPD><Period duration="PT1S">`, `</Period></MPD>`
		free       = `<Representation id="sd"><BaseURL>sd</BaseURL></Representation>`
		premium    = `<Representation id="hd"><BaseURL>hd</BaseURL></Representation>`
	)
	mpd := head + "<AdaptationSet>" + premium + free + "</AdaptationSet><AdaptationSet>" + premium + "</AdaptationSet>" + tail
	viewer, baseURL := startOrigin(t, publishtest.WriteFiles(t, map[string]string{"a.mpd": mpd, "sd": "free", "hd": "premium"}), "a.mpd#hd").startViewer(t)
	testutil.RequireEqual(t, "MPD", requireBody(t, baseURL+"/a.mpd"), head+"<AdaptationSet>"+free+"</AdaptationSet>"+tail)
	requireStatus(t, baseURL+"/hd", http.StatusForbidden)

	entitlement := payword.Entitlement{ExpiresAt: time.Now().Add(time.Hour).Unix()}
	entitlement.Sign(publishtest.Key)
	viewer.SetEntitlement(entitlement)
	testutil.RequireEqual(t, "MPD and segment with an entitlement", requireBody(t, baseURL+"/a.mpd")+requireBody(t, baseURL+"/hd"), mpd+"premium")
}

func TestLockedRepresentationsAreFoundInEachPeriod(t *testing.T) {
	formatRepresentation := func(id, path string) string {
		return `<Representation id="` + id + `" codecs="` + path[:2] + `"><BaseURL>` + path + `</BaseURL></Representation>`
	}
	formatPeriod := func(content string) string {
		return `<Period duration="PT1S"><AdaptationSet>` + content + `</AdaptationSet></Period>`
	}
	firstFree, secondFree := formatRepresentation("1", "sd1"), formatRepresentation("2", "sd2")
	mpd := "<MPD>" + formatPeriod(firstFree+formatRepresentation("2", "hd1")) + formatPeriod(secondFree+formatRepresentation("1", "hd2")) + "</MPD>"
	files := map[string]string{"a.mpd": mpd, "sd1": "a", "sd2": "b", "hd1": "c", "hd2": "d"}
	for _, isStitched := range []bool{false, true} {
		fixture := startOrigin(t, publishtest.WriteFiles(t, files), "a.mpd#2 period=1", "a.mpd#1 period=2")
		if isStitched {
			fixture.options.Stitching = &watch.Stitching{PlaylistURL: fixture.options.TitleURL + "a.mpd"}
		}
		testutil.RequireEqual(t, "MPD", requireBody(t, fixture.startEntry(t)), "<MPD>"+formatPeriod(firstFree)+formatPeriod(secondFree)+"</MPD>")
	}
}

func TestEntitlementIsAddedIfACDNGuardsThePremiumDirectory(t *testing.T) {
	content := startCDN(t)
	content.addFiles("/t/", signFiles(t, map[string]string{
		"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsd.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhd/a.m3u8\n",
		"sd.m3u8":     formatMedia("sd.ts"), "sd.ts": "free", "hd/a.m3u8": formatMedia(`#EXT-X-MAP:URI="init"`, "0.ts"), "hd/init": "init", "hd/0.ts": "premium",
	}, "hd/a.m3u8"))
	content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
		isGuarded, hasEntitlement := strings.Contains(request.URL.Path, "/hd/"), request.URL.Query().Has(manifest.EntitlementParameter)
		if isGuarded != hasEntitlement {
			writer.WriteHeader(http.StatusForbidden)
		}
		return isGuarded != hasEntitlement
	})
	fixture := newFixture(t, content.URL+"/t/")
	fixture.options.Entitlement = &payword.Entitlement{ExpiresAt: time.Now().Add(time.Hour).Unix()}
	requirePlayback(t, fixture.startEntry(t), "free init premium")
}

func TestRefusedFreeFileGetsNoEntitlement(t *testing.T) {
	for _, refusedPath := range []string{"/t/sd.m3u8", "/t/sd.ts"} {
		t.Run(refusedPath, func(t *testing.T) {
			content := startCDN(t)
			content.addFiles("/t/", signFiles(t, map[string]string{
				"master.m3u8": "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsd.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhd.m3u8\n",
				"sd.m3u8":     formatMedia("sd.ts"), "sd.ts": "free", "hd.m3u8": formatMedia("hd.ts"), "hd.ts": "premium",
			}, "hd.m3u8"))
			var refusalCount atomic.Int32
			content.setIntercept(func(writer http.ResponseWriter, request *http.Request) bool {
				if request.URL.Path != refusedPath {
					return false
				}
				if request.URL.Query().Has(manifest.EntitlementParameter) {
					t.Errorf("the request for %s has the entitlement", refusedPath)
				}
				refusalCount.Add(1)
				writer.WriteHeader(http.StatusForbidden)
				return true
			})
			fixture := newFixture(t, content.URL+"/t/")
			fixture.options.Entitlement = &payword.Entitlement{ExpiresAt: time.Now().Add(time.Hour).Unix()}
			url := listURLs(t, fixture.startEntry(t))[0]
			if refusedPath == "/t/sd.ts" {
				url = listURLs(t, url)[0]
			}
			requireStatus(t, url, http.StatusForbidden)
			if refusalCount.Load() == 0 {
				t.Errorf("%s was not requested", refusedPath)
			}
		})
	}
}
