// Package multisha computes SHA-256 of many short, independent inputs.
//
// One hash of a short input is bound by the latency of its 64 dependent rounds.
// With AVX-512, this package runs 16 inputs in the lanes of each instruction
// instead. With only the SHA extensions, it interleaves two inputs. Otherwise,
// and with the build tag purego, it uses crypto/sha256.
// journal/decisions/multi-buffer-sha256.md has the measurements.
package multisha

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"
)

// LaneCount is the number of inputs that are hashed at once.
const LaneCount = 16

// minLaneInputCount is the count below which hashing two inputs at a time is faster.
const minLaneInputCount = 5

// minPaddingSize is the 0x80 byte and the 64-bit length that end every input.
const minPaddingSize = 9

// Digest is a SHA-256 value.
type Digest = [sha256.Size]byte

// state is the chaining value of one hash, and laneStates that of each lane.
type (
	state      [8]uint32
	laneStates [8][LaneCount]uint32
)

var initialState = state{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

func (s *laneStates) readDigest(lane int, digest *Digest) {
	for word := range s {
		binary.BigEndian.PutUint32(digest[4*word:], s[word][lane])
	}
}

// Batch holds messages of one size. The zero value is ready for Reset. A Batch
// reuses its memory, and is not safe for concurrent use.
type Batch struct {
	// stride is size, with padding, rounded up to whole blocks.
	count, size, stride int
	// blocks has room for count messages, rounded up to a multiple of LaneCount.
	blocks  []byte
	digests []Digest
}

// Reset makes room for count messages of size bytes each.
func (b *Batch) Reset(count, size int) {
	b.count, b.size = count, size
	b.stride = (size + minPaddingSize + sha256.BlockSize - 1) &^ (sha256.BlockSize - 1)
	capacity := (count + LaneCount - 1) &^ (LaneCount - 1) * b.stride
	b.blocks = slices.Grow(b.blocks[:0], capacity)[:capacity]
	b.digests = slices.Grow(b.digests[:0], count)[:count]
}

// Message returns the message at index, for the caller to fill completely.
func (b *Batch) Message(index int) []byte {
	start := index * b.stride
	return b.blocks[start : start+b.size : start+b.size]
}

// Sum returns the digest of each message. The result is valid until the next Sum or SumMAC.
func (b *Batch) Sum() []Digest {
	if hasKernel() {
		b.sumFrom(&initialState, 0)
		return b.digests
	}
	for index := range b.digests {
		b.digests[index] = sha256.Sum256(b.Message(index))
	}
	return b.digests
}

// hasKernel reports whether sumFrom may be called.
func hasKernel() bool { return Accelerated || hasSHAExtensions }

// sumFrom continues a hash that has absorbed prefixSize bytes with each message.
func (b *Batch) sumFrom(prefix *state, prefixSize int) {
	for index := range b.count {
		padding := b.blocks[index*b.stride:][b.size:b.stride]
		clear(padding)
		padding[0] = 0x80
		binary.BigEndian.PutUint64(padding[len(padding)-8:], uint64(prefixSize+b.size)*8)
	}
	b.compressBlocks(prefix)
}

// compressBlocks sets each digest to the state that follows prefix and the message's blocks.
func (b *Batch) compressBlocks(prefix *state) {
	first, blockCount := 0, b.stride/sha256.BlockSize
	var states laneStates
	for ; Accelerated && first < b.count && (b.count-first >= minLaneInputCount || !hasSHAExtensions); first += LaneCount {
		blocks := b.blocks[first*b.stride : (first+LaneCount)*b.stride]
		compressLanes(&states, prefix, &blocks[0], b.stride, blockCount)
		for lane := range min(LaneCount, b.count-first) {
			states.readDigest(lane, &b.digests[first+lane])
		}
	}
	var pair [2]Digest
	for ; first < b.count; first += len(pair) {
		blocks := b.blocks[first*b.stride : (first+len(pair))*b.stride]
		compressPair(&pair, prefix, &blocks[0], b.stride, blockCount)
		copy(b.digests[first:], pair[:])
	}
}

// MACKey is a key for HMAC-SHA-256. It is not safe for concurrent use.
type MACKey struct {
	portable hash.Hash
	// inner and outer are the states after the two padded copies of the key.
	inner, outer state
}

// NewMACKey prepares key.
func NewMACKey(key []byte) *MACKey {
	k := &MACKey{portable: hmac.New(sha256.New, key)}
	if len(key) > sha256.BlockSize {
		digest := sha256.Sum256(key)
		key = digest[:]
	}
	if hasKernel() {
		k.inner, k.outer = absorbKey(key, 0x36), absorbKey(key, 0x5c)
	}
	return k
}

func absorbKey(key []byte, pad byte) (result state) {
	var batch Batch
	batch.Reset(1, 0) // one block
	block := batch.blocks[:sha256.BlockSize]
	copy(block, key)
	for index := range block {
		block[index] ^= pad
	}
	batch.compressBlocks(&initialState)
	for word := range result {
		result[word] = binary.BigEndian.Uint32(batch.digests[0][4*word:])
	}
	return result
}

// SumMAC is like Sum, but computes HMAC-SHA-256. It overwrites the messages.
func (b *Batch) SumMAC(key *MACKey) []Digest {
	if !hasKernel() {
		for index := range b.digests {
			key.portable.Reset()
			key.portable.Write(b.Message(index))
			key.portable.Sum(b.digests[index][:0])
		}
		return b.digests
	}
	b.sumFrom(&key.inner, sha256.BlockSize)
	b.Reset(b.count, sha256.Size)
	for index := range b.digests {
		*(*Digest)(b.Message(index)) = b.digests[index]
	}
	b.sumFrom(&key.outer, sha256.BlockSize)
	return b.digests
}
