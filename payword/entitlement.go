package payword

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

const entitlementDomain = "chunkpay entitlement 1"

// ErrEntitlementExpired reports an entitlement that is past its expiry.
var ErrEntitlementExpired = errors.New("entitlement has expired")

// Entitlement is the broker's signed statement that an account has paid for
// premium renditions. Its text form, unpadded base64url, fits a URL or a cookie.
type Entitlement struct {
	Account AccountID
	// ExpiresAt is in seconds since the Unix epoch.
	ExpiresAt int64
	KeyID     uint16
	Signature Signature
}

// Transcode implements the binary encoding, which ends with Signature.
func (e *Entitlement) Transcode(c *codec.Codec) {
	c.Array(e.Account[:])
	c.Int64(&e.ExpiresAt)
	c.Uint16(&e.KeyID)
	c.Array(e.Signature[:])
}

func (e *Entitlement) buildSignedMessage() []byte {
	message := codec.Append([]byte(entitlementDomain), e)
	return message[:len(message)-len(e.Signature)]
}

// Sign sets Signature with the private key that KeyID names.
func (e *Entitlement) Sign(privateKey ed25519.PrivateKey) {
	e.Signature = Signature(ed25519.Sign(privateKey, e.buildSignedMessage()))
}

// Verify checks the signature against the public key that KeyID names, and the
// expiry against now.
func (e *Entitlement) Verify(publicKey ed25519.PublicKey, now time.Time) error {
	if len(publicKey) != ed25519.PublicKeySize || !ed25519.Verify(publicKey, e.buildSignedMessage(), e.Signature[:]) {
		return ErrBadSignature
	}
	if now.Unix() >= e.ExpiresAt {
		return ErrEntitlementExpired
	}
	return nil
}

// MarshalText returns the text form.
func (e Entitlement) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, codec.Append(nil, &e)), nil
}

// UnmarshalText decodes the text form. It does not verify the entitlement.
func (e *Entitlement) UnmarshalText(text []byte) error {
	data, err := base64.RawURLEncoding.AppendDecode(nil, text)
	if err == nil {
		err = codec.Decode(data, e)
	}
	if err != nil {
		return fmt.Errorf("entitlement: %w", err)
	}
	return nil
}
