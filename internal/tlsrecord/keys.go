package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"reflect"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/novellastream/chunkpay/internal/sys/prefetch"
)

const (
	nonceSize = 12
	tagSize   = 16
)

// cipherSuite is a TLS 1.3 cipher suite (RFC 8446, appendix B.4).
type cipherSuite struct {
	keySize, hashSize int
	newAEAD           func(key []byte) (cipher.AEAD, error)
}

var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {16, sha256.Size, newAESGCM},
	tls.TLS_AES_256_GCM_SHA384:       {32, sha512.Size384, newAESGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {32, sha256.Size, chacha20poly1305.New},
}

// secret holds a value of the key schedule in its first cipherSuite.hashSize bytes.
type secret [sha512.Size384]byte

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// computeMAC is HMAC (RFC 2104) for a key of at most one block. A handshake needs two
// dozen, for each of which crypto/hmac would allocate two hashes and two pads.
func (s *cipherSuite) computeMAC(key, message []byte) (result secret) {
	blockSize := sha256.BlockSize
	if s.hashSize != sha256.Size {
		blockSize = sha512.BlockSize
	}
	for _, pad := range [...]byte{0x36, 0x5c} {
		input := make([]byte, blockSize, 2*sha512.BlockSize)
		copy(input, key)
		for index := range input {
			input[index] ^= pad
		}
		if input = append(input, message...); s.hashSize == sha256.Size {
			*(*[sha256.Size]byte)(result[:]) = sha256.Sum256(input)
		} else {
			result = sha512.Sum384(input)
		}
		message = result[:s.hashSize]
	}
	return result
}

// expandLabel is HKDF-Expand-Label (RFC 8446, section 7.1) for a size of at most one
// hash. The output is the first size bytes of the result.
func (s *cipherSuite) expandLabel(base *secret, label string, context []byte, size int) secret {
	const prefix, firstBlock = "tls13 ", 1
	info := append(make([]byte, 0, 64), 0, byte(size), byte(len(prefix)+len(label)))
	info = append(append(append(info, prefix...), label...), byte(len(context)))
	return s.computeMAC(base[:s.hashSize], append(append(info, context...), firstBlock))
}

// trafficKey protects the records of one direction.
type trafficKey struct {
	aead cipher.AEAD
	// Invariant: sequence is the number of records that aead has protected, so no
	// nonce repeats.
	sequence uint64
	iv       [nonceSize]byte
	// nonce is a field because an argument of aead would be allocated on the heap.
	nonce  [nonceSize]byte
	suite  *cipherSuite
	secret secret
}

// deriveKey implements RFC 8446, section 7.3.
func (s *cipherSuite) deriveKey(base *secret) trafficKey {
	key, iv := s.expandLabel(base, "key", nil, s.keySize), s.expandLabel(base, "iv", nil, nonceSize)
	aead, err := s.newAEAD(key[:s.keySize])
	if err != nil {
		// An error depends only on the size of the key.
		panic(fmt.Sprintf("derive a TLS traffic key: %v", err))
	}
	return trafficKey{aead: aead, iv: [nonceSize]byte(iv[:]), suite: s, secret: *base}
}

// deriveTrafficKey is deriveKey for a secret from crypto/tls.
func deriveTrafficKey(suite *cipherSuite, logged []byte) (trafficKey, error) {
	if len(logged) != suite.hashSize {
		return trafficKey{}, fmt.Errorf("traffic secret has %d bytes, expected %d", len(logged), suite.hashSize)
	}
	var base secret
	copy(base[:], logged)
	return suite.deriveKey(&base), nil
}

// advanceGeneration replaces k with the next generation (RFC 8446, section 7.2).
func (k *trafficKey) advanceGeneration() {
	next := k.suite.expandLabel(&k.secret, "traffic upd", nil, k.suite.hashSize)
	*k = k.suite.deriveKey(&next)
}

// prefetchAEAD requests the expanded key and the tables of aead.
func (k *trafficKey) prefetchAEAD() {
	if state := reflect.ValueOf(k.aead); state.Kind() == reflect.Pointer {
		prefetch.Memory(state.UnsafePointer(), state.Type().Elem().Size())
	}
}

// computeNonce returns the nonce of the next record (RFC 8446, section 5.3).
func (k *trafficKey) computeNonce() []byte {
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.sequence)
	return k.nonce[:]
}

// appendRecord appends the next record to output. content has at most
// maxContentSize bytes, and does not overlap the capacity of output.
func (k *trafficKey) appendRecord(output []byte, kind contentType, content []byte) []byte {
	start := len(output)
	output = append(output, byte(typeApplicationData), legacyVersion>>8, legacyVersion&0xff)
	output = binary.BigEndian.AppendUint16(output, uint16(len(content)+1+tagSize))
	output = append(append(output, content...), byte(kind))
	bodyStart := start + headerSize
	output = k.aead.Seal(output[:bodyStart], k.computeNonce(), output[bodyStart:], output[start:bodyStart])
	k.sequence++
	return output
}

// decryptRecord overwrites the body of record. If that is the authentic next record,
// it returns the inner plaintext: content, content type and padding.
func (k *trafficKey) decryptRecord(record []byte) (inner []byte, authentic bool) {
	header, body := record[:headerSize], record[headerSize:]
	inner, err := k.aead.Open(body[:0], k.computeNonce(), body, header)
	if err != nil {
		return nil, false
	}
	k.sequence++
	return inner, true
}
