package planted

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
)

// The compiler starves clusters that run against real timeouts, so CI builds every binary first.
var buildsOnly = flag.Bool("build-only", false, "skip each test once it has built its binary with planted bugs")

// BuildExecutable returns the path of a chunkpay binary that contains bugs, as for WriteOverlay.
// The binary stays in the module's directory bin/planted, and is built again only after a change.
func BuildExecutable(t testing.TB, bugs ...Bug) string {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits the tests that build chunkpay")
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q", bugs))
	path, err := filepath.Abs(fmt.Sprintf("../../bin/planted/%x/chunkpay", digest[:8]))
	if err != nil {
		t.Fatal(err)
	}
	overlay := WriteOverlay(t, bugs...)
	build := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-w", "-overlay", overlay, "-o", path, "../../cmd/chunkpay")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	if *buildsOnly {
		t.Skip("-build-only is set")
	}
	return path
}
