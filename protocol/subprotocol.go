package protocol

import (
	"encoding/base64"
	"strings"
)

// A viewer may offer Subprotocol in its WebSocket upgrade request, and the gateway then selects it. That header
// is the only one that a browser can set, so a second subprotocol can encode a frame. A gateway refuses such
// a request, because a proxy may log the header, and the first frame holds the login token. See
// SealedSubprotocol for the form that it accepts.
const (
	Subprotocol = "chunkpay.1"
	// MaxUpgradeFrameSize is the limit on such a frame, in bytes. Its encoding fits the
	// 8 KiB that nginx allows a header by default.
	MaxUpgradeFrameSize = 5632

	upgradeFramePrefix = "frame."
)

// EncodeUpgradeFrame returns the subprotocols of an upgrade request that carries frame.
func EncodeUpgradeFrame(frame []byte) []string {
	return []string{Subprotocol, upgradeFramePrefix + base64.RawURLEncoding.EncodeToString(frame)}
}

// DecodeUpgradeFrame returns the frame in one offered subprotocol, or nil if it has none.
func DecodeUpgradeFrame(subprotocol string) ([]byte, *Error) {
	encoded, found := strings.CutPrefix(subprotocol, upgradeFramePrefix)
	if !found {
		return nil, nil
	}
	if size := base64.RawURLEncoding.DecodedLen(len(encoded)); size > MaxUpgradeFrameSize {
		return nil, Errorf(CodeTooLarge, "frame in the upgrade request has %d bytes, maximum %d", size, MaxUpgradeFrameSize)
	}
	frame, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil, Errorf(CodeMalformed, "frame in the upgrade request: %v", err)
	}
	return frame, nil
}
