package protocol

import (
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// A joiner saves a round trip if its Hello and Join travel in the upgrade request. A proxy may log that
// request, so they are sealed to the gateway key, and anybody may send a copy. The gateway therefore seals its
// frames too, and runs nothing else until a Proof shows that the viewer can open them.
// Package loginseal has the cryptography, and docs/protocol.md the format.
const (
	// SealedSubprotocol is selected by a gateway that has accepted the sealed login. If the gateway
	// selects Subprotocol, it has run nothing, and the viewer sends its first frame after the upgrade.
	SealedSubprotocol = "chunkpay.sealed.1"
	// MaxSealedFrameSize is the limit on the messages of a sealed login, in bytes.
	MaxSealedFrameSize = MaxUpgradeFrameSize - SealedLoginOverhead
	// SealedLoginOverhead is the size of the key ID, the encapsulated key and the authentication tag.
	SealedLoginOverhead = GatewayKeyIDSize + GatewayKeySize + 16
	// GatewayKeySize is the size of an uncompressed point of P-256.
	GatewayKeySize = 65
	// GatewayKeyIDSize is the number of bytes, after the first, by which a sealed login names the gateway key.
	GatewayKeyIDSize = 4

	sealedLoginPrefix = "sealed."
)

// Types of the messages that follow a sealed login.
const (
	TypeSealed Type = iota + 18
	TypeProof
)

// Sealed is the only message of each frame that a gateway sends between a sealed login and its Proof.
type Sealed struct {
	// Nonce is chosen by the gateway for each connection, so that two copies of a login get different keys.
	Nonce      [16]byte
	Ciphertext []byte
}

// Type implements Message.
func (*Sealed) Type() Type { return TypeSealed }

// Transcode implements Message.
func (m *Sealed) Transcode(c *codec.Codec) {
	c.Array(m.Nonce[:])
	c.Bytes("ciphertext", &m.Ciphertext, MaxFrameSize)
}

// Proof is the first message that a viewer sends after a sealed login. It has no reply.
type Proof struct {
	Secret [16]byte
}

// Type implements Message.
func (*Proof) Type() Type { return TypeProof }

// Transcode implements Message.
func (m *Proof) Transcode(c *codec.Codec) { c.Array(m.Secret[:]) }

// ParseGatewayKey decodes the gateways' public key as `chunkpay gateway-key` prints it. Empty text is no key.
func ParseGatewayKey(text string) ([]byte, error) {
	if text = strings.TrimSpace(text); text == "" {
		return nil, nil
	}
	key, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(key) != GatewayKeySize {
		return nil, fmt.Errorf("gateway key %.100q is not the base64 of %d bytes", text, GatewayKeySize)
	}
	return key, nil
}

// EncodeSealedLogin returns the subprotocols of an upgrade request that carries sealedLogin.
func EncodeSealedLogin(sealedLogin []byte) []string {
	return []string{Subprotocol, SealedSubprotocol, sealedLoginPrefix + base64.RawURLEncoding.EncodeToString(sealedLogin)}
}

// DecodeSealedLogin returns the sealed login in one offered subprotocol, or nil if it has no valid one.
func DecodeSealedLogin(subprotocol string) []byte {
	encoded, found := strings.CutPrefix(subprotocol, sealedLoginPrefix)
	if !found || base64.RawURLEncoding.DecodedLen(len(encoded)) > MaxUpgradeFrameSize {
		return nil
	}
	sealedLogin, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(sealedLogin) < SealedLoginOverhead {
		return nil
	}
	return sealedLogin
}

// sealableTypes has a bit for each type that a sealed login may hold once. A copy of such a
// message changes nothing, except that the first copy of the Join to reach the ledger opens its chains.
const sealableTypes uint64 = 1<<TypeHello | 1<<TypeAcceptExtensions | 1<<TypeGetDirectory | 1<<TypeAnnounce |
	1<<TypeIssueTicket | 1<<TypeIssueTitleTicket | 1<<TypeJoin

// FirstFrame is the first frame of a connection, divided for a sealed login.
type FirstFrame struct {
	// Sealable starts with a Hello and includes Join. Remainder holds the messages that must follow the Proof.
	Sealable, Remainder []byte
	Join                Join
}

// DivideFirstFrame returns nil if frame cannot be sealed. That includes a frame without a Join: nobody
// waits for such a login, so it is not worth a public-key operation.
func DivideFirstFrame(frame []byte) *FirstFrame {
	divided := new(FirstFrame)
	remainingTypes := sealableTypes
	for len(frame) > 0 {
		message, rest, refusal := SplitMessage(frame)
		if refusal != nil || len(divided.Sealable) == 0 && message.Type() != TypeHello {
			return nil
		}
		frame = rest
		typeBit := uint64(1) << message.Type()
		if remainingTypes&typeBit == 0 {
			divided.Remainder = append(divided.Remainder, message...)
			continue
		}
		switch message.Type() {
		case TypeAnnounce:
			// A report that precedes an announcement is not about its title, so the two must keep their order.
			if len(divided.Remainder) > 0 {
				return nil
			}
		case TypeJoin:
			if message.Decode(&divided.Join) != nil || divided.Join.Release {
				return nil
			}
		default:
		}
		remainingTypes &^= typeBit
		divided.Sealable = append(divided.Sealable, message...)
	}
	if remainingTypes&(1<<TypeJoin) != 0 || len(divided.Sealable) > MaxSealedFrameSize {
		return nil
	}
	return divided
}
