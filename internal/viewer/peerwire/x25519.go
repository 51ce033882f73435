package peerwire

import (
	"errors"

	"github.com/cloudflare/circl/dh/x25519"
)

// The X25519 of x/crypto, and with it package nacl/box, imports crypto/ecdh. That links P-256 and its table of 88 kB,
// which no compression shortens, into the module that every page downloads. So this package uses the X25519 of CIRCL.

var errLowOrder = errors.New("the point has a low order")

// basePoint is the generator of RFC 7748.
var basePoint = [32]byte{9}

// multiplyPoint returns X25519(k.private, point).
func (k *KeyPair) multiplyPoint(point [32]byte) (product [32]byte, err error) {
	if !x25519.Shared((*x25519.Key)(&product), (*x25519.Key)(&k.private), (*x25519.Key)(&point)) {
		return product, errLowOrder
	}
	return product, nil
}
