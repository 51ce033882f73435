package ledger

import "iter"

// sessionIndex links the session rows of each account into a list. It is derived
// data: snapshots omit it, and the state never depends on the order of a list. A
// link is a row index plus 1, or 0 at the end.
type sessionIndex struct {
	// heads maps an account's index to the first link of its list.
	heads map[uint32]uint32
	// links is indexed by session row.
	links []uint32
}

func (s *state) rebuildSessionIndex() {
	s.sessionIndex = sessionIndex{heads: make(map[uint32]uint32, s.sessions.rowCount)}
	for index := range s.sessions.rowCount {
		s.sessionIndex.addRow(s.sessions.readRow(index).accountIndex, index)
	}
}

// addRow adds a row that is in no list. A new row must have the next index.
func (x *sessionIndex) addRow(accountIndex, index uint32) {
	if int(index) == len(x.links) {
		x.links = append(x.links, 0)
	}
	x.links[index], x.heads[accountIndex] = x.heads[accountIndex], index+1
}

func (x *sessionIndex) removeRow(accountIndex, index uint32) {
	for previous := range x.listRows(accountIndex) {
		if x.links[previous] == index+1 {
			x.links[previous] = x.links[index]
			return
		}
	}
	if x.heads[accountIndex] = x.links[index]; x.links[index] == 0 {
		delete(x.heads, accountIndex)
	}
}

func (x *sessionIndex) listRows(accountIndex uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for link := x.heads[accountIndex]; link != 0 && yield(link-1); {
			link = x.links[link-1]
		}
	}
}
