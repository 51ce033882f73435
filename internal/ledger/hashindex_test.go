package ledger

import (
	"math/rand/v2"
	"testing"
)

func TestKeyedTableFindsEveryRowWhileItGrows(t *testing.T) {
	var grown keyedTable[uint8]
	var v versions
	makeKey := func(number uint32) *[16]byte { return new([16]byte(makeAccountID(int(number)))) }
	checkRows := func(name string, table *keyedTable[uint8]) {
		for number := range table.rowCount + 1000 {
			if index, found := table.findRow(makeKey(number)); found != (number < table.rowCount) || found && index != number {
				t.Fatalf("%s table of %d rows: findRow(key %d) = (%d, %t)", name, table.rowCount, number, index, found)
			}
		}
	}
	for number := range uint32(5 * rowsPerSegment) {
		previousCount := grown.index.segmentCount
		grown.insertRow(&v, makeKey(number))
		if grown.index.segmentCount != previousCount || number&(number-1) == 0 {
			checkRows("grown", &grown)
			rebuilt := keyedTable[uint8]{table: grown.clone()}
			rebuilt.rebuildIndex()
			checkRows("rebuilt", &rebuilt)
			expectEqual(t, "segments of the rebuilt index", rebuilt.index.segmentCount, grown.index.segmentCount)
		}
	}
	expectEqual(t, "segment count", grown.index.segmentCount, 8)
}

func TestSplitsAreSpreadOverInsertions(t *testing.T) {
	var index hashIndex
	index.reserveRows(rowsPerSegment)
	var lastSplitRowCount uint32
	for rowCount := uint32(rowsPerSegment); rowCount < 64*rowsPerSegment; rowCount++ {
		previousCount := index.segmentCount
		if index.reserveRows(rowCount); index.segmentCount == previousCount {
			continue
		}
		if index.segmentCount != previousCount+1 || rowCount-lastSplitRowCount < rowsPerSplit {
			t.Fatalf("row %d added %d segments after a split at row %d, expected 1 segment after at least %d rows",
				rowCount, index.segmentCount-previousCount, lastSplitRowCount, rowsPerSplit)
		}
		// The segment that was split last has had the highest load.
		if load := float64(rowCount) / float64(len(index.directory)/2*slotsPerSegment); load > 13.0/16 {
			t.Fatalf("load factor is %.3f at row %d, expected at most 13/16", load, rowCount)
		}
		lastSplitRowCount = rowCount
	}
	expectEqual(t, "segment count", index.segmentCount, 64)
}

func TestSplitKeepsProbeSequencesThatWrapAround(t *testing.T) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, 0))
	var index hashIndex
	index.reserveRows(rowsPerSegment)
	slots := make([]uint64, 400)
	for row := range slots {
		// The home positions are the last 64 and the first 64 of a segment.
		slots[row] = uint64(random.Uint32N(1<<24)-1<<23)<<32 | uint64(row+1)
		index.insertSlot(slots[row])
	}
	index.reserveRows(3 * rowsPerSegment)
	for _, slot := range slots {
		for segment, position := index.locateHash(uint32(slot >> 32)); segment[position] != slot; position = segment.advancePosition(position) {
			if segment[position] == 0 {
				t.Fatalf("seed %d: slot %#x is unreachable after the splits", seed, slot)
			}
		}
	}
}
