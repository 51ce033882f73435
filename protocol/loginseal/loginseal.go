// Package loginseal encrypts the login in a WebSocket upgrade request, and the gateway's replies to it.
//
// It uses the base mode of HPKE (RFC 9180) with DHKEM(P-256, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM,
// which old browsers have in WebCrypto. A sealed login is:
//
//	key ID            4 bytes: bytes 1 to 4 of the gateway key
//	encapsulated key  65 bytes
//	ciphertext        the first message of the context, without associated data
//
// Both ends then export 32 bytes for the gateway's nonce. The first half is the AES-128-GCM key of the
// replies, whose nonce is their big-endian index. The second half is the secret of protocol.Proof.
package loginseal

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/novellastream/chunkpay/protocol"
)

const (
	loginInfo          = "chunkpay sealed login 1"
	replyContextPrefix = "chunkpay sealed reply 1"
	replyKeySize       = 16
)

// ErrUnknownKey reports a login that is sealed to none of the given keys.
var ErrUnknownKey = errors.New("the login is sealed to an unknown gateway key")

// PrivateKey is the private part of a gateway key.
type PrivateKey struct {
	key       hpke.PrivateKey
	publicKey []byte
}

// DeriveKey returns the key that belongs to seed, which must have at least 32 random bytes.
func DeriveKey(seed []byte) (*PrivateKey, error) {
	key, err := hpke.DHKEM(ecdh.P256()).DeriveKeyPair(seed)
	if err != nil {
		return nil, err
	}
	return &PrivateKey{key: key, publicKey: key.PublicKey().Bytes()}, nil
}

// PublicKey returns the key for the configuration of viewers. The caller must not modify it.
func (k *PrivateKey) PublicKey() []byte { return k.publicKey }

func getKeyID(publicKey []byte) []byte { return publicKey[1 : 1+protocol.GatewayKeyIDSize] }

// replyCipher is the state that both ends derive from the HPKE context and the gateway's nonce.
type replyCipher struct {
	aead       cipher.AEAD
	proof      protocol.Proof
	frameCount uint64
}

func newReplyCipher(export func(context string, size int) ([]byte, error), nonce []byte) (*replyCipher, error) {
	c := new(replyCipher)
	secret, err := export(replyContextPrefix+string(nonce), replyKeySize+len(c.proof.Secret))
	if err != nil {
		return nil, err
	}
	copy(c.proof.Secret[:], secret[replyKeySize:])
	block, err := aes.NewCipher(secret[:replyKeySize])
	if err != nil {
		return nil, err
	}
	c.aead, err = cipher.NewGCM(block)
	return c, err
}

func (c *replyCipher) takeFrameNonce() []byte {
	nonce := binary.BigEndian.AppendUint64(make([]byte, 4, 12), c.frameCount)
	c.frameCount++
	return nonce
}

// Sender is the viewer's end of one sealed login.
type Sender struct {
	context *hpke.Sender
	// replies is nil before the first reply.
	replies *replyCipher
}

// SealLogin returns frame sealed to gatewayKey.
func SealLogin(gatewayKey, frame []byte) (sealedLogin []byte, sender *Sender, err error) {
	key, err := hpke.DHKEM(ecdh.P256()).NewPublicKey(gatewayKey)
	if err != nil {
		return nil, nil, fmt.Errorf("gateway key: %w", err)
	}
	encapsulatedKey, context, err := hpke.NewSender(key, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(loginInfo))
	if err != nil {
		return nil, nil, err
	}
	ciphertext, err := context.Seal(nil, frame)
	if err != nil {
		return nil, nil, err
	}
	return slices.Concat(getKeyID(gatewayKey), encapsulatedKey, ciphertext), &Sender{context: context}, nil
}

// OpenReply returns the frame in the gateway's next Sealed message, and the Proof for that connection.
func (s *Sender) OpenReply(sealed *protocol.Sealed) (frame []byte, proof protocol.Proof, err error) {
	if s.replies == nil {
		if s.replies, err = newReplyCipher(s.context.Export, sealed.Nonce[:]); err != nil {
			return nil, proof, err
		}
	}
	if frame, err = s.replies.aead.Open(nil, s.replies.takeFrameNonce(), sealed.Ciphertext, nil); err != nil {
		return nil, proof, fmt.Errorf("sealed reply: %w", err)
	}
	return frame, s.replies.proof, nil
}

// Recipient is the gateway's end of one connection with a sealed login.
type Recipient struct {
	nonce   [16]byte
	replies *replyCipher
}

// OpenLogin returns the frame in sealedLogin. Each call chooses a new nonce.
func OpenLogin(keys []*PrivateKey, sealedLogin []byte) (frame []byte, recipient *Recipient, err error) {
	if len(sealedLogin) < protocol.SealedLoginOverhead {
		return nil, nil, fmt.Errorf("sealed login has %d bytes, minimum %d", len(sealedLogin), protocol.SealedLoginOverhead)
	}
	keyID, rest := sealedLogin[:protocol.GatewayKeyIDSize], sealedLogin[protocol.GatewayKeyIDSize:]
	// Package hpke appends to the encapsulated key, which must therefore have no spare capacity.
	encapsulatedKey, ciphertext := slices.Clip(rest[:protocol.GatewayKeySize]), rest[protocol.GatewayKeySize:]
	index := slices.IndexFunc(keys, func(key *PrivateKey) bool { return bytes.Equal(getKeyID(key.publicKey), keyID) })
	if index < 0 {
		return nil, nil, ErrUnknownKey
	}
	context, err := hpke.NewRecipient(encapsulatedKey, keys[index].key, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(loginInfo))
	if err != nil {
		return nil, nil, err
	}
	if frame, err = context.Open(nil, ciphertext); err != nil {
		return nil, nil, err
	}
	recipient = new(Recipient)
	rand.Read(recipient.nonce[:])
	if recipient.replies, err = newReplyCipher(context.Export, recipient.nonce[:]); err != nil {
		return nil, nil, err
	}
	return frame, recipient, nil
}

// SealReply returns the message that carries the next frame to the viewer.
func (r *Recipient) SealReply(frame []byte) *protocol.Sealed {
	return &protocol.Sealed{Nonce: r.nonce, Ciphertext: r.replies.aead.Seal(nil, r.replies.takeFrameNonce(), frame, nil)}
}

// VerifyProof reports whether the sender of proof can open the replies of this connection.
func (r *Recipient) VerifyProof(proof *protocol.Proof) bool {
	return subtle.ConstantTimeCompare(proof.Secret[:], r.replies.proof.Secret[:]) == 1
}
