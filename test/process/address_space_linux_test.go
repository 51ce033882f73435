//go:build cgo && !race

package process_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/cluster/clustertest"
)

func TestCommandRunsUnderALimitOnItsAddressSpace(t *testing.T) {
	t.Parallel()
	// Large stacks make the first threads exhaust the limit, as many cores do with the default size.
	const script = `ulimit -s 262144 && ulimit -v 1500000 && exec "$0" --version`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, clustertest.BuildExecutable(t)).CombinedOutput()
	var violation error
	if strings.Contains(string(output), "pthread_create failed") {
		violation = fmt.Errorf("the command cannot create a thread: %w", err)
	} else if err != nil {
		t.Skipf("the limits cannot be set here: %v: %.200s", err, output)
	}
	testutil.ExpectBug(t, "K27", violation)
}
