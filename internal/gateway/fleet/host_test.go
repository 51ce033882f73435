package fleet

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/gateway/acceptors"
)

func TestProcessCountFollowsCoresAndTheOpenFileLimit(t *testing.T) {
	for _, testCase := range []struct{ coreCount, connectionLimit, expected int }{
		{8, 100_000, 8}, {2, 19_744, 9}, {1, 100_000, 1}, {2, 768, 10}, {512, 768, acceptors.MaxProcessCount},
	} {
		if count := computeProcessCount(testCase.coreCount, testCase.connectionLimit); count != testCase.expected {
			t.Errorf("computeProcessCount(%d, %d) = %d, expected %d", testCase.coreCount, testCase.connectionLimit, count, testCase.expected)
		}
	}
}
