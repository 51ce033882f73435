// Package publishtest writes and publishes titles for tests.
package publishtest

import (
	"crypto/ed25519"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/media/publish"
)

// Key signs the titles of tests.
var Key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// PublicKeys verifies the titles that Key signs.
var PublicKeys = []ed25519.PublicKey{Key.Public().(ed25519.PublicKey)}

// WriteFiles writes files, by slash-separated path, to a new directory and returns it.
func WriteFiles(t testing.TB, files map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for path, content := range files {
		path = filepath.Join(directory, filepath.FromSlash(path))
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

// GenerateBytes returns size pseudorandom bytes that depend on seed.
func GenerateBytes(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

// Publish signs the title in directory with Key and installs it, with its decryption keys, in originDirectory.
func Publish(t testing.TB, directory, name, originDirectory string, premiumPlaylists ...string) {
	t.Helper()
	publication := Sign(t, directory, name, publish.Options{Premium: premiumPlaylists, OriginDirectory: originDirectory})
	if err := publication.Install(t.Context(), originDirectory, publish.KeysPublic, func(int64) {}); err != nil {
		t.Fatal(err)
	}
}

// Sign signs the title in directory with Key.
func Sign(t testing.TB, directory, name string, options publish.Options) *publish.Publication {
	t.Helper()
	layout, err := publish.ScanTitle(directory, options)
	if err != nil {
		t.Fatal(err)
	}
	publication, err := layout.Sign(t.Context(), name, Key, func(int64) {})
	if err != nil {
		t.Fatal(err)
	}
	return publication
}

// RequireProgram returns the path of a program. If it is not installed, the test
// is skipped, or fails when the environment has CI=true.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("%s is required when CI=true: %v", name, err)
	}
	if err != nil {
		t.Skipf("%s is not installed", name)
	}
	return path
}
