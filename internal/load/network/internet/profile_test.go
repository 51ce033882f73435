package internet

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/load/workload"
)

const sampleCount = 20_000

// measureFraction returns the fraction of pairs of viewers of source for which isCounted holds.
func measureFraction(source *workload.Workload, isCounted func(a, b Profile) bool) float64 {
	count := 0
	for index := range int32(sampleCount) {
		if isCounted(DrawProfile(source, 2*index, 0), DrawProfile(source, 2*index+1, 0)) {
			count++
		}
	}
	return float64(count) / sampleCount
}

// The expected values are products and sums of the workloads' fractions.
func TestProfilesAreDrawnIndependently(t *testing.T) {
	canConnect := func(a, b Profile) bool { return CanConnect(1, a, b) }
	for _, testCase := range []struct {
		name, workload string
		isCounted      func(a, b Profile) bool
		expected       float64
	}{
		{"pairs that connect", "internet", canConnect, 0.79},
		{"pairs that connect", "internet-hard", canConnect, 0.55},
		{"pairs in one ISP", "internet", func(a, b Profile) bool { return a.ISP == b.ISP }, 0.178},
		{"pairs in one region", "internet", func(a, b Profile) bool { return a.Region == b.Region }, 0.209},
		{"pairs with one rendition", "internet", func(a, b Profile) bool { return a.Rendition == b.Rendition }, 0.325},
		{"port-restricted viewers with IPv6", "internet", func(a, _ Profile) bool { return a.NAT == workload.NATPortRestricted && a.HasIPv6 }, 0.29},
		{"cable viewers with 50 Mbit/s", "internet", func(a, _ Profile) bool { return a.RoundTrip == 14 && a.DownloadMbps == 50 }, 0.29},
	} {
		fraction := measureFraction(testutil.Must(workload.Load(testCase.workload)), testCase.isCounted)
		if math.Abs(fraction-testCase.expected) > 0.015 {
			t.Errorf("%s: the fraction of %s is %.3f, expected %.3f", testCase.workload, testCase.name, fraction, testCase.expected)
		}
	}
}

func TestNATKindsDecideWhichPairsConnect(t *testing.T) {
	// The rows and columns are in the order of workload.NATKinds.
	const p = ipv4SuccessProbability
	expectedForIPv4 := [][]float64{{p, p, p, p, 0}, {p, p, p, p, 0}, {p, p, p, 0, 0}, {p, p, 0, 0, 0}, {0, 0, 0, 0, 0}}
	for row, firstKind := range workload.NATKinds {
		for column, secondKind := range workload.NATKinds {
			for ipv6Count := range 3 {
				expected := expectedForIPv4[row][column]
				if ipv6Count == 2 && firstKind != workload.NATUDPBlocked && secondKind != workload.NATUDPBlocked {
					expected += (1 - expected) * ipv6SuccessProbability
				}
				connectedCount := 0
				for index := range int32(4000) {
					a := Profile{ViewerIndex: index, NAT: firstKind, HasIPv6: ipv6Count > 0}
					b := Profile{ViewerIndex: index + 1, NAT: secondKind, HasIPv6: ipv6Count > 1}
					testutil.RequireEqual(t, "the result in the other direction", CanConnect(1, b, a), CanConnect(1, a, b))
					if CanConnect(1, a, b) {
						connectedCount++
					}
				}
				if fraction := float64(connectedCount) / 4000; math.Abs(fraction-expected) > 0.02*expected {
					t.Errorf("%s and %s, %d with IPv6: %.3f connect, expected %.3f", firstKind, secondKind, ipv6Count, fraction, expected)
				}
			}
		}
	}
}

func TestRoundTripAddsAccessRegionAndISP(t *testing.T) {
	network := testutil.Must(workload.Load("internet")).Network
	a := Profile{ISP: 1, Region: 2, Access: workload.Access{RoundTrip: 6}}
	for _, testCase := range []struct{ isp, region, expectedMillis int }{
		{1, 2, 20 + 18}, {1, 1, 20 + 35}, {1, 3, 20 + 35}, {1, 4, 20 + 72}, {0, 2, 20 + 18 + 8}, {0, 0, 20 + 72 + 8},
	} {
		b := Profile{ISP: testCase.isp, Region: testCase.region, Access: workload.Access{RoundTrip: 14}}
		if actual := ComputeRoundTrip(network, a, b).Round(time.Millisecond); actual.Milliseconds() != int64(testCase.expectedMillis) {
			t.Errorf("%+v: the round trip is %v", testCase, actual)
		}
	}
}

func TestSitesAreGivenInTurn(t *testing.T) {
	source := testutil.Must(workload.Load("ten-browsers"))
	expected := Profile{
		ViewerIndex: 15, NAT: workload.NATSymmetric, Access: workload.Access{RoundTrip: 40, Jitter: 5, LossFraction: 0.0005},
		UploadMbps: 20, DownloadMbps: 8, Rendition: 2,
	}
	testutil.RequireEqual(t, "the profile of an uploader", DrawProfile(source, 15, 1), expected)
	testutil.RequireEqual(t, "the uplink of a viewer that never uploads", DrawProfile(source, 15, 0).UploadMbps, 0)
}

func TestAddressNamesISPAndRegion(t *testing.T) {
	testutil.RequireEqual(t, "the first address", Profile{}.ComputeAddress(), netip.MustParseAddr("127.1.0.1"))
	address := Profile{ViewerIndex: 254 + 253, ISP: 249, Region: 4}.ComputeAddress()
	testutil.RequireEqual(t, "an address", address, netip.MustParseAddr("127.250.4.254"))
}
