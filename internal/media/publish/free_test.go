package publish_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/media/publish"
	"github.com/novellastream/chunkpay/internal/media/publish/publishtest"
	"github.com/novellastream/chunkpay/manifest"
)

func TestTitleWhoseFreeRenditionsCannotPlayIsRefused(t *testing.T) {
	hls := maps.Clone(twoRenditions)
	hls["master.m3u8"] = "#EXTM3U\n" + `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="en",URI="en.m3u8"` + "\n" +
		"#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\"\nsd.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=2,AUDIO=\"a\"\nhd.m3u8\n"
	hls["en.m3u8"], hls["en"] = formatMedia("#EXTINF:2,", "en"), "audio"
	withAudio := buildPeriods([2]string{`id="1" mimeType="audio/mp4"`, `id="2"`})
	periods := buildPeriods(firstPeriod, firstPeriod)
	for name, testCase := range map[string]struct {
		files         map[string]string
		premium       []string
		expectedError string
	}{
		"HLS with one premium variant":  {hls, []string{"hd.m3u8"}, ""},
		"HLS with only premium audio":   {hls, []string{"en.m3u8"}, "no variant has both free video and free audio"},
		"HLS with only premium video":   {hls, []string{"sd.m3u8", "hd.m3u8"}, "no variant has both free video and free audio"},
		"HLS that is all premium":       {hls, []string{"sd.m3u8", "hd.m3u8", "en.m3u8"}, ""},
		"an MPD with premium audio":     {withAudio, []string{"a.mpd#1"}, "every audio Representation of period 1"},
		"an MPD with premium video":     {withAudio, []string{"a.mpd#2"}, "every video Representation of period 1"},
		"an MPD that is all premium":    {withAudio, []string{"a.mpd#1", "a.mpd#2"}, ""},
		"an MPD with a premium period":  {periods, []string{"a.mpd#1 period=2", "a.mpd#2"}, "every video Representation of period 2"},
		"an MPD with a free one in all": {periods, []string{"a.mpd#1 period=2", "a.mpd#2 period=1"}, ""},
	} {
		_, err := publish.ScanTitle(publishtest.WriteFiles(t, testCase.files), publish.Options{Premium: testCase.premium})
		if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: error = %v, expected %q", name, err, testCase.expectedError)
		}
	}
}

func TestTrickPlayOfAPremiumRenditionIsLabelled(t *testing.T) {
	files := maps.Clone(twoRenditions)
	for _, name := range []string{"sd", "hd"} {
		files["master.m3u8"] += `#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="` + name + `-frames.m3u8"` + "\n"
		files[name+"-frames.m3u8"] = formatMedia("#EXTINF:2,", "advert", "#EXTINF:2,", name+"1", "#EXTINF:2,", name+"2")
	}
	var premiumNames []string
	for _, track := range signTitle(t, files, publish.Options{Premium: []string{"hd.m3u8"}}).Tracks() {
		if track.Premium && track.Kind == manifest.Auxiliary {
			premiumNames = append(premiumNames, track.Name)
		}
	}
	if expected := []string{"hd-frames.m3u8"}; !slices.Equal(premiumNames, expected) {
		t.Errorf("premium labels = %q, expected %q", premiumNames, expected)
	}
}
