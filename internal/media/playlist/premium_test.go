package playlist_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/media/playlist"
)

func TestRemovePremiumRenditions(t *testing.T) {
	selectLines := func(text, omittedMark string) string {
		text = regexp.MustCompile(`(?m)^\`+omittedMark+`.*\n`).ReplaceAllString(text, "")
		return "#EXTM3U\n" + regexp.MustCompile(`(?m)^[+-]`).ReplaceAllString(text, "")
	}
	for _, section := range strings.Split(string(testutil.Must(os.ReadFile("testdata/premium.txt"))), "\n== ")[1:] {
		name, text, _ := strings.Cut(section, "\n")
		t.Run(name, func(t *testing.T) {
			document := testutil.Must(playlist.Parse("main.m3u8", []byte(selectLines(text, "+")), playlist.Environment{}))
			free, isPlayable := document.RemovePremiumRenditions(func(reference *playlist.Reference) bool {
				return strings.HasPrefix(reference.URL.Path, "premium")
			})
			testutil.RequireEqual(t, "isPlayable", isPlayable, !strings.HasPrefix(name, "unplayable"))
			rewritten := free.RewriteHLS(func(reference *playlist.Reference) string { return reference.URL.String() })
			testutil.RequireEqual(t, "playlist", string(rewritten), selectLines(text, "-"))
		})
	}
}
