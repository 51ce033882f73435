package ledger

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
)

const (
	sequencesPerBlock = 1024
	// smallBlockLength is the value count under which a block is compacted sooner.
	smallBlockLength = 128
)

// chainTable maps the consecutive sequences of one stream of chains to a value.
// A sequence starts open with the zero value and can be closed once. A closed
// sequence costs about one bit, so a chain that stays open for a day does not
// pin the memory of its neighbours.
type chainTable[Value comparable] struct {
	// blocks is sorted by number. All sequences of an absent block are open.
	blocks []numberedBlock[Value]
	// tombstone is the value of a closed sequence until its block is compacted.
	tombstone Value
}

// numberedBlock keeps the number outside the block, so that a search loads no block.
type numberedBlock[Value comparable] struct {
	number uint64
	block  *chainBlock[Value]
}

type chainBlock[Value comparable] struct {
	values  []Value
	version uint64
	// openCount is the number of values that are not tombstones.
	openCount int
	// ranks has the number of bits before each word of present.
	ranks [sequencesPerBlock / 64]uint16
	// present has a bit for each sequence that has an element in values, which
	// is in sequence order. A sequence without an element is closed.
	present [sequencesPerBlock / 64]uint64
}

// findRecentBlock finds the block with number if there is no gap after it, as for almost all recent blocks.
func (t *chainTable[Value]) findRecentBlock(number uint64) (position int, found bool) {
	if last := len(t.blocks) - 1; last >= 0 {
		if distance := t.blocks[last].number - number; distance <= uint64(last) {
			return last - int(distance), t.blocks[last-int(distance)].number == number
		}
	}
	return 0, false
}

// findBlock returns the position of the block with number, or where to insert it.
func (t *chainTable[Value]) findBlock(number uint64) (position int, found bool) {
	return slices.BinarySearchFunc(t.blocks, number, func(block numberedBlock[Value], number uint64) int {
		return cmp.Compare(block.number, number)
	})
}

// findValue returns the index in values of the sequence at offset, or -1.
func (b *chainBlock[Value]) findValue(offset uint64) int {
	word, bit := offset%sequencesPerBlock/64, uint64(1)<<(offset%64)
	if b.present[word]&bit == 0 {
		return -1
	}
	return int(b.ranks[word]) + bits.OnesCount64(b.present[word]&(bit-1))
}

// computeRanks derives ranks from present, and returns the number of its bits.
func (b *chainBlock[Value]) computeRanks() (count int) {
	for word := range b.present {
		b.ranks[word] = uint16(count)
		count += bits.OnesCount64(b.present[word])
	}
	return count
}

// readChain returns the value of sequence, which is the tombstone if it is closed.
func (t *chainTable[Value]) readChain(sequence uint64) (value Value) {
	location := t.locateChain(sequence)
	if location.block == nil {
		return value
	}
	if index := location.block.findValue(location.offset); index >= 0 {
		return location.block.values[index]
	}
	return t.tombstone
}

// editChain returns the value of sequence for writing, or nil if the sequence is
// closed, and its block. Both are valid until the next call on t.
func (t *chainTable[Value]) editChain(v *versions, sequence uint64) (*Value, *chainBlock[Value]) {
	position, found := t.findRecentBlock(sequence / sequencesPerBlock)
	if !found {
		position = t.ensureBlock(v, sequence/sequencesPerBlock)
	}
	block := t.blocks[position].block
	index := block.findValue(sequence % sequencesPerBlock)
	if index < 0 || block.values[index] == t.tombstone {
		return nil, nil
	}
	if v.isShared(block.version) {
		block = t.editBlock(v, position)
	}
	return &block.values[index], block
}

// editBlock returns the block at position for writing. It copies a block that a snapshot shares.
func (t *chainTable[Value]) editBlock(v *versions, position int) *chainBlock[Value] {
	if shared := t.blocks[position].block; v.isShared(shared.version) {
		private := *shared
		private.values = slices.Clone(shared.values)
		private.version = v.current
		t.blocks[position].block = &private
	}
	return t.blocks[position].block
}

// ensureBlock returns the position of the block with number, and creates it if necessary.
func (t *chainTable[Value]) ensureBlock(v *versions, number uint64) int {
	position, found := t.findBlock(number)
	if !found {
		t.blocks = slices.Insert(t.blocks, position, numberedBlock[Value]{number, newChainBlock[Value](v)})
	}
	return position
}

func newChainBlock[Value comparable](v *versions) *chainBlock[Value] {
	block := &chainBlock[Value]{values: make([]Value, sequencesPerBlock), version: v.current, openCount: sequencesPerBlock}
	for word := range block.present {
		block.present[word] = ^uint64(0)
	}
	block.computeRanks()
	return block
}

// closeChain closes the sequence for which editChain returned value and block.
func (t *chainTable[Value]) closeChain(value *Value, block *chainBlock[Value]) {
	*value = t.tombstone
	block.openCount--
	length := len(block.values)
	if 2*block.openCount <= length || length <= smallBlockLength && 4*block.openCount <= 3*length {
		block.dropTombstones(t.tombstone)
	}
}

// dropTombstones has no branch on whether a value is a tombstone, which is unpredictable.
func (b *chainBlock[Value]) dropTombstones(tombstone Value) {
	index, keptCount, values := 0, 0, b.values
	for word, remaining := range &b.present {
		var kept uint64
		for ; remaining != 0; remaining &= remaining - 1 {
			isOpen := 0
			if values[index] != tombstone {
				isOpen = 1
			}
			values[keptCount] = values[index]
			kept |= remaining & -remaining & -uint64(isOpen)
			index++
			keptCount += isOpen
		}
		b.present[word] = kept
	}
	b.values = append([]Value(nil), values[:keptCount]...)
	b.computeRanks()
}

// listOpen yields, in order, the open sequences from start up to end that have
// a value other than zero.
func (t *chainTable[Value]) listOpen(start, end uint64) iter.Seq2[uint64, Value] {
	return func(yield func(uint64, Value) bool) {
		var zero Value
		position, _ := t.findBlock(start / sequencesPerBlock)
		for _, numbered := range t.blocks[position:] {
			block, index := numbered.block, 0
			for word, remaining := range block.present {
				for ; remaining != 0; remaining &= remaining - 1 {
					sequence := numbered.number*sequencesPerBlock + uint64(word*64+bits.TrailingZeros64(remaining))
					value := block.values[index]
					index++
					if sequence >= end || sequence >= start && value != zero && value != t.tombstone && !yield(sequence, value) {
						return
					}
				}
			}
		}
	}
}

// findUsedFrom returns the first sequence from start on that has a block, or the maximum.
func (t *chainTable[Value]) findUsedFrom(start uint64) uint64 {
	position, _ := t.findBlock(start / sequencesPerBlock)
	if position == len(t.blocks) {
		return math.MaxUint64
	}
	return max(start, t.blocks[position].number*sequencesPerBlock)
}

// dropBefore frees the blocks that hold only sequences below end.
func (t *chainTable[Value]) dropBefore(end uint64) {
	position, _ := t.findBlock(end / sequencesPerBlock)
	t.blocks = slices.Delete(t.blocks, 0, position)
}
