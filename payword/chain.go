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
	"math/bits"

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

// checkpointCount is the number of tokens that a Chain stores.
const checkpointCount = 4

// Chain is the payer's secret side of a hash chain. It stores four tokens above a cursor.
// Only AdvanceTo modifies it, so the other methods may be called concurrently.
type Chain struct {
	salt           Salt
	length, cursor uint16
	// checkpoints[level] is the token at findCheckpoint(level, cursor). The last is the seed.
	checkpoints [checkpointCount]Token
}

// ChainSpec holds the parameters of a new Chain.
type ChainSpec struct {
	Salt   Salt
	Length uint16
}

// NewChain returns a chain of length tokens from a random seed.
func NewChain(salt Salt, length uint16) *Chain { return &AppendChains(nil, ChainSpec{salt, length})[0] }

// AppendChains appends to chains one with a random seed for each of specs. It is faster than
// NewChain, because it hashes two consecutive chains of equal length together.
func AppendChains(chains []Chain, specs ...ChainSpec) []Chain {
	start := len(chains)
	for _, spec := range specs {
		var seed Token
		rand.Read(seed[:])
		chains = append(chains, spec.applySeed(seed))
	}
	for pending := chains[start:]; len(pending) > 0; {
		count := 1
		if len(pending) > 1 && pending[1].length == pending[0].length {
			count = 2
		}
		computeCheckpoints(pending[:count])
		pending = pending[count:]
	}
	return chains
}

// RestoreChain rebuilds the chain whose token at index length is seed.
func RestoreChain(salt Salt, seed Token, length uint16) *Chain {
	chains := []Chain{ChainSpec{salt, length}.applySeed(seed)}
	computeCheckpoints(chains)
	return &chains[0]
}

// applySeed returns a Chain that has only its last checkpoint.
func (s ChainSpec) applySeed(seed Token) Chain {
	return Chain{salt: s.Salt, length: s.Length, cursor: 1, checkpoints: [checkpointCount]Token{checkpointCount - 1: seed}}
}

// computeCheckpoints derives the checkpoints of one or two chains of equal length from their seeds.
func computeCheckpoints(chains []Chain) {
	lanes, upperIndex := make([]multisha.Chain, len(chains), 2), chains[0].length
	for lane := range lanes {
		lanes[lane] = multisha.Chain{Salt: chains[lane].salt, Value: chains[lane].Seed()}
	}
	for level := checkpointCount - 2; level >= 0; level-- {
		checkpointIndex := chains[0].findCheckpoint(level, chains[0].cursor)
		multisha.AdvanceChains(lanes, uint32(upperIndex), int(upperIndex-checkpointIndex))
		for lane := range lanes {
			chains[lane].checkpoints[level] = lanes[lane].Value
		}
		upperIndex = checkpointIndex
	}
}

// findCheckpoint rounds index up to a multiple of the interval of level, and at most to the
// length. For 256 tokens, the intervals are 4, 16, 64 and 256.
func (c *Chain) findCheckpoint(level int, index uint16) uint16 {
	bitsPerLevel := (bits.Len16(c.length-1) + checkpointCount - 1) / checkpointCount
	mask := 1<<(bitsPerLevel*(level+1)) - 1
	return uint16(min((int(index)+mask)&^mask, int(c.length)))
}

// Length returns the number of tokens, excluding the root.
func (c *Chain) Length() uint16 { return c.length }

// Root returns the token at index 0, on which the broker commits.
func (c *Chain) Root() Token { return c.Token(0) }

// Seed returns the last token, from which RestoreChain rebuilds the chain.
func (c *Chain) Seed() Token { return c.checkpoints[checkpointCount-1] }

// Token returns the token at index, in up to Length hashes. It panics if index exceeds Length.
func (c *Chain) Token(index uint16) Token {
	for level := range checkpointCount {
		if checkpointIndex := c.findCheckpoint(level, c.cursor); checkpointIndex >= index {
			return HashToken(c.salt, c.checkpoints[level], checkpointIndex, index)
		}
	}
	panic(IndexError{Index: index, Length: c.length})
}

// AdvanceTo is Token, and moves the cursor to index. Consecutive tokens of a chain of 256
// then take about 5 hashes each.
func (c *Chain) AdvanceTo(index uint16) Token {
	upperIndex := c.length
	for level := checkpointCount - 2; level >= 0; level-- {
		checkpointIndex := c.findCheckpoint(level, index)
		if checkpointIndex != c.findCheckpoint(level, c.cursor) {
			c.checkpoints[level] = HashToken(c.salt, c.checkpoints[level+1], upperIndex, checkpointIndex)
		}
		upperIndex = checkpointIndex
	}
	c.cursor = index
	return c.Token(index)
}
