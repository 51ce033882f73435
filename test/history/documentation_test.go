package history

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// TestPromisesPageIsCurrent keeps the evidence that docs/promises.md cites from
// being renamed or deleted unnoticed.
func TestPromisesPageIsCurrent(t *testing.T) {
	page, err := os.ReadFile("../../docs/promises.md")
	testutil.RequireNoError(t, err)
	var sources strings.Builder
	testutil.RequireNoError(t, filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "bin" || entry.Name() == "node_modules") {
			return filepath.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		sources.Write(source)
		return err
	}))
	for _, match := range regexp.MustCompile("`(Test\\w+)(?:/(\\w+))?`").FindAllStringSubmatch(string(page), -1) {
		test, subtest := match[1], match[2]
		if !strings.Contains(sources.String(), "func "+test+"(") || !strings.Contains(sources.String(), `"`+subtest+`"`) {
			t.Errorf("the page cites %s, which does not exist", match[0])
		}
	}
	for _, name := range ListFaults() {
		if !strings.Contains(string(page), "`"+name+"`") {
			t.Errorf("the page does not describe the fault %q", name)
		}
	}
}
