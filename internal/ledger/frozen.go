package ledger

import (
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/payword"
)

// frozenIndex holds the IDs of the accounts with flagFrozen. It is derived from the
// accounts, so it is in neither a snapshot nor the state hash.
type frozenIndex struct {
	accounts map[payword.AccountID]struct{}
	// revision increases whenever accounts may have changed. It is local to the process.
	revision uint64
}

func (f *frozenIndex) setFrozen(id payword.AccountID, isFrozen bool) {
	if f.revision++; !isFrozen {
		delete(f.accounts, id)
		return
	}
	if f.accounts == nil {
		f.accounts = make(map[payword.AccountID]struct{})
	}
	f.accounts[id] = struct{}{}
}

// replaceState installs replacement, and derives the frozen accounts from it.
func (s *Shard) replaceState(replacement *state) {
	s.state, s.frozen = *replacement, frozenIndex{revision: s.frozen.revision + 1}
	for index := range s.accounts.rowCount {
		if row := s.accounts.readRow(index); row.value.flags&flagFrozen != 0 {
			s.frozen.setFrozen(row.key, true)
		}
	}
}

// FrozenRevision returns a number that increases whenever the result of ListFrozen may change.
func (s *Shard) FrozenRevision() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.frozen.revision
}

// ListFrozen returns the frozen accounts, in no order.
func (s *Shard) ListFrozen() []payword.AccountID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.frozen.accounts))
}
