package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// ReleaseCommit is the previous release, 0.2.0, from which a cluster must upgrade.
const ReleaseCommit = "c3204ff"

var buildRelease = sync.OnceValues(func() (string, error) {
	return buildOnce("release-"+ReleaseCommit, func(moduleDirectory, outputDirectory string) error {
		if _, err := exec.LookPath(filepath.Join(outputDirectory, "chunkpay")); err == nil {
			return nil
		}
		sourceDirectory, err := os.MkdirTemp("", "chunkpay-release-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(sourceDirectory)
		archivePath := filepath.Join(sourceDirectory, "source.tar")
		if err := runCommand(moduleDirectory, "git", "archive", "--output", archivePath, ReleaseCommit); err != nil {
			return fmt.Errorf("the test needs a clone with commit %s in its history: %w", ReleaseCommit, err)
		}
		if err := runCommand(sourceDirectory, "tar", "-xf", archivePath); err != nil {
			return err
		}
		return runCommand(sourceDirectory, "go", "build", "-trimpath", "-o", outputDirectory, "./cmd/chunkpay")
	})
})

// BuildRelease returns the path of the chunkpay binary of ReleaseCommit, which it
// builds from the repository's history.
func BuildRelease(t testing.TB) string {
	t.Helper()
	path, err := buildRelease()
	if err != nil {
		t.Fatal(err)
	}
	return path
}
