package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// PreviousRelease is the commit of 0.5.0, from which a cluster upgrades while it serves.
// The tests of earlier releases use the directories that those have stored.
const PreviousRelease = "a9407ab8"

// BuildRelease returns the path of the chunkpay binary of PreviousRelease, which it builds
// from the repository's history.
func BuildRelease(t testing.TB) string {
	t.Helper()
	skipIfShort(t)
	path, err := buildOnce("release-"+PreviousRelease, func(moduleDirectory, outputDirectory string) error {
		if _, err := exec.LookPath(filepath.Join(outputDirectory, "chunkpay")); err == nil {
			return nil
		}
		sourceDirectory, err := os.MkdirTemp("", "chunkpay-release-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(sourceDirectory)
		archivePath := filepath.Join(sourceDirectory, "source.tar")
		if err := runCommand(moduleDirectory, "git", "archive", "--output", archivePath, PreviousRelease); err != nil {
			return fmt.Errorf("the test needs a clone with commit %s in its history: %w", PreviousRelease, err)
		}
		if err := runCommand(sourceDirectory, "tar", "-xf", archivePath); err != nil {
			return err
		}
		return runCommand(sourceDirectory, "go", "build", "-trimpath", "-o", outputDirectory, "./cmd/chunkpay")
	})
	if err != nil {
		t.Fatal(err)
	}
	return path
}
