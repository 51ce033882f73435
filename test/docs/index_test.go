package docs

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestIndexesLinkToEveryDocument(t *testing.T) {
	for indexPath, pattern := range map[string]string{
		"../../journal/README.md":      "decisions/*.md",
		"../../journal/bugs/README.md": "*.md",
		"../../README.md":              "docs/*.md",
	} {
		directory, index := filepath.Dir(indexPath), readProse(indexPath)
		paths := testutil.Must(filepath.Glob(filepath.Join(directory, pattern)))
		if len(paths) < 2 {
			t.Fatalf("%d files in %s match %s, expected at least 2", len(paths), directory, pattern)
		}
		for _, path := range paths {
			link := filepath.ToSlash(testutil.Must(filepath.Rel(directory, path)))
			if link != "README.md" && !strings.Contains(index, "]("+link+")") {
				t.Errorf("%s has no link to %s", indexPath, link)
			}
		}
	}
}
