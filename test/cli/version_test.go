package cli_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
)

func TestBinaryHasTheVersionOfTheOtherArtifacts(t *testing.T) {
	output := string(testutil.Must(exec.CommandContext(t.Context(), clustertest.BuildExecutable(t), "--version").Output()))
	version := strings.Fields(strings.TrimPrefix(output, "chunkpay version"))[0]
	for path, pattern := range map[string]string{"web/package.json": `"version": "(.*)"`, "deploy/helm/chunkpay/Chart.yaml": `appVersion: "?([^"\s]*)`} {
		match := regexp.MustCompile(pattern).FindSubmatch(testutil.Must(os.ReadFile("../../" + path)))
		testutil.RequireEqual(t, "version in "+path, string(match[1]), version)
	}
}
