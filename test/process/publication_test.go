package process_test

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
)

// The publication number is a label, which the previous release does not know.
func TestPreviousReleasePlaysANumberedManifest(t *testing.T) {
	t.Parallel()
	release, current := clustertest.BuildRelease(t), clustertest.BuildExecutable(t)
	h := startReleasedCluster(t, release)
	testutil.RequireNoError(t, runExecutable(current, h.Config.Directory, "publish --name title "+writeTitle(t)))
	h.startUploader(release).stop()
}
