package process_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// `status` does not expect a host of the pool that has stopped cleanly, so it succeeds throughout.
func TestRollingRestartOfTheManualEndsAtAGatewayThatIsNotReady(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	var firstHostRequestCount atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Host != "edge1:7201" || request.URL.Path != "/readyz" || firstHostRequestCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	_, blocks := readSection(t, "upgrade.md", "## Rolling restart")
	const stubs = `ssh() { echo "$1"; }; chunkpay() { :; }; curl() { command curl "$@" --noproxy '*' --connect-to "::$ADDRESS" --retry 2 >/dev/null; }` + "\n"
	command := exec.CommandContext(t.Context(), "bash", "-c", stubs+blocks[0])
	command.Env = append(os.Environ(), "ADDRESS="+server.Listener.Addr().String())
	testutil.RequireEqual(t, "restarted hosts", strings.Join(strings.Fields(string(testutil.Must(command.Output()))), " "), "root@edge1 root@edge2")
}
