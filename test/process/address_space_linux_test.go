//go:build cgo

package process_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestCommandRunsUnderALimitOnItsAddressSpace(t *testing.T) {
	t.Parallel()
	// The race detector needs far more address space, so the test builds its own binaries.
	runLimited := func(cgoEnabled string) (string, error) {
		path := filepath.Join(t.TempDir(), "chunkpay")
		build := exec.CommandContext(t.Context(), "go", "build", "-race=false", "-o", path, "../../cmd/chunkpay")
		build.Env = append(os.Environ(), "CGO_ENABLED="+cgoEnabled)
		if output, err := build.CombinedOutput(); err != nil {
			t.Fatalf("go build: %v: %s", err, output)
		}
		// Large stacks make the first threads exhaust the limit, as many cores do with the default size.
		output, err := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -s 262144 && ulimit -v 1500000 || exit 77; exec "$0" --version`, path).CombinedOutput()
		if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.ExitCode() == 77 {
			t.Skipf("the limits cannot be set here: %s", output)
		}
		return string(output), err
	}
	if output, err := runLimited("0"); err != nil {
		t.Errorf("the static binary, which the manual installs, ended with %v: %.300s", err, output)
	}
	var violation error
	if output, err := runLimited("1"); strings.Contains(output, "pthread_create failed") {
		violation = fmt.Errorf("the binary with glibc ended with %w: %.100s", err, output)
	} else if err != nil {
		t.Fatalf("the binary with glibc ended with %v: %.300s", err, output)
	}
	testutil.ExpectBug(t, "K27", violation)
}
