package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

var (
	knownIssuePattern = regexp.MustCompile(`(?m)^\| (K\d+) \|`)
	// A test that depends on timing is no expected failure, so a comment names its bug.
	bugTestPattern = regexp.MustCompile(`(?:ExpectBug\(\w+(?:\.\w+)?, "|expected failure, |goal is missed \()(K\d+)`)
)

func readFile(path string) string {
	return string(testutil.Must(os.ReadFile(filepath.Join("../..", path))))
}

func TestKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	var tests strings.Builder
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS("../.."), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "bin", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".test.js") {
			tests.WriteString(readFile(path))
		}
		return err
	}))
	listed := listBugs(knownIssuePattern, readFile("docs/known-issues.md"))
	tested := listBugs(bugTestPattern, tests.String())
	if !slices.Equal(listed, tested) {
		t.Errorf("docs/known-issues.md lists %v, but the tests show %v", listed, tested)
	}
}

// listBugs returns the distinct values of the first group of pattern in text, in order.
func listBugs(pattern *regexp.Regexp, text string) []string {
	var bugs []string
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		bugs = append(bugs, match[1])
	}
	slices.Sort(bugs)
	return slices.Compact(bugs)
}

func TestContinuousIntegrationRunsTheOptionalHistoryTests(t *testing.T) {
	for _, name := range []string{"TestCampaign", "TestRestoreOfUnevenArchives", "TestPlantedBugsAreCaught"} {
		if !strings.Contains(readFile(".ci/steps.sh"), name) {
			t.Errorf(".ci/steps.sh does not run %s", name)
		}
	}
}
