package ledger

import (
	"math/bits"

	"github.com/novellastream/chunkpay/internal/base/paged"
)

// Doubling one array of slots would stall the shard for as long as it takes to rehash every row. So a large
// index consists of segments, and grows by linear hashing: once the segments are full, they are split one
// after the other, with rowsPerSplit insertions between two splits. See journal/decisions/table-growth.md.
const (
	slotsPerSegment = 1 << 15
	// The splits start at a load factor of 3/4, and reach the last segment at 13/16.
	rowsPerSegment = slotsPerSegment * 3 / 4
	rowsPerSplit   = slotsPerSegment / 16
)

// hashIndex maps hashes to row indexes. It is derived data: snapshots omit it, and the state never depends on its order.
type hashIndex struct {
	// directory is indexed by the low bits of a hash, and its length is a power of two. An element from
	// segmentCount on is the same segment as the element that is half the length before it.
	directory    []indexSegment
	segmentCount int
}

// indexSegment uses open addressing with linear probing, and its length is a power of two. A slot is zero, or holds
// a hash in its upper half and the row index plus 1 in its lower half. Only a sole segment is below slotsPerSegment.
type indexSegment []uint64

// locateHash returns the segment of hash, and the position at which probing starts. The index must not be empty.
func (x *hashIndex) locateHash(hash uint32) (segment indexSegment, position int) {
	segment = x.directory[int(hash)&(len(x.directory)-1)]
	return segment, segment.computeHome(hash)
}

// computeHome maps hash to a position monotonically, so that growing a segment reads and writes it in order.
func (s indexSegment) computeHome(hash uint32) int { return int(uint64(hash) * uint64(len(s)) >> 32) }

func (s indexSegment) advancePosition(position int) int { return (position + 1) & (len(s) - 1) }

// insertSlot needs an earlier call of reserveRows that counts the row of slot.
func (x *hashIndex) insertSlot(slot uint64) {
	segment, position := x.locateHash(uint32(slot >> 32))
	for segment[position] != 0 {
		position = segment.advancePosition(position)
	}
	segment[position] = slot
}

// reserveRows grows the index to the size for rowCount rows.
func (x *hashIndex) reserveRows(rowCount uint32) {
	if x.segmentCount <= 1 {
		x.growSoleSegment(min(1<<bits.Len64(uint64(rowCount)*4/3+8), slotsPerSegment))
	}
	for uint64(rowCount) > x.computeCapacity() {
		x.splitNextSegment()
	}
}

// computeCapacity returns the highest row count that needs no further split.
func (x *hashIndex) computeCapacity() uint64 {
	if x.segmentCount == len(x.directory) {
		return uint64(x.segmentCount) * rowsPerSegment
	}
	previousCount := len(x.directory) / 2
	return uint64(previousCount)*rowsPerSegment + uint64(x.segmentCount-previousCount)*rowsPerSplit
}

func (x *hashIndex) growSoleSegment(slotCount int) {
	var previous indexSegment
	if x.segmentCount > 0 {
		previous = x.directory[0]
	}
	if slotCount <= len(previous) {
		return
	}
	*x = hashIndex{directory: []indexSegment{paged.MakeWritable[uint64](slotCount)}, segmentCount: 1}
	for _, slot := range previous {
		if slot != 0 {
			x.insertSlot(slot)
		}
	}
}

// splitNextSegment moves half of the slots of one segment to a new one.
func (x *hashIndex) splitNextSegment() {
	if x.segmentCount == len(x.directory) {
		x.directory = append(x.directory, x.directory...)
	}
	source := x.directory[x.segmentCount]
	x.directory[x.segmentCount] = paged.MakeWritable[uint64](slotsPerSegment)
	x.segmentCount++
	// No probe sequence crosses an empty slot. Starting there, a slot that stays in source
	// is inserted again at a position that the loop has passed, and is not disturbed later.
	position := 0
	for source[position] != 0 {
		position++
	}
	for range source {
		position = source.advancePosition(position)
		if slot := source[position]; slot != 0 {
			source[position] = 0
			x.insertSlot(slot)
		}
	}
}
