package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Commits of earlier releases.
const (
	// PreviousRelease is 0.5.0, from which a cluster upgrades while it serves.
	PreviousRelease = "a9407ab8"
	// FullStopRelease is 0.3.0, whose data opens after a full stop.
	FullStopRelease = "4105654"
	// OldestRelease is 0.2.0, whose data opens after a full stop.
	OldestRelease = "c3204ff"
)

// BuildRelease returns the path of the chunkpay binary of PreviousRelease.
func BuildRelease(t testing.TB) string {
	t.Helper()
	return BuildCommit(t, PreviousRelease)
}

// BuildCommit returns the path of the chunkpay binary of commit, which it builds
// from the repository's history.
func BuildCommit(t testing.TB, commit string) string {
	t.Helper()
	path, err := buildOnce("release-"+commit, func(moduleDirectory, outputDirectory string) error {
		if _, err := exec.LookPath(filepath.Join(outputDirectory, "chunkpay")); err == nil {
			return nil
		}
		sourceDirectory, err := os.MkdirTemp("", "chunkpay-release-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(sourceDirectory)
		archivePath := filepath.Join(sourceDirectory, "source.tar")
		if err := runCommand(moduleDirectory, "git", "archive", "--output", archivePath, commit); err != nil {
			return fmt.Errorf("the test needs a clone with commit %s in its history: %w", commit, err)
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
