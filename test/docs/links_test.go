// Package docs checks the manual's Markdown files.
package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

var (
	codePattern        = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(path string) string {
	return codePattern.ReplaceAllString(string(testutil.Must(os.ReadFile(path))), "")
}

// listAnchors returns the fragments that GitHub derives from the headings of a page.
func listAnchors(path string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(path), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	var pages []string
	for _, pattern := range []string{"../../*.md", "../../docs/*.md", "../../journal/*.md", "../../journal/*/*.md"} {
		matches := testutil.Must(filepath.Glob(pattern))
		if len(matches) == 0 {
			t.Fatalf("no file matches %s", pattern)
		}
		pages = append(pages, matches...)
	}
	for _, page := range pages {
		for _, link := range linkPattern.FindAllStringSubmatch(readProse(page), -1) {
			name, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if name != "" {
				target = filepath.Join(filepath.Dir(page), name)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s: %v", page, link[1], err)
			} else if anchor != "" && !slices.Contains(listAnchors(target), anchor) {
				t.Errorf("%s links to %s, which has no such heading", page, link[1])
			}
		}
	}
}
