package clustertest

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// CI runs this test first, so that no later test waits for the compiler.
func TestExecutablesAreOfTheirReleases(t *testing.T) {
	for expected, build := range map[string]func(testing.TB) string{"0.5.0": BuildRelease, "0.6.0": BuildExecutable} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			output := string(testutil.Must(exec.Command(build(t), "--version").Output()))
			if !strings.Contains(output, expected) {
				t.Errorf("--version printed %q, expected %s", output, expected)
			}
		})
	}
}
