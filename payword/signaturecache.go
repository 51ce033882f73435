package payword

import (
	"crypto/ed25519"
	"encoding/binary"
	"sync/atomic"
)

// signedRoot is the whole input of the signature check of a batch of commitments.
type signedRoot struct {
	publicKey [ed25519.PublicKeySize]byte
	root      Digest
	signature Signature
}

// verifiedRoots is a direct-mapped cache of inputs that passed the check. A process that
// receives several commitments of one batch, as a load generator does, checks their signature once.
var verifiedRoots [1024]atomic.Pointer[signedRoot]

func (s signedRoot) isValid() bool {
	entry := &verifiedRoots[int(binary.LittleEndian.Uint16(s.root[:]))%len(verifiedRoots)]
	if cached := entry.Load(); cached != nil && *cached == s {
		return true
	}
	if !ed25519.Verify(s.publicKey[:], append([]byte(commitmentDomain), s.root[:]...), s.signature[:]) {
		return false
	}
	entry.Store(new(s))
	return true
}
