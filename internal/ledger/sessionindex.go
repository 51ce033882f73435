package ledger

import (
	"iter"

	"github.com/novellastream/chunkpay/internal/base/paged"
)

// sessionIndex links the session rows of each account into a list. It is derived
// data: snapshots omit it, and the state never depends on the order of a list. A
// link is a row index plus 1, or 0 at the end.
type sessionIndex struct {
	// heads has the first link of each account's list. It grows with the accounts,
	// so that the first session of the last account does not allocate all of it.
	heads paged.Array[uint32]
	// links is indexed by session row.
	links paged.Array[uint32]
}

func (s *state) rebuildSessionIndex() {
	s.sessionIndex = sessionIndex{}
	s.sessionIndex.heads.Extend(s.accounts.rowCount)
	for index := range s.sessions.rowCount {
		s.sessionIndex.addRow(s.sessions.readRow(index).accountIndex, index)
	}
}

// addRow adds a row that is in no list. A new row must have the next index.
func (x *sessionIndex) addRow(accountIndex, index uint32) {
	x.links.Extend(index + 1)
	*x.links.At(index) = *x.heads.At(accountIndex)
	*x.heads.At(accountIndex) = index + 1
}

func (x *sessionIndex) removeRow(accountIndex, index uint32) {
	for previous := range x.listRows(accountIndex) {
		if *x.links.At(previous) == index+1 {
			*x.links.At(previous) = *x.links.At(index)
			return
		}
	}
	*x.heads.At(accountIndex) = *x.links.At(index)
}

func (x *sessionIndex) listRows(accountIndex uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for link := x.readHead(accountIndex); link != 0 && yield(link-1); {
			link = *x.links.At(link - 1)
		}
	}
}

func (x *sessionIndex) readHead(accountIndex uint32) uint32 { return *x.heads.At(accountIndex) }
