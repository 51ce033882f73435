package parallel

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestForEachProcessesAllItemsAndReturnsTheEarliestError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		// One worker takes the first item, and the other one the rest.
		err := ForEach([]time.Duration{3, 1, 1, 2}, 2, func(seconds time.Duration) error {
			time.Sleep(seconds * time.Second)
			return fmt.Errorf("item %d", seconds)
		})
		testutil.RequireEqual(t, "error", err.Error(), "item 3")
		testutil.RequireEqual(t, "duration", time.Since(start), 4*time.Second)
	})
}
