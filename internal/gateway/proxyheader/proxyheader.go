// Package proxyheader finds the viewer's address at the start of a connection from a proxy: in a
// header of the PROXY protocol, or in the X-Forwarded-For field of a plain HTTP request.
package proxyheader

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"strings"

	"github.com/novellastream/chunkpay/protocol"
)

// MaxSize is the most input that Parse needs.
const MaxSize = 16 << 10

const (
	version1Signature  = "PROXY "
	version2Signature  = "\r\n\r\n\x00\r\nQUIT\n"
	maxVersion1Size    = 107
	version2FixedSize  = 16
	tlsHandshakeRecord = 22
	forwardedField     = "x-forwarded-for:"
	upgradeStart       = "GET " + protocol.ConnectPath + " "
	endOfHeader        = "\r\n\r\n"
)

// Status is the outcome of Parse.
type Status int

// Incomplete asks for more input. After Invalid, the connection is of no use.
const (
	Complete Status = iota
	Incomplete
	Invalid
)

// Header is the result of Parse.
type Header struct {
	// Viewer is the zero value if the input names no viewer, as a health check does.
	Viewer netip.Addr
	// Size is the number of bytes that precede the viewer's own input.
	Size int
	// IsBareTLS is true if the input begins with a TLS handshake.
	IsBareTLS bool
}

// Parse inspects the first bytes of a connection.
func Parse(input []byte) (Header, Status) {
	hasSignature := func(signature string) bool {
		size := min(len(input), len(signature))
		return string(input[:size]) == signature[:size]
	}
	switch {
	case hasSignature(version1Signature):
		return parseVersion1(input)
	case hasSignature(version2Signature):
		return parseVersion2(input)
	case bytes.HasPrefix(input, []byte(upgradeStart)) && len(input) < MaxSize && !bytes.Contains(input, []byte(endOfHeader)):
		// A sealed login can spread the request over several TCP segments.
		return Header{}, Incomplete
	case 'A' <= input[0] && input[0] <= 'Z':
		return Header{Viewer: findForwardedAddress(input)}, Complete
	}
	return Header{IsBareTLS: input[0] == tlsHandshakeRecord}, Complete
}

// parseVersion1 ignores the destination, for which nginx may use another address family.
func parseVersion1(input []byte) (Header, Status) {
	line, _, hasEnd := strings.Cut(string(input[:min(len(input), maxVersion1Size)]), "\r\n")
	if !hasEnd && len(input) < maxVersion1Size {
		return Header{}, Incomplete
	}
	header := Header{Size: len(line) + len("\r\n")}
	switch fields := strings.Split(line, " "); {
	case !hasEnd:
	case fields[1] == "UNKNOWN":
		return header, Complete
	case len(fields) == 6 && (fields[1] == "TCP4" || fields[1] == "TCP6"):
		if header.Viewer, _ = netip.ParseAddr(fields[2]); header.Viewer.IsValid() {
			return header, Complete
		}
	}
	return Header{}, Invalid
}

func parseVersion2(input []byte) (Header, Status) {
	const commandLocal, commandProxy, familyIPv4, familyIPv6, portsSize = 0x20, 0x21, 1, 2, 4
	if len(input) < version2FixedSize {
		return Header{}, Incomplete
	}
	command, addressSize := input[12], [16]int{familyIPv4: 4, familyIPv6: 16}[input[13]>>4]
	header := Header{Size: version2FixedSize + int(binary.BigEndian.Uint16(input[14:]))}
	switch {
	case command != commandLocal && command != commandProxy:
		return Header{}, Invalid
	case len(input) < header.Size:
		return Header{}, Incomplete
	case command == commandLocal || addressSize == 0:
	case header.Size < version2FixedSize+2*addressSize+portsSize:
		return Header{}, Invalid
	default:
		header.Viewer, _ = netip.AddrFromSlice(input[version2FixedSize:][:addressSize])
	}
	return header, Complete
}

// findForwardedAddress returns the last address of X-Forwarded-For, which the proxy has added.
// Those before it are the viewer's claims, so an incomplete request names nobody.
func findForwardedAddress(request []byte) (viewer netip.Addr) {
	fields, _, isComplete := bytes.Cut(request, []byte(endOfHeader))
	for line := range bytes.Lines(fields) {
		if !isComplete || !bytes.EqualFold(line[:min(len(line), len(forwardedField))], []byte(forwardedField)) {
			continue
		}
		list := line[len(forwardedField):]
		last := string(bytes.TrimSpace(list[bytes.LastIndexByte(list, ',')+1:]))
		if withPort, err := netip.ParseAddrPort(last); err == nil {
			viewer = withPort.Addr()
		} else {
			viewer, _ = netip.ParseAddr(last)
		}
	}
	return viewer
}
