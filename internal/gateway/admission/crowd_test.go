package admission

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestOnlyManyAccountsMakeBusySourcesACrowd(t *testing.T) {
	const quietCount, busyCount = 400, 100
	for busyAccountCount, expected := range map[int]bool{0: false, 10: false, 90: true} {
		var detector CrowdDetector
		for range 20 {
			testutil.RequireEqual(t, "is a crowd", detector.Update(quietCount+busyCount, busyCount, quietCount+busyAccountCount), expected)
		}
	}
}
