package tlsrecord

import (
	"crypto/tls"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// Handshake message types and extensions (RFC 8446, section 4).
const (
	typeClientHello         = 1
	typeServerHello         = 2
	typeNewSessionTicket    = 4
	typeEncryptedExtensions = 8
	typeCertificate         = 11
	typeCertificateVerify   = 15
	typeFinished            = 20

	extensionSupportedGroups     = 10
	extensionSignatureAlgorithms = 13
	extensionALPN                = 16
	extensionPreSharedKey        = 41
	extensionEarlyData           = 42
	extensionSupportedVersions   = 43
	extensionPSKModes            = 45
	extensionKeyShare            = 51

	pskModeWithKeyExchange = 1
	maxSessionIDSize       = 32
	maxExtensionCount      = 40
)

// clientHello holds the fields that a direct handshake needs. They alias the message.
type clientHello struct {
	message, sessionID []byte
	// Each of these is the content of a list.
	cipherSuites, versions, groups, signatureSchemes, keyShares, protocols, pskModes cryptobyte.String
	// pskIdentities is nil if the client offers no ticket. pskBinders then ends message.
	pskIdentities, pskBinders cryptobyte.String
}

// parse reports whether message is exactly one well-formed ClientHello without early data.
func (h *clientHello) parse(message []byte) bool {
	var kind uint8
	var legacyClientVersion uint16
	var body, compressionMethods, extensions cryptobyte.String
	input := cryptobyte.String(message)
	h.message = message
	if !input.ReadUint8(&kind) || kind != typeClientHello || !input.ReadUint24LengthPrefixed(&body) || !input.Empty() ||
		!body.ReadUint16(&legacyClientVersion) || legacyClientVersion != legacyVersion || !body.Skip(randomSize) ||
		!body.ReadUint8LengthPrefixed((*cryptobyte.String)(&h.sessionID)) || len(h.sessionID) > maxSessionIDSize ||
		!body.ReadUint16LengthPrefixed(&h.cipherSuites) ||
		!body.ReadUint8LengthPrefixed(&compressionMethods) || string(compressionMethods) != "\x00" ||
		!body.ReadUint16LengthPrefixed(&extensions) || !body.Empty() {
		return false
	}
	for seen := make([]uint16, 0, maxExtensionCount); !extensions.Empty(); {
		var extension uint16
		var content cryptobyte.String
		// A pre-shared key must be the last extension.
		if h.pskIdentities != nil || len(seen) == maxExtensionCount || !extensions.ReadUint16(&extension) || slices.Contains(seen, extension) ||
			!extensions.ReadUint16LengthPrefixed(&content) || !h.parseExtension(extension, content) {
			return false
		}
		seen = append(seen, extension)
	}
	return (len(h.cipherSuites)|len(h.versions)|len(h.groups)|len(h.signatureSchemes))%2 == 0
}

func (h *clientHello) parseExtension(extension uint16, content cryptobyte.String) (valid bool) {
	switch extension {
	case extensionSupportedGroups:
		valid = content.ReadUint16LengthPrefixed(&h.groups)
	case extensionSignatureAlgorithms:
		valid = content.ReadUint16LengthPrefixed(&h.signatureSchemes)
	case extensionALPN:
		valid = content.ReadUint16LengthPrefixed(&h.protocols) && !h.protocols.Empty()
	case extensionSupportedVersions:
		valid = content.ReadUint8LengthPrefixed(&h.versions)
	case extensionPSKModes:
		valid = content.ReadUint8LengthPrefixed(&h.pskModes)
	case extensionKeyShare:
		valid = content.ReadUint16LengthPrefixed(&h.keyShares)
	case extensionPreSharedKey:
		valid = content.ReadUint16LengthPrefixed(&h.pskIdentities) && content.ReadUint16LengthPrefixed(&h.pskBinders)
	default:
		return extension != extensionEarlyData
	}
	return valid && content.Empty()
}

func containsUint16[Value ~uint16](list cryptobyte.String, expected Value) bool {
	for value := uint16(0); list.ReadUint16(&value); {
		if Value(value) == expected {
			return true
		}
	}
	return false
}

// selectCipherSuite returns a suite with SHA-256, or 0. Like crypto/tls, it leaves the
// choice between AES and ChaCha20 to the client, which knows its hardware.
func (h *clientHello) selectCipherSuite() uint16 {
	for list, id := h.cipherSuites, uint16(0); list.ReadUint16(&id); {
		if id == tls.TLS_AES_256_GCM_SHA384 {
			id = tls.TLS_AES_128_GCM_SHA256
		}
		if cipherSuites[id] != nil && containsUint16(h.cipherSuites, id) {
			return id
		}
	}
	return 0
}

// selectKeyShare returns the client's share for X25519MLKEM768, or for X25519 if the
// client supports no post-quantum group at all. Otherwise share is nil.
func (h *clientHello) selectKeyShare() (group tls.CurveID, share []byte) {
	group = tls.X25519
	for _, hybrid := range []tls.CurveID{tls.X25519MLKEM768, tls.SecP256r1MLKEM768, tls.SecP384r1MLKEM1024} {
		if containsUint16(h.groups, hybrid) {
			group = tls.X25519MLKEM768
		}
	}
	for list := h.keyShares; !list.Empty(); {
		var id uint16
		var content cryptobyte.String
		if !list.ReadUint16(&id) || !list.ReadUint16LengthPrefixed(&content) {
			return 0, nil
		}
		if tls.CurveID(id) == group && share == nil && containsUint16(h.groups, group) {
			share = content
		}
	}
	return group, share
}

// selectProtocol returns the first of supported that the client offers. If the client
// offers none at all, the result is empty and valid.
func (h *clientHello) selectProtocol(supported []string) (selected string, valid bool) {
	for _, selected := range supported {
		for list, name := h.protocols, cryptobyte.String(nil); list.ReadUint8LengthPrefixed(&name); {
			if string(name) == selected {
				return selected, true
			}
		}
	}
	return "", h.protocols == nil
}

// permitsResumption reports whether the client accepts tickets that are combined with a
// fresh key exchange.
func (h *clientHello) permitsResumption() bool {
	return slices.Contains(h.pskModes, pskModeWithKeyExchange)
}
