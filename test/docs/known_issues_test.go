package docs

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

var (
	knownIssuePattern      = regexp.MustCompile(`(?m)^\| (K\d+) \|`)
	expectedFailurePattern = regexp.MustCompile(`(?:ExpectBug\(\w+(?:\.\w+)?, "|expected failure, )(K\d+)`)
)

func readFile(path string) string {
	return string(testutil.Must(os.ReadFile(filepath.Join("../..", path))))
}

func TestKnownIssuesAreTheExpectedFailures(t *testing.T) {
	listed, tested := map[string]bool{}, map[string]bool{}
	for _, match := range knownIssuePattern.FindAllStringSubmatch(readFile("README.md"), -1) {
		listed[match[1]] = true
	}
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS("../.."), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".test.js") {
			for _, match := range expectedFailurePattern.FindAllStringSubmatch(readFile(path), -1) {
				tested[match[1]] = true
			}
		}
		return err
	}))
	if !maps.Equal(listed, tested) {
		t.Errorf("README.md lists %v, but the expected failures are %v", slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(tested)))
	}
}

func TestContinuousIntegrationRunsTheOptionalHistoryTests(t *testing.T) {
	for _, name := range []string{"TestCampaign", "TestRestoreOfUnevenArchives", "TestPlantedBugsAreCaught"} {
		if !strings.Contains(readFile(".ci/steps.sh"), name) {
			t.Errorf(".ci/steps.sh does not run %s", name)
		}
	}
}
