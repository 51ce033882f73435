package planted

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// BuildExecutable returns the path of a chunkpay binary that contains bugs, as for WriteOverlay.
func BuildExecutable(t testing.TB, bugs ...Bug) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "chunkpay")
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", WriteOverlay(t, bugs...), "-o", path, "../../cmd/chunkpay")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}
