// Package planted builds programs with deliberate bugs, to show that a check
// catches them. The bugs exist only in build overlays.
package planted

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Bug replaces the only occurrence of Original in File, a path below internal/.
type Bug struct{ Name, File, Original, Replacement string }

// WriteOverlay returns the path of a go build overlay that contains bugs.
// The working directory must be a package directly below test/.
func WriteOverlay(t testing.TB, bugs ...Bug) string {
	t.Helper()
	requireNoError := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	replacements := map[string]string{}
	for _, bug := range bugs {
		path, err := filepath.Abs(filepath.Join("..", "..", "internal", bug.File))
		requireNoError(err)
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		requireNoError(err)
		if count := strings.Count(string(source), bug.Original); count != 1 {
			t.Fatalf("%s contains %q %d times, expected once", path, bug.Original, count)
		}
		replacements[path] = filepath.Join(t.TempDir(), "modified.go")
		requireNoError(os.WriteFile(replacements[path], []byte(strings.Replace(string(source), bug.Original, bug.Replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireNoError(err)
	overlayPath := filepath.Join(t.TempDir(), "overlay.json")
	requireNoError(os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
