// Package payword implements chunkpay's hash chains, commitments, receipts and
// entitlements. It performs no I/O.
//
// A payer builds a [Chain] and has the broker escrow its value and sign a
// [Commitment] on its root. The payee verifies the commitment offline, accepts
// one [Token] per chunk, and sends its highest token to the ledger as a
// [Redemption].
package payword

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/novellastream/chunkpay/internal/base/multisha"
)

const (
	// ChunkSize is the number of bytes that one token pays for.
	ChunkSize = 256 << 10
	// MaxChainLength is the largest number of tokens in a chain.
	MaxChainLength = 4096
)

// CountTokens returns the number of tokens that pay for byteCount bytes on one pair.
func CountTokens(byteCount int64) int64 { return (byteCount + ChunkSize - 1) / ChunkSize }

// Token is one element of a hash chain.
type Token [32]byte

// MarshalText encodes the token in hexadecimal.
func (t Token) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, t[:]), nil }

// UnmarshalText decodes 64 hexadecimal digits.
func (t *Token) UnmarshalText(text []byte) error { return decodeHex("token", t[:], text) }

// Salt separates the hash function of one chain from that of every other.
type Salt [16]byte

// MarshalText encodes the salt in hexadecimal.
func (s Salt) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText decodes 32 hexadecimal digits.
func (s *Salt) UnmarshalText(text []byte) error { return decodeHex("salt", s[:], text) }

// DeriveSalt returns the salt of the chain at position in the open request
// with the given sequence. The ledger accepts each sequence of a session once,
// so no two committed chains share a salt.
func DeriveSalt(session SessionID, sequence uint32, position uint8) Salt {
	var buffer [saltInputSize]byte
	digest := sha256.Sum256(appendSaltInput(buffer[:0], session, sequence, position))
	return Salt(digest[:])
}

const saltInputSize = 32

func appendSaltInput(output []byte, session SessionID, sequence uint32, position uint8) []byte {
	input := append(output, "chunkpay salt 1"...)
	input = binary.LittleEndian.AppendUint16(input, session.Shard)
	input = binary.LittleEndian.AppendUint16(input, session.Generation)
	input = binary.LittleEndian.AppendUint64(input, session.Number)
	input = binary.LittleEndian.AppendUint32(input, sequence)
	return append(input, position)
}

// HashToken returns the token at targetIndex, given the token at index. It
// applies token[i-1] = SHA-256(salt, i, token[i]), with i as a big-endian
// 32-bit integer, for each i from index down to targetIndex+1.
func HashToken(salt Salt, token Token, index, targetIndex uint16) Token {
	chains := [1]multisha.Chain{{Salt: salt, Value: token}}
	multisha.AdvanceChains(chains[:], uint32(index), int(index)-int(targetIndex))
	return chains[0].Value
}

// checkpointInterval bounds the number of hashes in one call of Chain.Token.
const checkpointInterval = 32

// Chain is the payer's secret side of a hash chain. It stores every 32nd token.
// A Chain is immutable.
type Chain struct {
	salt   Salt
	length uint16
	// checkpoints[k] is the token at index min(k*checkpointInterval, length).
	checkpoints []Token
}

// NewChain returns a chain of length tokens from a random seed.
func NewChain(salt Salt, length uint16) *Chain {
	var seed Token
	rand.Read(seed[:])
	return RestoreChain(salt, seed, length)
}

// RestoreChain rebuilds the chain whose token at index length is seed.
func RestoreChain(salt Salt, seed Token, length uint16) *Chain {
	chain := &Chain{salt: salt, length: length, checkpoints: make([]Token, findCheckpoint(length)+1)}
	token, index := seed, length
	for checkpoint := len(chain.checkpoints) - 1; checkpoint >= 0; checkpoint-- {
		targetIndex := chain.checkpointIndex(checkpoint)
		token, index = HashToken(salt, token, index, targetIndex), targetIndex
		chain.checkpoints[checkpoint] = token
	}
	return chain
}

// findCheckpoint returns the first checkpoint at or above index.
func findCheckpoint(index uint16) int {
	return (int(index) + checkpointInterval - 1) / checkpointInterval
}

func (c *Chain) checkpointIndex(checkpoint int) uint16 {
	return uint16(min(checkpoint*checkpointInterval, int(c.length)))
}

// Length returns the number of tokens, excluding the root.
func (c *Chain) Length() uint16 { return c.length }

// Root returns the token at index 0, on which the broker commits.
func (c *Chain) Root() Token { return c.checkpoints[0] }

// Seed returns the last token, from which RestoreChain rebuilds the chain.
func (c *Chain) Seed() Token { return c.checkpoints[len(c.checkpoints)-1] }

// Token returns the token at index. It panics if index exceeds Length.
func (c *Chain) Token(index uint16) Token {
	if index > c.length {
		panic(IndexError{Index: index, Length: c.length})
	}
	checkpoint := findCheckpoint(index)
	return HashToken(c.salt, c.checkpoints[checkpoint], c.checkpointIndex(checkpoint), index)
}
