package report

import "testing"

func TestComputeTopShare(t *testing.T) {
	// The top 1% of 250 uploaders is three: one with 100 payments and two with 50.
	if share := computeTopShare(map[int64]int64{0: 45, 1: 200, 50: 4, 100: 1}); *share != 0.4 {
		t.Errorf("share is %v, expected 0.4", *share)
	}
	if share := computeTopShare(map[int64]int64{0: 10}); share != nil {
		t.Errorf("share without payments is %v, expected nil", *share)
	}
}

func TestComputeImbalance(t *testing.T) {
	if imbalance := computeImbalance(map[string]int64{"gateway-1": 30, "gateway-2": 15, "gateway-3": 0}); *imbalance != 2 {
		t.Errorf("imbalance is %v, expected 2", *imbalance)
	}
	if imbalance := computeImbalance(nil); imbalance != nil {
		t.Errorf("imbalance without samples is %v, expected nil", *imbalance)
	}
}
