// Package clustertest starts clusters of real processes for tests.
package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"

	"github.com/novellastream/chunkpay/internal/cluster"
)

var buildExecutable = sync.OnceValues(func() (string, error) {
	info, exists := debug.ReadBuildInfo()
	race := exists && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	return buildOnce(fmt.Sprintf("test-race-%t", race), func(moduleDirectory, outputDirectory string) error {
		return runCommand(moduleDirectory, "go", "build", fmt.Sprintf("-race=%t", race), "-o", outputDirectory, "./cmd/chunkpay")
	})
})

// buildOnce calls build under a lock, and returns the path of the binary in the
// module's directory bin/name, so that test packages share it.
func buildOnce(name string, build func(moduleDirectory, outputDirectory string) error) (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	moduleDirectory := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	outputDirectory := filepath.Join(moduleDirectory, "bin", name)
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(outputDirectory, "lock"))
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	if err := build(moduleDirectory, outputDirectory); err != nil {
		return "", err
	}
	return exec.LookPath(filepath.Join(outputDirectory, "chunkpay"))
}

func runCommand(directory, name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return nil
}

func skipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits the tests that build chunkpay")
	}
}

// BuildExecutable returns the path of the chunkpay binary. The binary has the
// race detector if the test has it.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	skipIfShort(t)
	path, err := buildExecutable()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start starts a cluster that stops when the test ends. The test fails if a
// process crashed or reported a data race, and a failed test prints the logs.
func Start(t testing.TB, options cluster.Options) *cluster.Cluster {
	t.Helper()
	if options.Executable == "" {
		options.Executable = BuildExecutable(t)
	}
	running, err := cluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, identity := range running.ListNodes() {
			log, _ := os.ReadFile(running.LogPath(identity)) // ReadLogTail reports a read error below.
			if _, report, found := strings.Cut(string(log), "WARNING: DATA RACE"); found {
				t.Errorf("%v reported a data race:%.6000s", identity, report)
			}
			if t.Failed() {
				t.Logf("%v:\n%s", identity, cluster.ReadLogTail(running.LogPath(identity)))
			}
		}
		if err := running.Stop(); err != nil {
			t.Error(err)
		}
	})
	return running
}
