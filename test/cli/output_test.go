//go:build unix

package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestPeriodExportWritesThroughLinkInTheRequestedFormat(t *testing.T) {
	const header = "account,period,amount\n"
	s := shell{t, t.TempDir()}
	s.writeFile("target.csv", "old")
	testutil.RequireNoError(t, os.Symlink("target.csv", filepath.Join(s.directory, "link.csv")))
	s.runWhileUp(func() {
		s.expectSuccess("period close 1", "Period 1 closed")
		s.expectSuccess("period export 1 --json=false", header)
		s.expectSuccess("period export 1 --output link.csv", "")
	})
	testutil.RequireEqual(t, "target.csv", string(testutil.Must(os.ReadFile(filepath.Join(s.directory, "target.csv")))), header)
}
