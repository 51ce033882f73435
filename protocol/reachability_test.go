package protocol

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

func TestPredictConnectivity(t *testing.T) {
	ipv4 := func(kind NATKind) Reachability { return Reachability{NAT: kind, HasIPv4: true} }
	dualStack := func(kind NATKind) Reachability { return Reachability{NAT: kind, HasIPv4: true, HasIPv6: true} }
	for _, testCase := range []struct {
		name     string
		a, b     Reachability
		expected Connectivity
	}{
		{"both unknown", Reachability{}, Reachability{}, ConnectivityLikely},
		{"unknown and IPv6 only", Reachability{}, Reachability{HasIPv6: true}, ConnectivityLikely},
		{"unknown and symmetric", Reachability{}, ipv4(NATSymmetric), ConnectivityUnlikely},
		{"both port-restricted", ipv4(NATPortRestricted), ipv4(NATPortRestricted), ConnectivityLikely},
		{"symmetric and open", ipv4(NATSymmetric), ipv4(NATOpen), ConnectivityLikely},
		{"symmetric and an unmeasured filter", ipv4(NATSymmetric), ipv4(NATEndpointIndependent), ConnectivityUnlikely},
		{"symmetric and port-restricted", ipv4(NATSymmetric), dualStack(NATPortRestricted), ConnectivityNone},
		{"both symmetric", ipv4(NATSymmetric), ipv4(NATSymmetric), ConnectivityNone},
		{"both symmetric with IPv6", dualStack(NATSymmetric), dualStack(NATSymmetric), ConnectivityLikely},
		{"no common address family", ipv4(NATOpen), Reachability{HasIPv6: true}, ConnectivityNone},
		{"blocked and open", Reachability{NAT: NATBlocked}, dualStack(NATOpen), ConnectivityNone},
	} {
		forward, reverse := PredictConnectivity(testCase.a, testCase.b), PredictConnectivity(testCase.b, testCase.a)
		if forward != testCase.expected || reverse != testCase.expected {
			t.Errorf("%s: connectivity = %d, and %d in reverse, expected %d", testCase.name, forward, reverse, testCase.expected)
		}
	}
}

func TestEveryByteDecodesToAReachability(t *testing.T) {
	for encoded := range 256 {
		var decoded, repeated Reachability
		if err := codec.Decode([]byte{byte(encoded)}, &decoded); err != nil || decoded.NAT >= NATKindCount {
			t.Fatalf("byte %#x decodes to (%+v, %v), expected a defined kind", encoded, decoded, err)
		}
		if err := codec.Decode(codec.Append(nil, &decoded), &repeated); err != nil || repeated != decoded {
			t.Fatalf("%+v decodes to (%+v, %v) after its encoding", decoded, repeated, err)
		}
	}
}
