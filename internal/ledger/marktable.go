package ledger

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

// A sender whose reply was lost, and the other side of a broken pair, ask for the index of a chain after it
// has been closed. So from op.Version5, a final redemption leaves the mark in the table, and sets its high
// bits to a tag of the current period of serving time. The start of the next period with that tag drops it.
const (
	// closedMark is the high-water mark of a closed chain.
	closedMark = math.MaxUint16
	// markTagShift is the number of bits of the index. Above them, an open chain has 0, and closedMark has 7.
	markTagShift = 13
	markTagCount = 6
	markPeriod   = protocol.ClosedIndexRetention / (markTagCount - 1)
)

// These fail to compile if an index does not fit its bits, or if one tick could skip a period.
const (
	_ uint = 1<<markTagShift - 1 - payword.MaxChainLength
	_      = uint64(markPeriod - MaxTick)
)

// markTable holds the highest credited index of each open chain, and of each recently closed one.
// Only readClosedIndex tells the latter from the other closed chains.
type markTable struct{ chainTable[uint16] }

func newMarkTable() markTable { return markTable{chainTable[uint16]{tombstone: closedMark}} }

func isOpenMark(mark uint16) bool { return mark>>markTagShift == 0 }

// computeMarkTag returns the tag of the chains from payerShard that are closed at servingTime. The periods of
// consecutive shards start a second apart, so that one tick does not scan the tables of all.
func computeMarkTag(payerShard uint16, servingTime time.Duration) uint16 {
	period := uint64((servingTime + time.Duration(payerShard)*time.Second) / markPeriod)
	return uint16(1 + period%markTagCount)
}

// readChain returns the mark of sequence, which is closedMark if it is closed.
func (t *markTable) readChain(sequence uint64) uint16 {
	if mark := t.chainTable.readChain(sequence); isOpenMark(mark) {
		return mark
	}
	return closedMark
}

// editChain returns the mark of sequence for writing and its block, or nil if the sequence is closed.
func (t *markTable) editChain(v *versions, sequence uint64) (*uint16, *chainBlock[uint16]) {
	if mark, block := t.chainTable.editChain(v, sequence); mark != nil && isOpenMark(*mark) {
		return mark, block
	}
	return nil, nil
}

// listOpen yields, in order, the open sequences from start up to end that have credited tokens.
func (t *markTable) listOpen(start, end uint64) iter.Seq2[uint64, uint16] {
	return func(yield func(uint64, uint16) bool) {
		for sequence, mark := range t.chainTable.listOpen(start, end) {
			if isOpenMark(mark) && !yield(sequence, mark) {
				return
			}
		}
	}
}

// closeAndKeepIndex closes the chain for which editChain returned mark, and keeps its index under tag.
func closeAndKeepIndex(mark *uint16, tag uint16) { *mark |= tag << markTagShift }

// readClosedIndex returns the index at which sequence was closed, if the table still has it.
func (t *markTable) readClosedIndex(sequence uint64) protocol.OptionalIndex {
	mark := t.chainTable.readChain(sequence)
	if isOpenMark(mark) || mark == closedMark {
		return protocol.OptionalIndex{}
	}
	return protocol.NewKnownIndex(mark & (1<<markTagShift - 1))
}

// dropClosedIndexes frees the marks that have tag.
func (t *markTable) dropClosedIndexes(v *versions, tag uint16) {
	hasTag := func(mark uint16) bool { return mark>>markTagShift == tag }
	for position := range t.blocks {
		if !slices.ContainsFunc(t.blocks[position].block.values, hasTag) {
			continue
		}
		block := t.editBlock(v, position)
		for index, mark := range block.values {
			if hasTag(mark) {
				block.values[index] = closedMark
				block.openCount--
			}
		}
		block.dropTombstones(closedMark)
	}
}

// dropExpiredIndexes follows a tick that has advanced the serving time from previousTime.
func (s *Shard) dropExpiredIndexes(previousTime time.Duration) {
	for payerShard := range s.shardCount {
		tag := computeMarkTag(payerShard, s.servingTime)
		if tag == computeMarkTag(payerShard, previousTime) {
			continue
		}
		received := s.counterparts[payerShard].received
		for index := range received {
			received[index].marks.dropClosedIndexes(&s.versions, tag)
		}
	}
}
