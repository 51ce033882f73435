package publish_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
)

// buildPeriods returns a title in which the Representations of period N have the given
// attributes, and the files sdN and hdN.
func buildPeriods(periods ...[2]string) map[string]string {
	files, mpd := map[string]string{}, ""
	for index, attributes := range periods {
		mpd += `<Period duration="PT2S"><AdaptationSet>`
		for position, prefix := range []string{"sd", "hd"} {
			path := fmt.Sprint(prefix, index+1)
			files[path] = path
			mpd += fmt.Sprintf("<Representation %s><BaseURL>%s</BaseURL></Representation>", attributes[position], path)
		}
		mpd += "</AdaptationSet></Period>"
	}
	files["a.mpd"] = "<MPD>" + mpd + "</MPD>"
	return files
}

var (
	firstPeriod   = [2]string{`id="1" height="360" bandwidth="1"`, `id="2" height="720" bandwidth="5"`}
	swappedPeriod = [2]string{`id="2" height="360" bandwidth="1"`, `id="1" height="720" bandwidth="5"`}
)

func TestAmbiguousPremiumIDIsRefused(t *testing.T) {
	for name, testCase := range map[string]struct {
		files    map[string]string
		expected string
	}{
		"swapped sizes": {buildPeriods(firstPeriod, swappedPeriod), `"a.mpd#1 period=2" (video height=720 bandwidth=5)`},
		"swapped bit rates": {
			buildPeriods([2]string{`id="1" bandwidth="1"`, `id="2" bandwidth="5"`}, [2]string{`id="2" bandwidth="2"`, `id="1" bandwidth="6"`}), "a.mpd#1 period=2",
		},
		"swapped languages": {
			buildPeriods([2]string{`id="1" lang="en"`, `id="2" lang="de"`}, [2]string{`id="2" lang="en"`, `id="1" lang="de"`}), "a.mpd#1 period=2",
		},
		"swapped codec profiles": {
			buildPeriods([2]string{`id="1" codecs="hvc1.1" bandwidth="1"`, `id="2" codecs="hvc1.2" bandwidth="2"`}, [2]string{`id="2" codecs="hvc1.1" bandwidth="2"`, `id="1" codecs="hvc1.2" bandwidth="1"`}), "a.mpd#1 period=2",
		},
		"no difference":                 {buildPeriods([2]string{`id="1"`, `id="2"`}, [2]string{`id="2"`, `id="1"`}), "a.mpd#1 period=2"},
		"audio and video in one period": {buildPeriods([2]string{`id="2" mimeType="audio/mp4"`, `id="2"`}), "distinct IDs"},
		"two sizes in one period":       {buildPeriods([2]string{`id="2" height="360"`, `id="2" height="720"`}), "distinct IDs"},
	} {
		_, err := publish.ScanTitle(publishtest.WriteFiles(t, testCase.files), publish.Options{Premium: []string{"a.mpd#2"}})
		if err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("%s: error = %v, expected one with %s", name, err, testCase.expected)
		}
	}
}

func TestPremiumRenditionIsLockedInEveryPeriod(t *testing.T) {
	withHLS := buildPeriods(firstPeriod, swappedPeriod)
	withHLS["master.m3u8"] = twoRenditions["master.m3u8"]
	withHLS["sd.m3u8"], withHLS["hd.m3u8"] = formatMedia("#EXTINF:2,", "sd1", "#EXTINF:2,", "sd2"), formatMedia("#EXTINF:2,", "hd1", "#EXTINF:2,", "hd2")
	byPeriod := []string{"a.mpd#2 period=1", "a.mpd#1 period=2"}
	varyingRates := buildPeriods(firstPeriod, [2]string{`id="1" height="360" bandwidth="2"`, `id="2" height="720" bandwidth="7"`})
	for name, testCase := range map[string]struct {
		files                  map[string]string
		premium, expectedNames []string
	}{
		"swapped IDs":               {buildPeriods(firstPeriod, swappedPeriod), byPeriod, byPeriod},
		"swapped IDs, named in HLS": {withHLS, []string{"hd.m3u8"}, append([]string{"hd.m3u8"}, byPeriod...)},
		"varying bit rates":         {varyingRates, []string{"a.mpd#2"}, []string{"a.mpd#2"}},
		"one ID, named by period":   {varyingRates, []string{"./a.mpd#2 period=1", "a.mpd#2 period=2"}, []string{"a.mpd#2 period=1", "a.mpd#2 period=2"}},
	} {
		t.Run(name, func(t *testing.T) {
			title := signTitle(t, testCase.files, publish.Options{Premium: testCase.premium})
			var premiumNames []string
			for _, track := range title.Tracks() {
				if track.Premium {
					premiumNames = append(premiumNames, track.Name)
				}
			}
			if !slices.Equal(premiumNames, testCase.expectedNames) {
				t.Errorf("premium tracks = %q, expected %q", premiumNames, testCase.expectedNames)
			}
			for _, path := range []string{"sd1", "sd2", "hd1", "hd2"} {
				testutil.RequireEqual(t, path+" is premium", testutil.Must(title.IsPremiumFile(t.Context(), path)), path[0] == 'h')
			}
		})
	}
}

func TestPartsOfAPremiumRenditionArePremium(t *testing.T) {
	formatPart := func(path string) string { return `#EXT-X-PART:DURATION=1,URI="` + path + `"` }
	title := signTitle(t, map[string]string{
		"master.m3u8": twoRenditions["master.m3u8"],
		"sd.m3u8":     formatMedia(formatPart("sd.0"), formatPart("shared"), "#EXTINF:2,", "sd"),
		"hd.m3u8":     formatMedia(`#EXT-X-MAP:URI="init"`, formatPart("hd.0"), formatPart("shared"), "#EXTINF:2,", "hd"),
		"sd":          "a", "sd.0": "b", "hd": "c", "hd.0": "d", "shared": "e", "init": "f",
	}, publish.Options{Premium: []string{"hd.m3u8"}})
	for _, path := range []string{"sd", "sd.0", "hd", "hd.0", "shared", "init"} {
		testutil.Must(title.LocateChunk(t.Context(), path, 0))
		testutil.RequireEqual(t, path+" is premium", testutil.Must(title.IsPremiumFile(t.Context(), path)), path[0] == 'h')
	}
}

func listSharedIntroFiles(variants []any) map[string]string {
	return map[string]string{
		"master.m3u8": fmt.Sprintf("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n%s.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=1\n%s.m3u8\n", variants...),
		"sd.m3u8":     formatMedia("#EXTINF:2,", "intro", "#EXTINF:2,", "sd"),
		"hd.m3u8":     formatMedia("#EXTINF:2,", "intro", "#EXTINF:2,", "hd"),
		"a.mpd": `<MPD><Period duration="PT2S"><AdaptationSet><Representation id="intro"><BaseURL>intro</BaseURL></Representation></AdaptationSet></Period>
				<Period duration="PT2S"><AdaptationSet><Representation id="sd"><BaseURL>sd</BaseURL></Representation>
				<Representation id="hd"><BaseURL>hd</BaseURL></Representation></AdaptationSet></Period></MPD>`,
		"intro": "a", "sd": "b", "hd": "c",
	}
}

func TestPeriodThatAFreeRenditionAlsoListsIsFree(t *testing.T) {
	for _, variants := range [][]any{{"hd", "sd"}, {"sd", "hd"}} {
		for _, premium := range []string{"hd.m3u8", "a.mpd#hd"} {
			title := signTitle(t, listSharedIntroFiles(variants), publish.Options{Premium: []string{premium}})
			var premiumNames []string
			for _, track := range title.Tracks() {
				if track.Premium {
					premiumNames = append(premiumNames, track.Name)
				}
			}
			if expected := []string{"hd.m3u8", "a.mpd#hd"}; !slices.Equal(premiumNames, expected) {
				t.Errorf("with the variants %v and premium %s, the premium tracks are %q, expected %q", variants, premium, premiumNames, expected)
			}
			for _, path := range []string{"intro", "sd", "hd"} {
				testutil.RequireEqual(t, path+" is premium", testutil.Must(title.IsPremiumFile(t.Context(), path)), path == "hd")
			}
		}
	}
}

func TestPremiumPeriodOfASharedIntroLocksNoFreeRendition(t *testing.T) {
	for _, variants := range [][]any{{"hd", "sd"}, {"sd", "hd"}} {
		title := signTitle(t, listSharedIntroFiles(variants), publish.Options{Premium: []string{"a.mpd#intro", "a.mpd#hd"}})
		for _, path := range []string{"intro", "sd", "hd"} {
			testutil.RequireEqual(t, fmt.Sprint(variants, path, " is premium"), testutil.Must(title.IsPremiumFile(t.Context(), path)), path == "hd")
		}
	}
}
