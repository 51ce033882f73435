package proxyheader

import (
	"net/netip"
	"strings"
	"testing"
)

func TestUpgradeRequestNamesItsViewerOnceAllSegmentsHaveArrived(t *testing.T) {
	request := upgradeStart + "HTTP/1.1\r\nSec-WebSocket-Protocol: " + strings.Repeat("x", 7000) + "\r\nX-Forwarded-For: 192.0.2.1\r\n\r\n"
	for input, expected := range map[string]Status{
		request[:1448]: Incomplete, request[:len(request)-1]: Incomplete, request: Complete,
		request[:1448] + strings.Repeat("x", MaxSize-1448): Complete,
	} {
		if header, status := Parse([]byte(input)); status != expected || header.Viewer.IsValid() != (input == request) {
			t.Errorf("Parse of %d bytes = %+v, %d, expected status %d", len(input), header, status, expected)
		}
	}
}

func TestParse(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nX-Forwarded-For: 192.0.2.1\r\nx-forwarded-for: 192.0.2.2, 192.0.2.3:80\r\n"
	for _, testCase := range []struct {
		header, rest, viewer string
		status               Status
	}{
		{"PROXY TCP4 192.0.2.1 127.0.0.1 1 2\r\n", "GET", "192.0.2.1", Complete},
		{"PROXY TCP6 2001:db8::1 127.0.0.1 1 2\r\n", "", "2001:db8::1", Complete},
		{"PROXY UNKNOWN\r\n", request + "\r\n", "", Complete},
		{version2Signature + "\x21\x00\x00\x00", "\x16", "", Complete},
		{version2Signature + "\x20\x00\x00\x02ab", "", "", Complete},
		{version2Signature + "\x21\x11\x00\x0f\xc0\x00\x02\x01dest1122tlv", "", "192.0.2.1", Complete},
		{"", request + "\r\nX-Forwarded-For: 192.0.2.4\r\n", "192.0.2.3", Complete},
		{"", request, "", Complete},
		{"", "PROXY TCP4 nobody 127.0.0.1 1 2\r\n", "", Invalid},
		{"", "PROXY \r\n", "", Invalid},
		{"", "PROXY " + strings.Repeat("x", maxVersion1Size), "", Invalid},
		{"", version2Signature + "\x21\x21\x00\x04four", "", Invalid},
		{"", version2Signature + "\x31\x11\x00\x0c", "", Invalid},
	} {
		expected := Header{Size: len(testCase.header)}
		expected.Viewer, _ = netip.ParseAddr(testCase.viewer) // An empty text is the zero value.
		if header, status := Parse([]byte(testCase.header + testCase.rest)); header != expected || status != testCase.status {
			t.Errorf("Parse(%q) = %+v, %d, expected %+v, %d", testCase.header+testCase.rest, header, status, expected, testCase.status)
		}
		for size := range len(testCase.header) {
			if _, status := Parse([]byte(testCase.header[:size])); status != Incomplete {
				t.Errorf("Parse(%q) has status %d, expected Incomplete", testCase.header[:size], status)
			}
		}
	}
}
