package ledger

import (
	"slices"
	"sort"
)

// An account's lots form a linked list in the order of their expiry, so a search from its start
// takes time in proportion to the account's expiring deposits. A search therefore leaves anchors
// behind, from which later searches start. They change no result, since the list is sorted.

// anchorInterval is the number of lots that a search passes before it leaves an anchor.
const anchorInterval = 32

// expiryAnchors has, by account index, the numbers of some expiring lots in the order of their list.
// It is derived data, which snapshots omit. An anchor may have been unlinked since.
type expiryAnchors map[uint32][]uint32

// findPrecedingLot returns the number of the lot after which a lot that expires at the Unix time
// expiresAt belongs in the list of funds, or 0 for its start. A lot with an expiresAt of 0 belongs at the end.
func (b billing) findPrecedingLot(funds *funds, expiresAt int64) (precedingNumber uint32) {
	readLot := func(number uint32) *lot { return &b.lots.readRow(number - 1).value }
	anchors := b.expiryAnchors[funds.accountIndex]
	index := sort.Search(len(anchors), func(index int) bool { return expiresAt != 0 && readLot(anchors[index]).expiresAt > expiresAt })
	// A lot that has left the list has no successor. Neither has the last one, which is then found from an earlier anchor.
	for index > 0 && readLot(anchors[index-1]).next == 0 {
		anchors = slices.Delete(anchors, index-1, index)
		index--
	}
	number := funds.firstLot
	if index > 0 {
		precedingNumber = anchors[index-1]
		number = readLot(precedingNumber).next
	}
	for passedCount := 1; number != 0; passedCount++ {
		next := readLot(number)
		if expiresAt != 0 && (next.expiresAt == 0 || next.expiresAt > expiresAt) {
			break
		}
		if passedCount%anchorInterval == 0 && next.expiresAt != 0 {
			anchors = slices.Insert(anchors, index, number)
			index++
		}
		precedingNumber = number
		number = next.next
	}
	b.storeAnchors(funds.accountIndex, anchors)
	return precedingNumber
}

func (s *state) storeAnchors(accountIndex uint32, anchors []uint32) {
	if len(anchors) == 0 {
		delete(s.expiryAnchors, accountIndex)
		return
	}
	if s.expiryAnchors == nil {
		s.expiryAnchors = expiryAnchors{}
	}
	s.expiryAnchors[accountIndex] = anchors
}
