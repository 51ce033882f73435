package tracker

import (
	"math/bits"
	"slices"
)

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
	list                *uploaderList
	index, scannedCount int
	// near and far hold the indexes that were found and not taken, in the preferred region and elsewhere.
	near, far []int32
}

func (s *entryScan) start(list *uploaderList, index int, filter entryFilter) {
	*s = entryScan{entryFilter: filter, list: list, index: index, near: s.near[:0], far: s.far[:0]}
}

// takeMembers appends up to count members with suitable entries to output, those of the region first.
func (s *entryScan) takeMembers(output []*Member, count int) []*Member {
	for s.scannedCount < min(len(s.list.entries), maxScanCount) &&
		(len(s.near)+len(s.far) < count || s.prefersRegion && len(s.near) < count/3 && s.scannedCount < maxRegionScanCount) {
		s.scanBlock()
	}
	for _, indexes := range [...]*[]int32{&s.near, &s.far} {
		takenCount := min(len(*indexes), count)
		for _, index := range (*indexes)[:takenCount] {
			output = append(output, s.list.members[index])
		}
		*indexes, count = slices.Delete(*indexes, 0, takenCount), count-takenCount
	}
	return output
}

func (s *entryScan) scanBlock() {
	entries := s.list.entries
	block := entries[s.index:]
	block = block[:min(len(block), len(entries)-s.scannedCount)]
	var holderSet uint64
	if s.classes&^openClasses == 0 {
		block = block[:min(len(block), 64-s.index%64)]
		holderSet = s.findOpenHolders(block)
	} else {
		block = block[:min(len(block), scanBlockLength)]
		holderSet = s.findHolders(block)
	}
	for ; holderSet != 0; holderSet &= holderSet - 1 {
		offset := bits.TrailingZeros64(holderSet)
		switch entry, index := &block[offset], int32(s.index+offset); {
		case !s.classes.contains(entry.class):
		case s.prefersRegion && entry.regionTag == s.regionTag:
			s.near = append(s.near, index)
		default:
			s.far = append(s.far, index)
		}
	}
	s.scannedCount += len(block)
	if s.index += len(block); s.index == len(entries) {
		s.index = 0
	}
}

// findHolders returns a bit for each entry of block, which is set if its range suits the requester.
func (s *entryScan) findHolders(block []indexEntry) (holderSet uint64) {
	position, nextChunk := int64(s.position), int64(s.nextChunk)
	for offset := len(block) - 1; offset >= 0; offset-- {
		holderSet = holderSet<<1 | block[offset].testHolder(position, nextChunk)
	}
	return holderSet
}

// findOpenHolders is findHolders for the open uploaders of a block that lies within one word of the list's openSet.
func (s *entryScan) findOpenHolders(block []indexEntry) (holderSet uint64) {
	position, nextChunk := int64(s.position), int64(s.nextChunk)
	openSet := s.list.openSet[s.index/64] >> (s.index % 64) & (1<<len(block) - 1)
	for ; openSet != 0; openSet &= openSet - 1 {
		offset := bits.TrailingZeros64(openSet)
		holderSet |= block[offset].testHolder(position, nextChunk) << offset
	}
	return holderSet
}

// testHolder returns 1 if r begins at or before nextChunk and ends after position, and otherwise 0. A branch
// would be mispredicted for most holders.
func (r *chunkRange) testHolder(position, nextChunk int64) uint64 {
	return uint64((int64(r.first)-nextChunk-1)&(position-int64(r.end))) >> 63
}
