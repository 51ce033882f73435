package broker

import "testing"

func TestThreadCountRisesAtOnceAndFallsSlowly(t *testing.T) {
	governor := threadGovernor{count: 16, maxCount: 16}
	for index, step := range []struct {
		busyCores             float64
		reviewCount, expected int
	}{{0.1, scaleDownReviewCount - 1, 16}, {0.1, 1, 1}, {0.9, 1, 4}, {3.5, 1, 16}, {1, scaleDownReviewCount, 3}} {
		for range step.reviewCount {
			governor.review(step.busyCores)
		}
		if governor.count != step.expected {
			t.Fatalf("step %d: thread count is %d, expected %d", index, governor.count, step.expected)
		}
	}
}
