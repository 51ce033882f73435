package tracker

import "slices"

const (
	// maxScanCount bounds the entries that a search compares in one list. Up to maxRegionScanCount, it
	// continues for uploaders of the requester's region although it has enough others.
	maxScanCount, maxRegionScanCount = 4096, 192
	// scanBlockLength is the number of entries that are compared without a branch.
	scanBlockLength = 32
)

// entryFilter selects the entries that suit a requester.
type entryFilter struct {
	position, nextChunk uint32
	classes             classSet
	regionTag           uint16
	prefersRegion       bool
}

// entryScan passes once over the entries of a list, and finds the likely holders without reading a Member.
type entryScan struct {
	entryFilter
	entries             []indexEntry
	index, scannedCount int
	// near and far hold the indexes that were found and not taken, in the preferred region and elsewhere.
	near, far []int32
}

func (s *entryScan) start(entries []indexEntry, index int, filter entryFilter) {
	*s = entryScan{entryFilter: filter, entries: entries, index: index, near: s.near[:0], far: s.far[:0]}
}

// takeMembers appends up to count members with suitable entries to output, those of the region first.
func (s *entryScan) takeMembers(output, members []*Member, count int) []*Member {
	for s.scannedCount < min(len(s.entries), maxScanCount) &&
		(len(s.near)+len(s.far) < count || s.prefersRegion && len(s.near) < count/3 && s.scannedCount < maxRegionScanCount) {
		s.scanBlock()
	}
	for _, indexes := range [...]*[]int32{&s.near, &s.far} {
		takenCount := min(len(*indexes), count)
		for _, index := range (*indexes)[:takenCount] {
			output = append(output, members[index])
		}
		*indexes, count = slices.Delete(*indexes, 0, takenCount), count-takenCount
	}
	return output
}

func (s *entryScan) scanBlock() {
	block := s.entries[s.index:]
	block = block[:min(len(block), scanBlockLength, len(s.entries)-s.scannedCount)]
	// A branch on each range would be mispredicted for most holders.
	var offsets [scanBlockLength]uint8
	holderCount, position, nextChunk := uint(0), int64(s.position), int64(s.nextChunk)
	for offset := range block {
		offsets[holderCount%scanBlockLength] = uint8(offset)
		isMiss := uint64((nextChunk-int64(block[offset].first))|(int64(block[offset].end)-position-1)) >> 63
		holderCount += uint(1 - isMiss)
	}
	for _, offset := range offsets[:holderCount] {
		switch entry, index := &block[offset], int32(s.index)+int32(offset); {
		case !s.classes.contains(entry.class):
		case s.prefersRegion && entry.regionTag == s.regionTag:
			s.near = append(s.near, index)
		default:
			s.far = append(s.far, index)
		}
	}
	s.scannedCount += len(block)
	if s.index += len(block); s.index == len(s.entries) {
		s.index = 0
	}
}
