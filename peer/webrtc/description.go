package webrtc

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

const (
	// maxCandidateCount also bounds the addresses that a remote peer can make this one contact.
	maxCandidateCount = 24
	// maxCredentialLength is the limit of RFC 8839 on a user fragment and a password.
	maxCredentialLength = 256
	credentialAlphabet  = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
)

// The index in this list is the encoding.
var dtlsRoles = []string{"actpass", "active", "passive"}

// description holds the fields that vary between the SDP descriptions of one data channel.
// Its encoding has about a sixth of their size, and carries no text that a peer could inject.
type description struct {
	userFragment, password string
	// fingerprint is the SHA-256 hash of the DTLS certificate.
	fingerprint [32]byte
	roleIndex   uint8
	candidates  []candidate
}

// Transcode implements codec.Value.
func (d *description) Transcode(c *codec.Codec) {
	c.String("ICE user fragment", &d.userFragment, maxCredentialLength)
	c.String("ICE password", &d.password, maxCredentialLength)
	c.Array(d.fingerprint[:])
	c.Uint8(&d.roleIndex)
	for index := range codec.List(c, "ICE candidates", &d.candidates, maxCandidateCount) {
		entry := &d.candidates[index]
		c.Fields(7).Uint8(&entry.typeIndex).Uint32(&entry.priority).Uint16(&entry.port).End()
		c.Bool(&entry.isLocalName)
		c.Bytes("candidate address", &entry.address, 16)
	}
}

// HasRelayCandidate reports whether an offer or an answer has an address from a TURN server.
func HasRelayCandidate(payload []byte) bool {
	sdp, err := expandDescription(payload)
	return err == nil && strings.Contains(sdp, " typ relay")
}

// compressDescription returns the payload of an offer or an answer for a local description,
// to whose candidates it adds predicted.
func compressDescription(sdp string, predicted ...candidate) ([]byte, error) {
	d := description{candidates: selectCandidates(append(parseCandidates(sdp), predicted...))}
	var fingerprint []byte
	roleIndex := -1
	for line := range strings.Lines(sdp) {
		switch name, value, _ := strings.Cut(strings.TrimSpace(line), ":"); name {
		case "a=ice-ufrag":
			d.userFragment = value
		case "a=ice-pwd":
			d.password = value
		case "a=setup":
			roleIndex = slices.Index(dtlsRoles, value)
		case "a=fingerprint":
			if digits, isSHA256 := strings.CutPrefix(value, "sha-256 "); isSHA256 {
				fingerprint, _ = hex.DecodeString(strings.ReplaceAll(digits, ":", "")) // An error shortens the result.
			}
		}
	}
	if roleIndex < 0 || len(fingerprint) != len(d.fingerprint) {
		return nil, errors.New("the local description lacks a DTLS role or a SHA-256 fingerprint")
	}
	d.roleIndex, d.fingerprint = uint8(roleIndex), [32]byte(fingerprint)
	return codec.Append(nil, &d), nil
}

// expandDescription returns the SDP for the payload of a remote peer.
func expandDescription(payload []byte) (string, error) {
	var d description
	if err := codec.Decode(payload, &d); err != nil {
		return "", err
	}
	if strings.Trim(d.userFragment+d.password, credentialAlphabet) != "" {
		return "", errors.New("the ICE credentials have characters other than letters, digits, + and /")
	}
	if int(d.roleIndex) >= len(dtlsRoles) {
		return "", fmt.Errorf("the DTLS role is %d, expected less than %d", d.roleIndex, len(dtlsRoles))
	}
	lines := []string{
		"v=0", "o=- 1 2 IN IP4 0.0.0.0", "s=-", "t=0 0", "a=group:BUNDLE 0",
		"m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "c=IN IP4 0.0.0.0", "a=mid:0", "a=sctp-port:5000",
		"a=ice-ufrag:" + d.userFragment, "a=ice-pwd:" + d.password, "a=setup:" + dtlsRoles[d.roleIndex],
		"a=fingerprint:sha-256 " + strings.ReplaceAll(fmt.Sprintf("% X", d.fingerprint), " ", ":"),
	}
	for index, entry := range d.candidates {
		address, isValid := entry.formatAddress()
		if !isValid || int(entry.typeIndex) >= len(candidateTypes) {
			return "", fmt.Errorf("ICE candidate %d has the invalid type %d or address %x", index, entry.typeIndex, entry.address)
		}
		if !entry.namesOneHost() {
			continue
		}
		line := fmt.Sprintf("a=candidate:%d 1 udp %d %s %d typ %s", index+1, entry.priority, address, entry.port, candidateTypes[entry.typeIndex])
		if entry.typeIndex != typeHost {
			line += " raddr 0.0.0.0 rport 9" // RFC 8839 requires a related address, and lets it be withheld so.
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\r\n") + "\r\n", nil
}
