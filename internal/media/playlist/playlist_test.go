package playlist_test

import (
	"net/url"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest"
)

func TestResolveKeepsURIsAsWritten(t *testing.T) {
	for _, testCase := range [][3]string{
		{"a/b.m3u8?x=1", "../../k%2Fk?y=%7e", "../k%2Fk?y=%7e"},
		{"a/b.m3u8", "./", "a/"},
		{"a/b.m3u8", "/c", "/c"},
		{"https://h/t%2F1/a.m3u8?x=1", "0.ts", "https://h/t%2F1/0.ts"},
		{"https://h/a.m3u8", "//i/0.ts", "https://i/0.ts"},
	} {
		resolved := playlist.Resolve(testutil.Must(url.Parse(testCase[0])), testutil.Must(url.Parse(testCase[1])))
		testutil.RequireEqual(t, testCase[1], resolved.String(), testCase[2])
	}
}

// FuzzParse checks the invariants of references, and that a rewrite keeps their number.
func FuzzParse(f *testing.F) {
	f.Add("#EXTM3U\n#EXT-X-DEFINE:NAME=\"a\",VALUE=\"b\"\n#EXT-X-MEDIA:TYPE=AUDIO,URI=\"{$a}.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8\n")
	f.Add("#EXTM3U\n#EXT-X-MAP:URI=\"a\",BYTERANGE=\"1@0\"\n#EXTINF:2,\n#EXT-X-BYTERANGE:9@1\na\n#EXTINF:2,\n#EXT-X-BYTERANGE:9\na\n#EXT-X-ENDLIST")
	f.Add(`<MPD mediaPresentationDuration="PT4S"><BaseURL>//h/</BaseURL><Period><AdaptationSet><SegmentTemplate media="/$Time%02d$"><SegmentTimeline><S d="1" r="-1"/></SegmentTimeline></SegmentTemplate><Representation/></AdaptationSet></Period></MPD>`)
	f.Add(`<MPD><Period><AdaptationSet><Representation><SegmentList duration="2"><Initialization sourceURL="i"/><SegmentURL media="a" mediaRange="1-2"/></SegmentList></Representation></AdaptationSet></Period></MPD>`)
	f.Fuzz(func(t *testing.T, text string) {
		document, err := playlist.Parse("name", []byte(text), playlist.Environment{})
		if err != nil {
			return
		}
		for _, reference := range document.References {
			if reference.URL == nil || reference.Offset < 0 || reference.Size == 0 || reference.Size < playlist.WholeFile ||
				reference.Start < 0 || reference.Duration < 0 || reference.Start > 1000*manifest.MaxPlayTime {
				t.Fatalf("invalid reference %+v was accepted", reference)
			}
		}
		if !document.IsMPD() {
			free, _ := document.RemovePremiumRenditions(func(reference *playlist.Reference) bool { return reference.Line%3 == 0 })
			testutil.Must(playlist.Parse("name", free.RewriteHLS(func(*playlist.Reference) string { return "x" }), playlist.Environment{}))
			rewritten := document.RewriteHLS(func(*playlist.Reference) string { return "x" })
			testutil.RequireEqual(t, "references", len(testutil.Must(playlist.Parse("name", rewritten, playlist.Environment{})).References), len(document.References))
			return
		}
		rewritten := document.RewriteMPD(playlist.MPDRewrite{
			URL: &url.URL{Scheme: "http", Host: "h"}, IsRemoved: func(*playlist.Representation) bool { return false },
			ReplaceOrigin: func(*url.URL) string { return "http://x" }, ReplaceURL: func(*url.URL, playlist.Role) string { return "http://x/y" },
		})
		if reparsed, err := playlist.Parse("name", rewritten, playlist.Environment{}); err != nil || len(reparsed.References) != len(document.References) {
			t.Fatalf("rewritten MPD %s has other references, or the error %v", rewritten, err)
		}
	})
}
