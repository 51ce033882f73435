package playlist_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/playlist"
	"github.com/novellastream/chunkpay/manifest/httpsource"
)

var segmentLinesPattern = regexp.MustCompile(`(?m)^(#EXT-X-BYTERANGE.*\n)?[TA]/`)

// expandCase returns the playlist that a section of testdata/keys.txt stands for.
func expandCase(section string) string {
	text := "#EXTM3U\n" + segmentLinesPattern.ReplaceAllString(strings.TrimSpace(section), "#EXTINF:2,\n$0") + "\n#EXT-X-ENDLIST\n"
	return strings.NewReplacer("T/", "https://cdn.invalid/t/", "A/", "https://ads.invalid/").Replace(text)
}

func listKeys(text string) *playlist.KeyedPlaylist {
	return testutil.Must(playlist.Parse("a.m3u8", []byte(text), playlist.Environment{})).ListKeys(httpsource.DescribeURL)
}

func TestStitchedPlaylistGetsTheSignedKeys(t *testing.T) {
	cases := strings.Split(string(testutil.Must(os.ReadFile("testdata/keys.txt"))), "\n== ")[1:]
	testutil.RequireEqual(t, "number of cases", len(cases), 15)
	for _, text := range cases {
		name, text, _ := strings.Cut(text, "\n")
		t.Run(name, func(t *testing.T) {
			sections := strings.Split(text, "--\n")
			signed, stitched := expandCase(sections[0]), expandCase(sections[1])
			// A key table must admit the same as its playlist.
			for _, signed := range []string{signed, string(listKeys(signed).FormatKeyTable())} {
				output, err := listKeys(stitched).ApplySignedKeys(listKeys(signed))
				if strings.TrimSpace(sections[2]) == "refused" {
					testutil.RequireEqual(t, "refusal of "+string(output), err != nil, true)
					continue
				}
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, "playlist", string(output), expandCase(sections[2]))
				const vodTag = "#EXT-X-PLAYLIST-TYPE:VOD"
				output = testutil.Must(listKeys(strings.Replace(stitched, "#EXT-X-ENDLIST", vodTag, 1)).ApplySignedKeys(listKeys(signed)))
				testutil.RequireEqual(t, "playlist without an end", string(output), expandCase(sections[2]+vodTag))
				_, err = listKeys(strings.Replace(stitched, "#EXT-X-ENDLIST", "#EXT-X-PLAYLIST-TYPE:EVENT", 1)).ApplySignedKeys(listKeys(signed))
				testutil.RequireEqual(t, "refusal of a playlist that a player reloads", err != nil, true)
			}
		})
	}
}
