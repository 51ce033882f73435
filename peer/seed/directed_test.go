package seed

import "testing"

func TestOnlyAnUnusedOrAFastLinkIsIdle(t *testing.T) {
	for name, testCase := range map[string]struct {
		rate, spareRate, meanSpareRate float64
		isIdle                         bool
	}{
		"unused slow link":             {5e6, 5e6, 2.5e6, true},
		"unused link below 4 Mbit/s":   {2e6, 2e6, 1e6, false},
		"slow link that was just busy": {5e6, 5e6, 1.25e6, false},
		"half of a slow link":          {8e6, 4e6, 4e6, false},
		"half of a fast link":          {40e6, 20e6, 20e6, true},
		"fast link that has filled":    {40e6, 5e6, 30e6, false},
	} {
		if isIdle := hasRoomForRange(testCase.rate, testCase.spareRate, testCase.meanSpareRate); isIdle != testCase.isIdle {
			t.Errorf("%s: hasRoomForRange() = %t, expected %t", name, isIdle, testCase.isIdle)
		}
	}
}
