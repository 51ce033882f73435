package webrtc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

// The tests of the transport read and alter its payloads.
var ExpandDescription, CompressDescription = expandDescription, compressDescription

const (
	fingerprintLine = "a=fingerprint:sha-256 48:C9:B9:AC:AA:19:5E:B5:E4:54:A3:79:50:DD:FB:79:60:36:0A:7D:3D:76:2E:06:02:E9:A8:BC:72:2A:40:A4\r\n"
	credentialLines = "a=ice-ufrag:Rd4c\r\na=ice-pwd:pJdyGK14k2ZgI2YRMQmjA5S+\r\n"
	hostCandidate   = " 1 udp 2113937151 f90efe73-abce-4494-8909-79cfb29e27b0.local 43481 typ host"
	publicCandidate = " 1 udp 1677729535 203.0.113.7 58686 typ srflx raddr 0.0.0.0"
	browserOffer    = "v=0\r\nm=application 9 UDP/DTLS/SCTP webrtc-datachannel\r\n" +
		"a=candidate:3987292226" + hostCandidate + " generation 0 network-cost 999\r\n" +
		"a=candidate:651133346" + publicCandidate + " rport 0 generation 0 network-cost 999\r\n" +
		"a=candidate:5 1 TCP 2105524479 192.0.2.1 9 typ host tcptype active\r\n" +
		credentialLines + fingerprintLine + "a=setup:actpass\r\n"
)

func TestDescriptionKeepsTheFieldsThatVary(t *testing.T) {
	payload := testutil.Must(compressDescription(browserOffer))
	testutil.RequireEqual(t, "payload size, which the bench driver also sends", len(payload), 102)
	sdp := testutil.Must(expandDescription(payload))
	for _, expected := range []string{fingerprintLine, credentialLines, hostCandidate, publicCandidate, "a=setup:actpass\r\n"} {
		if !strings.Contains(sdp, expected) {
			t.Errorf("description lacks %q:\n%s", expected, sdp)
		}
	}
	testutil.RequireEqual(t, "candidate count", strings.Count(sdp, "a=candidate"), 2)
}

func TestHostWithManyInterfacesKeepsItsPublicCandidate(t *testing.T) {
	var interfaces strings.Builder
	for index := range 2 * maxCandidateCount {
		fmt.Fprintf(&interfaces, "a=candidate:%d 1 UDP 2122252543 2001:db8::%x 5000 typ host\r\n", index, index+1)
	}
	sdp := testutil.Must(expandDescription(testutil.Must(compressDescription(interfaces.String() + browserOffer))))
	if !strings.Contains(sdp, publicCandidate) || !strings.Contains(sdp, " 2001:db8::1 5000 ") {
		t.Errorf("description lacks the public or the first host candidate:\n%s", sdp)
	}
}

func FuzzRemoteDescriptionInjectsNoLine(f *testing.F) {
	payload := testutil.Must(compressDescription(browserOffer))
	f.Add(payload)
	f.Add([]byte(strings.Replace(string(payload), "yGK14k2Zg", "\r\nm=audio", 1)))
	f.Add(payload[:len(payload)-1])
	f.Fuzz(func(t *testing.T, payload []byte) {
		const fixedLineCount = 13
		if sdp, err := expandDescription(payload); err == nil {
			testutil.RequireEqual(t, "lines other than candidates", strings.Count(sdp, "\n")-strings.Count(sdp, "\na=candidate:"), fixedLineCount)
		}
	})
}
