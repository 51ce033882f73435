package watch

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"regexp"
)

var keySecretPattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

// loadKeyPrefix returns the start of the local URI of each stitched key. It tells a later run, which has not
// seen the player's playlist, that the URI is a key's. It is secret, so that a stitcher cannot give it to a segment.
func loadKeyPrefix(cacheDirectory string) string {
	path := filepath.Join(cacheDirectory, "key-secret")
	secret, err := os.ReadFile(path)
	if err != nil || !keySecretPattern.Match(secret) {
		secret = []byte(rand.Text())
		_ = os.WriteFile(path, secret, 0o600) // Without the file, the prefix is valid for this run.
	}
	return mirrorPrefix + "key-" + string(secret)
}
