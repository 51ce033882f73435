package estimate

import (
	"math"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

// The expected values are the offloads of sim, from journal/decisions/uplink-delay.md.
func TestOffloadOnANetworkIsNearThatOfSim(t *testing.T) {
	for name, run := range map[string]struct{ scale, offload float64 }{"internet": {0.001, 0.377}, "internet-hard": {0.001, 0.275}} {
		offload, _ := computeShares(testutil.Must(testutil.Must(workload.Load(name)).Scale(run.scale)), Options{})
		t.Logf("%s: %.3f", name, offload)
		if math.Abs(offload-run.offload) > MaxErrorPoints/100.0 {
			t.Errorf("%s: the offload is %.3f, expected %v within %d points", name, offload, run.offload, MaxErrorPoints)
		}
	}
}

// computePeerShare returns that of one swarm with one rendition and one access class, after modify.
func computePeerShare(modify func(*workload.Workload)) float64 {
	source := loadScaled("internet")
	source.Catalog.TitleCount, source.Viewers.InitialCount = 1, 200
	source.Renditions = []workload.Rendition{{Fraction: 1, Mbps: 4, DownloadMbps: 50}}
	source.Network.AccessClasses = []workload.AccessClass{{Fraction: 1, Access: workload.Access{RoundTrip: 14}}}
	modify(source)
	_, peerShare := computeShares(source, Options{})
	return peerShare
}

func TestNetworkAndRenditionsLimitThePeerShare(t *testing.T) {
	baseline := computePeerShare(func(*workload.Workload) {})
	for name, modify := range map[string]func(*workload.Workload){
		"heavy loss":     func(w *workload.Workload) { w.Network.AccessClasses[0].LossFraction = 0.05 },
		"symmetric NATs": func(w *workload.Workload) { w.Network.NATFractions = workload.NATFractions{Symmetric: 1} },
		"switches":       func(w *workload.Workload) { w.Viewers.SwitchesPerHour = 60 },
		"two renditions": func(w *workload.Workload) {
			w.Renditions = []workload.Rendition{{Fraction: 0.5, Mbps: 4}, {Fraction: 0.5, Mbps: 4.01}}
		},
	} {
		if peerShare := computePeerShare(modify); peerShare > baseline-0.05 {
			t.Errorf("with %s, the peer share is %.3f, expected well below %.3f", name, peerShare, baseline)
		}
	}
	// Subflows and further uploaders make up for a usual loss on a short path, but not on a long one.
	// With access links of 45 ms, the longest path has 170 ms, which is within maxClearRoundTrip.
	computeCost := func(access workload.Access) float64 {
		return baseline - computePeerShare(func(w *workload.Workload) { w.Network.AccessClasses[0].Access = access })
	}
	for access, expected := range map[workload.Access]struct{ minCost, maxCost float64 }{
		{RoundTrip: 14, LossFraction: 0.002}:  {-0.01, 0.05},
		{RoundTrip: 45}:                       {-0.01, 0.01},
		{RoundTrip: 14, LossFraction: 0.01}:   {-0.01, 0.05},
		{RoundTrip: 45, LossFraction: 0.01}:   {0.05, 1},
		{RoundTrip: 150, LossFraction: 0.002}: {0.05, 1},
	} {
		if cost := computeCost(access); cost < expected.minCost || cost > expected.maxCost {
			t.Errorf("access %+v costs %.3f of peer share, expected %+v", access, cost, expected)
		}
	}
}

// With round trips of 150 ms on each access link and a loss of 0.2%, sim has a peer share of 0.9%.
func TestUploadersWithOnlyLongPathsStayAtTheMinimumRate(t *testing.T) {
	baseline := computePeerShare(func(*workload.Workload) {})
	for _, testCase := range []struct {
		access             workload.Access
		minShare, maxShare float64
	}{
		{workload.Access{RoundTrip: 87}, baseline - 0.01, baseline + 0.01},
		{workload.Access{RoundTrip: 88}, 0.005, 0.04},
		{workload.Access{RoundTrip: 150, LossFraction: 0.002}, 0.005, 0.04},
	} {
		peerShare := computePeerShare(func(w *workload.Workload) {
			// A path then has twice the round trip of the access class.
			w.Network.CoreRoundTrips = workload.Network{}.CoreRoundTrips
			w.Network.AccessClasses[0].Access = testCase.access
		})
		if peerShare < testCase.minShare || peerShare > testCase.maxShare {
			t.Errorf("the peer share is %.3f, expected %+v", peerShare, testCase)
		}
	}
}

func TestPlayedBytesFollowTheRenditions(t *testing.T) {
	source := loadScaled("internet")
	source.Catalog.TitleCount, source.Renditions = 1, []workload.Rendition{{Fraction: 1, Mbps: 2, DownloadMbps: 50}}
	row := testutil.Must(Compute(source, Options{}, Prices{TokenEarning: 1})).Rows[0]
	// In an hour, 2,000 viewers play 1,800 GB at 2 Mbit/s.
	if math.Abs(row.OffloadedGB-row.Offload*1800) > 1e-6 {
		t.Errorf("an offload of %v is %v GB, expected that part of 1,800", row.Offload, row.OffloadedGB)
	}
}
