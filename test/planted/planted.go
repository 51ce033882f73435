// Package planted builds programs with deliberate bugs, to show that a check
// catches them. The bugs exist only in build overlays.
package planted

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Bug replaces the only occurrence of Original in File, a path below internal/.
type Bug struct{ Name, File, Original, Replacement string }

// WriteOverlay returns the path of a go build overlay that contains bug. The
// working directory must be that of a package directly below test/.
func WriteOverlay(t testing.TB, bug Bug) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("..", "..", "internal", bug.File))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(string(source), bug.Original); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once", path, bug.Original, count)
	}
	modified := strings.Replace(string(source), bug.Original, bug.Replacement, 1)
	modifiedPath, overlayPath := filepath.Join(t.TempDir(), "modified.go"), filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: modifiedPath}})
	if err = errors.Join(err, os.WriteFile(modifiedPath, []byte(modified), 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		t.Fatal(err)
	}
	return overlayPath
}
