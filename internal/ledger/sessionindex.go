package ledger

import "iter"

// sessionIndex links the session rows of each account into a list. It is derived
// data: snapshots omit it, and the state never depends on the order of a list. A
// link is a row index plus 1, or 0 at the end.
type sessionIndex struct {
	// heads has the first link of each account's list. It ends at the last account that had a session.
	heads []uint32
	// links is indexed by session row.
	links []uint32
}

func (s *state) rebuildSessionIndex() {
	s.sessionIndex = sessionIndex{}
	for index := range s.sessions.rowCount {
		s.sessionIndex.addRow(s.sessions.readRow(index).accountIndex, index)
	}
}

// addRow adds a row that is in no list. A new row must have the next index.
func (x *sessionIndex) addRow(accountIndex, index uint32) {
	if int(index) == len(x.links) {
		x.links = append(x.links, 0)
	}
	if missingCount := int(accountIndex) + 1 - len(x.heads); missingCount > 0 {
		extendArena(&x.heads, missingCount)
	}
	x.links[index] = x.heads[accountIndex]
	x.heads[accountIndex] = index + 1
}

func (x *sessionIndex) removeRow(accountIndex, index uint32) {
	for previous := range x.listRows(accountIndex) {
		if x.links[previous] == index+1 {
			x.links[previous] = x.links[index]
			return
		}
	}
	x.heads[accountIndex] = x.links[index]
}

func (x *sessionIndex) listRows(accountIndex uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for link := x.readHead(accountIndex); link != 0 && yield(link-1); {
			link = x.links[link-1]
		}
	}
}

func (x *sessionIndex) readHead(accountIndex uint32) uint32 {
	if int(accountIndex) < len(x.heads) {
		return x.heads[accountIndex]
	}
	return 0
}
