package docs

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestScriptsNameTheClusterOfTheirBenchmarks(t *testing.T) {
	benchmarkPattern := regexp.MustCompile(`(?m)^[^#\n]*chunkpay"? (bench|sim) .*$`)
	for _, path := range testutil.Must(filepath.Glob("../../scripts/*.sh")) {
		text := readFile(filepath.Join("scripts", filepath.Base(path)))
		for _, line := range benchmarkPattern.FindAllString(text, -1) {
			if strings.Contains(text, "export CHUNKPAY_DIR") && !strings.Contains(line, "--dir") {
				t.Errorf("%s exports CHUNKPAY_DIR, which this line ignores: %s", path, line)
			}
		}
	}
}
