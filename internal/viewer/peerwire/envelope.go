package peerwire

import (
	"crypto/rand"
	"errors"
	"fmt"

	"golang.org/x/crypto/nacl/secretbox"
	"golang.org/x/crypto/salsa20/salsa" //nolint:staticcheck // A NaCl box is defined with HSalsa20.

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/protocol"
)

// ErrEnvelope reports an Envelope that was altered, or sealed with other keys.
var ErrEnvelope = errors.New("envelope is not authentic")

// Nonce is random, and used for one Envelope.
type Nonce [24]byte

// Envelope is a NaCl box (X25519, XSalsa20 and Poly1305) between the keys of two tickets.
type Envelope struct {
	Nonce Nonce
	Box   []byte
}

// Transcode implements the binary encoding.
func (e *Envelope) Transcode(c *codec.Codec) {
	c.Array(e.Nonce[:])
	c.Bytes("box", &e.Box, maxBoxSize)
}

// KeyPair is the identity of one Peer. It is never stored.
type KeyPair struct {
	Public  protocol.PeerKey
	private [32]byte
}

// GenerateKeyPair returns a random KeyPair.
func GenerateKeyPair() (*KeyPair, error) { return GenerateTitleKeyPair(basePoint) }

// SharedKey seals and opens the envelopes between two viewers, in both directions. The
// content must therefore show its direction: an Offer names its sender, and an Answer
// the offer.
type SharedKey [32]byte

// DeriveSharedKey returns the key that k shares with the holder of remote. It fails if remote
// is a point of low order, which any viewer can send or have a ticket issued for.
func (k *KeyPair) DeriveSharedKey(remote protocol.PeerKey) (*SharedKey, error) {
	shared, err := k.multiplyPoint(remote)
	if err != nil {
		return nil, fmt.Errorf("peer key %x: %w", remote[:], err)
	}
	// This is crypto_box_beforenm of NaCl.
	salsa.HSalsa20(&shared, new([16]byte), &shared, &salsa.Sigma)
	return (*SharedKey)(&shared), nil
}

// Seal returns content in an Envelope with a new nonce.
func (k *SharedKey) Seal(content codec.Value) (envelope Envelope) {
	rand.Read(envelope.Nonce[:])
	envelope.Box = secretbox.Seal(nil, codec.Append(nil, content), (*[24]byte)(&envelope.Nonce), (*[32]byte)(k))
	return envelope
}

// Open decodes envelope into content, which does not alias it.
func (k *SharedKey) Open(envelope *Envelope, content codec.Value) error {
	encoded, isAuthentic := secretbox.Open(nil, envelope.Box, (*[24]byte)(&envelope.Nonce), (*[32]byte)(k))
	if !isAuthentic {
		return ErrEnvelope
	}
	return codec.Decode(encoded, content)
}
