// Package multisha computes SHA-256 of many short, independent inputs.
//
// One hash of a short input is bound by the latency of its 64 dependent rounds.
// With AVX-512, this package runs 16 inputs in the lanes of each instruction
// instead. With only the SHA extensions, it interleaves two hash chains. Otherwise,
// and with the build tag purego, it uses crypto/sha256.
// journal/multi-buffer-sha256.md has the measurements.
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

// minLaneInputCount is the count below which hashing one input at a time is faster.
const minLaneInputCount = 3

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
	if Accelerated && b.count >= minLaneInputCount {
		b.sumLanes(&initialState, 0)
		return b.digests
	}
	for index := range b.digests {
		b.digests[index] = sha256.Sum256(b.Message(index))
	}
	return b.digests
}

// sumLanes continues a hash that has absorbed prefixSize bytes with each message.
func (b *Batch) sumLanes(prefix *state, prefixSize int) {
	var states laneStates
	for first := 0; first < b.count; first += LaneCount {
		digests := b.digests[first:min(first+LaneCount, b.count)]
		for lane := range digests {
			padding := b.blocks[(first+lane)*b.stride:][b.size:b.stride]
			clear(padding)
			padding[0] = 0x80
			binary.BigEndian.PutUint64(padding[len(padding)-8:], uint64(prefixSize+b.size)*8)
		}
		blocks := b.blocks[first*b.stride : (first+LaneCount)*b.stride]
		compressLanes(&states, prefix, &blocks[0], b.stride, b.stride/sha256.BlockSize)
		for lane := range digests {
			states.readDigest(lane, &digests[lane])
		}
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
	if Accelerated {
		k.inner, k.outer = absorbKey(key, 0x36), absorbKey(key, 0x5c)
	}
	return k
}

func absorbKey(key []byte, pad byte) (result state) {
	var block [sha256.BlockSize]byte
	copy(block[:], key)
	for index := range block {
		block[index] ^= pad
	}
	var states laneStates
	compressLanes(&states, &initialState, &block[0], 0, 1)
	for word := range result {
		result[word] = states[word][0]
	}
	return result
}

// SumMAC is like Sum, but computes HMAC-SHA-256. It overwrites the messages.
func (b *Batch) SumMAC(key *MACKey) []Digest {
	if !Accelerated {
		for index := range b.digests {
			key.portable.Reset()
			key.portable.Write(b.Message(index))
			key.portable.Sum(b.digests[index][:0])
		}
		return b.digests
	}
	b.sumLanes(&key.inner, sha256.BlockSize)
	b.Reset(b.count, sha256.Size)
	for index := range b.digests {
		*(*Digest)(b.Message(index)) = b.digests[index]
	}
	b.sumLanes(&key.outer, sha256.BlockSize)
	return b.digests
}
