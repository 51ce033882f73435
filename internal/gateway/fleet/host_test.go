package fleet

import "testing"

func TestProcessCountFollowsCoresAndTheOpenFileLimit(t *testing.T) {
	for _, testCase := range []struct{ coreCount, connectionLimit, expected int }{
		{8, 100_000, 8}, {8, 19_744, 24}, {1, 100_000, 1}, {2, 768, 8}, {512, 768, MaxProcessCount},
	} {
		if count := computeProcessCount(testCase.coreCount, testCase.connectionLimit); count != testCase.expected {
			t.Errorf("computeProcessCount(%d, %d) = %d, expected %d", testCase.coreCount, testCase.connectionLimit, count, testCase.expected)
		}
	}
}
