package playlist_test

import (
	"encoding/xml"
	"net/url"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/playlist"
)

var restriction = playlist.Restriction{Name: "stitched", IsAllowedHost: func(target *url.URL) bool { return target.Host == "ads.example.com" }}

// requireRestricted checks that document loses exactly the parts between « and ».
func requireRestricted(t *testing.T, addedPrefix, document string) {
	t.Helper()
	expected := addedPrefix
	for part := range strings.SplitSeq(document, "»") {
		kept, _, _ := strings.Cut(part, "«")
		expected += kept
	}
	output, err := restriction.Apply([]byte(strings.NewReplacer("«", "", "»", "").Replace(document)))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "restricted document", string(output), expected)
}

func TestRestrictedPlaylistKeepsOnlyKnownTags(t *testing.T) {
	requireRestricted(t, "", `#EXTM3U
«## A comment
»#EXT-X-TARGETDURATION:6
#EXT-X-KEY:METHOD=SAMPLE-AES,URI="data:text/plain;base64,`+strings.Repeat("A", 5000)+`"
#EXT-X-DATERANGE:ID="1",CLASS="com.apple.hls.interstitial",X-ASSET-LIST="https://ads.example.com/list?a=1&b=2",X-RESUME-OFFSET=0«,X-NEXT="http://other/a.m3u8",X-OTHER="https:other"»
#EXT-X-MAP:URI="0.mp4"«,NEXT-URI="http://other/0.mp4"»
«#EXT-X-ASSET:NEXT="http://other/a.m3u8"
»#EXT-OATCLS-SCTE35:/DAlAAAAAAAAAP/wFAU=
#EXT-X-CUE-OUT:DURATION=6
«#EXT-X-PREFETCH:http://other/0.ts

»#EXTINF:6,first advert
https://ads.example.com/a@b/0.ts?next=http://other/
#EXT-X-CUE-IN
#EXT-X-DISCONTINUITY
#EXTINF:6,«http://other/0.ts»
../video=1/0.ts
#EXT-X-ENDLIST
`)
}

func TestRestrictedPlaylistHasNoMarkup(t *testing.T) {
	output, err := restriction.Apply([]byte("#EXTM3U\n#EXT-X-CUE:<MPD><BaseURL>https:&#47;&#47;other/</BaseURL></MPD>\n" +
		`#EXT-X-MEDIA:NAME="English <CC>"` + "\n#EXTINF:1,<untitled>\n0.ts\n"))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "playlist", string(output), "#EXTM3U\n#EXT-X-CUE:%3CMPD>%3CBaseURL>https:&#47;&#47;other/%3C/BaseURL>%3C/MPD>\n"+
		`#EXT-X-MEDIA:NAME="English %3CCC>"`+"\n#EXTINF:1,%3Cuntitled>\n0.ts\n")
}

func TestRestrictedMPDKeepsOnlyKnownElements(t *testing.T) {
	requireRestricted(t, xml.Header, `«<?xml version="1.0" encoding="UTF-7"?><?other a?>»`+
		`<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" xmlns:xlink="http://www.w3.org/1999/xlink" profiles="http://dashif.org/guidelines/dash264">`+
		`«<Location>http://other/a.mpd</Location>»<BaseURL>a«<!-- -->»/«<![CDATA[»b«]]>»/</BaseURL>`+
		`<Period xlink:href="urn:mpeg:dash:resolve-to-zero:2013"/><Period xlink:href="https://ads.example.com/period"/>`+
		`<Period id="1:2">«<ImportedMPD>http://other/a.mpd</ImportedMPD>»<EventStream schemeIdUri="urn:scte:scte35:2014:xml+bin">`+
		`<Event><s:Signal><s:Binary>/DAl//8=</s:Binary></s:Signal>«<InsertPresentation url="http://other/a.mpd"/>»<InsertPresentation url="https://ads.example.com/a.mpd"/></Event></EventStream>`+
		`<AdaptationSet bitstreamSwitching="true"« initializationPrincipal="http://other/0.mp4"»>`+
		`<ContentProtection><cenc:pssh>AAAA</cenc:pssh><d:Laurl>https://licence.example.com/</d:Laurl></ContentProtection>`+
		`<SegmentTemplate initialization="épisode 1-$RepresentationID$.mp4" media="$RepresentationID$/$Number%05d$.m4s?a=1&amp;b=c:d"/>`+
		`<Representation id="audio_eng=128000"/><Representation id="video/avc1/1"/></AdaptationSet></Period></MPD>`)
}

func TestRestrictedMPDKeepsOnlyKnownSchemesAndAttributes(t *testing.T) {
	const chaining = `schemeIdUri="urn:mpeg:dash:chaining:2016" value="http://other/a.mp4"`
	requireRestricted(t, "", `<MPD« xml:base="other/" xmlns:bandwidth="http:" next="a.mpd"»>«<SupplementalProperty `+chaining+`/>»`+
		`«<SupplementalProperty schemeIdUri="urn:mpeg:dash:srd:2014" x:`+chaining+`/><UTCTiming schemeIdUri="urn:mpeg:dash:utc:http-iso:2014" value="http://other/"/>»`+
		`<ContentSteering>steer«<Label>@other/</Label>»</ContentSteering><Period>«<Event>http://other/a.mpd</Event>»`+
		`«<EventStream schemeIdUri="urn:mpeg:dash:event:alternative:2022"><Event>http://other/a.mpd</Event></EventStream>»`+
		`<EventStream schemeIdUri="urn:mpeg:dash:event:alternativeMPD:insert:2025"><Event« messageData="http://other/a.mpd"»>«http://other/a.mpd»`+
		`<InsertPresentation url="https://ads.example.com/a.mpd" maxDuration="10"/></Event></EventStream>`+
		`<AdaptationSet par="16:9" frameRate="30000/1001">«<InbandEventStream schemeIdUri="urn:mpeg:dash:event:2012" value="3"/>»`+
		`<ContentProtection schemeIdUri="urn:uuid:1" cenc:default_KID="1-2">«<Next>http://other/</Next><SupplementalProperty `+chaining+`/>»</ContentProtection>`+
		`<Accessibility schemeIdUri="urn:scte:dash:cc:cea-708:2015" value="1=lang:eng;2=lang:spa"/><Role schemeIdUri="urn:other"« value="1 https:other"»/>`+
		`<EssentialProperty schemeIdUri="http://dashif.org/guidelines/trickmode" value="1"/></AdaptationSet></Period></MPD>`)
	output := testutil.Must(restriction.Apply([]byte(`<MPD><EssentialProperty ` + chaining + `/></MPD>`)))
	testutil.RequireEqual(t, "MPD", string(output), `<MPD><EssentialProperty schemeIdUri="urn:chunkpay:unsupported"/></MPD>`)
}
