package webrtc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestNoKindOfCandidateDisplacesAnother(t *testing.T) {
	kinds := []struct{ addressPrefix, typeName string }{
		{"198.51.100.", "relay"}, {"2001:db8:1::", "relay"}, {"203.0.113.", "srflx"}, {"2001:db8:2::", "srflx"}, {"10.0.0.", "host"}, {"fd00::", "host"},
	}
	for _, numerous := range kinds {
		var lines strings.Builder
		for index := range 2 * maxCandidateCount {
			lines.WriteString(formatCandidate(1, fmt.Sprint(numerous.addressPrefix, index+2), 5000, numerous.typeName))
		}
		for _, kind := range kinds {
			lines.WriteString(formatCandidate(1, kind.addressPrefix+"1", 5000, kind.typeName))
		}
		sdp := testutil.Must(expandDescription(testutil.Must(compressDescription(lines.String() + browserOffer))))
		testutil.RequireEqual(t, "candidate count", strings.Count(sdp, "a=candidate"), maxCandidateCount)
		for _, kind := range kinds {
			if !strings.Contains(sdp, " "+kind.addressPrefix) {
				t.Errorf("candidates of the kind %v have displaced all of %v:\n%s", numerous, kind, sdp)
			}
		}
	}
}

func TestRemoteCandidateMustNameOneHost(t *testing.T) {
	for _, address := range []string{"0.0.0.0", "::", "::ffff:0.0.0.0", "255.255.255.255", "224.0.0.251", "ff02::1"} {
		payload := testutil.Must(compressDescription(formatCandidate(1, address, 5000, "host") + browserOffer))
		testutil.RequireEqual(t, "candidates beside "+address, strings.Count(testutil.Must(expandDescription(payload)), "a=candidate"), 2)
	}
}
