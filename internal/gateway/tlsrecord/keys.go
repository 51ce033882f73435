package tlsrecord

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"hash"
	"reflect"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/novellastream/chunkpay/internal/base/sys/prefetch"
)

const (
	nonceSize = 12
	tagSize   = 16
)

// cipherSuite is a TLS 1.3 cipher suite (RFC 8446, appendix B.4).
type cipherSuite struct {
	keySize int
	newHash func() hash.Hash
	newAEAD func(key []byte) (cipher.AEAD, error)
}

var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256:       {16, sha256.New, newAESGCM},
	tls.TLS_AES_256_GCM_SHA384:       {32, sha512.New384, newAESGCM},
	tls.TLS_CHACHA20_POLY1305_SHA256: {32, sha256.New, chacha20poly1305.New},
}

func newAESGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// expandLabel is HKDF-Expand-Label with an empty context (RFC 8446, section 7.1).
func (s *cipherSuite) expandLabel(secret []byte, label string, size int) ([]byte, error) {
	const prefix = "tls13 "
	info := string([]byte{0, byte(size), byte(len(prefix) + len(label))}) + prefix + label + "\x00"
	return hkdf.Expand(s.newHash, secret, info, size)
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
	secret []byte
}

// deriveTrafficKey implements RFC 8446, section 7.3.
func deriveTrafficKey(suite *cipherSuite, secret []byte) (trafficKey, error) {
	if expected := suite.newHash().Size(); len(secret) != expected {
		return trafficKey{}, fmt.Errorf("traffic secret has %d bytes, expected %d", len(secret), expected)
	}
	key, err := suite.expandLabel(secret, "key", suite.keySize)
	if err != nil {
		return trafficKey{}, err
	}
	iv, err := suite.expandLabel(secret, "iv", nonceSize)
	if err != nil {
		return trafficKey{}, err
	}
	aead, err := suite.newAEAD(key)
	return trafficKey{aead: aead, iv: [nonceSize]byte(iv), suite: suite, secret: secret}, err
}

// advanceGeneration replaces k with the next generation (RFC 8446, section 7.2).
func (k *trafficKey) advanceGeneration() {
	secret, err := k.suite.expandLabel(k.secret, "traffic upd", len(k.secret))
	if err == nil {
		*k, err = deriveTrafficKey(k.suite, secret)
	}
	if err != nil {
		// An error depends only on the sizes, with which k itself was derived.
		panic(fmt.Sprintf("update a TLS traffic key: %v", err))
	}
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
