package ledger

import (
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/payword"
)

// EventFrozen and EventUnfrozen change no balance. They exist from op.Version5.
const (
	EventFrozen   EventKind = "frozen"
	EventUnfrozen EventKind = "unfrozen"
)

// emitFreeze passes the reason on as the note of an event, so that it is in no snapshot of the ledger, and an
// erasure reaches it. An archive finds each note by its event's reference, for which the write's ID stands in.
func (s *Shard) emitFreeze(freeze *op.SetFrozen) {
	if s.version < op.Version5 {
		return
	}
	event := Event{Kind: EventUnfrozen, Account: freeze.Account, Operator: s.operator, Note: s.text}
	if freeze.Frozen {
		event.Kind = EventFrozen
	}
	event.Reference = buildRefusalKey(s.writeID.Group, s.writeID.Index)
	s.emitAccountEvent(event)
}

// frozenIndex holds the IDs of the accounts with flagFrozen. It is derived from the
// accounts, so it is in neither a snapshot nor the state hash.
type frozenIndex struct {
	// sorted is replaced, never modified.
	sorted []payword.AccountID
	// changes has the new flag of each account that has changed since sorted was built.
	// A series of freezes would take quadratic time if each one were inserted into sorted.
	changes map[payword.AccountID]bool
	// digest is the XOR of the hashes of the frozen IDs, so it depends on no order.
	digest [sha256.Size]byte
}

// recordChange must be called only if the flag of id has changed.
func (f *frozenIndex) recordChange(id payword.AccountID, isFrozen bool) {
	if f.changes == nil {
		f.changes = make(map[payword.AccountID]bool)
	}
	f.changes[id] = isFrozen
	hash := sha256.Sum256(id[:])
	subtle.XORBytes(f.digest[:], f.digest[:], hash[:])
}

// mergeChanges moves changes into sorted.
func (f *frozenIndex) mergeChanges() {
	merged, rest := make([]payword.AccountID, 0, len(f.sorted)+len(f.changes)), f.sorted
	for _, id := range slices.SortedFunc(maps.Keys(f.changes), payword.AccountID.Compare) {
		index, wasFrozen := slices.BinarySearchFunc(rest, id, payword.AccountID.Compare)
		merged = append(merged, rest[:index]...)
		rest = rest[index:]
		if wasFrozen {
			rest = rest[1:]
		}
		if f.changes[id] {
			merged = append(merged, id)
		}
	}
	f.sorted = append(merged, rest...)
	f.changes = nil
}

// replaceState installs replacement, and derives the frozen accounts from it.
func (s *Shard) replaceState(replacement *state) {
	s.state = *replacement
	s.frozen = frozenIndex{}
	for index := range s.accounts.rowCount {
		if row := s.accounts.readRow(index); row.value.flags&flagFrozen != 0 {
			s.frozen.recordChange(row.key, true)
		}
	}
}

// ListFrozen returns the frozen accounts in ascending order, and a digest that depends only on them.
// Callers do not modify accounts.
func (s *Shard) ListFrozen() (accounts []payword.AccountID, digest []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.frozen.changes) > 0 {
		s.frozen.mergeChanges()
	}
	return s.frozen.sorted, slices.Clone(s.frozen.digest[:])
}
