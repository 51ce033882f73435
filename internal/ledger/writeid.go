package ledger

import (
	"cmp"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// A caller that repeats a write after an unknown outcome cannot tell whether its own attempt or an
// earlier call used the reference. The shard therefore records the op.WriteID of each recent write
// that took effect. See journal/decisions/write-ids.md.
//
// Any attempt may also arrive late, after the caller's next write. From op.Version4, the shard
// therefore stores each outcome that a reference does not already fix, and executes no further copy.

const (
	// minWriteGroupCount is the number of the latest rows that a recentTable always holds.
	minWriteGroupCount = 1 << 15
	// From op.Version4, it also holds those of the last writeRetention of serving time, up to maxWriteGroupCount.
	maxWriteGroupCount = 1 << 18
	writeRetention     = 24 * time.Hour
)

// recentTable drops its previous rows when its current ones are numerous and old enough.
type recentTable[Value any] struct {
	referenceTable[Value]
	// rotatedAt is the serving time at which it last did so, from op.Version4.
	rotatedAt time.Duration
}

func (t *recentTable[Value]) storeRow(s *Shard, key Reference, value Value) {
	t.setRow(&s.versions, key, value)
	switch rowCount := t.current.rowCount; {
	case rowCount < minWriteGroupCount:
	case s.version < op.Version4:
		t.referenceTable = referenceTable[Value]{previous: t.current}
	case rowCount >= maxWriteGroupCount || s.servingTime-t.rotatedAt >= writeRetention:
		t.referenceTable = referenceTable[Value]{previous: t.current}
		t.rotatedAt = s.servingTime
	}
}

// writeGroup has one bit for each op.WriteID.Index. It is keyed by op.WriteID.Group.
type writeGroup [op.WritesPerGroup / 8]uint8

func (g *writeGroup) addIndex(index uint8) { g[index/8] |= 1 << (index % 8) }

func (g *writeGroup) hasIndex(index uint8) bool { return g[index/8]&(1<<(index%8)) != 0 }

// appliedGroup has the writes with op.StoreAllOutcomes that took effect. It is keyed by op.WriteScope.Group.
type appliedGroup struct {
	// firstEntryNumber is the shard's entry count after the first of them.
	firstEntryNumber uint64
	writes           writeGroup
}

// refusal is keyed by buildRefusalKey.
type refusal struct {
	// entryNumber is the shard's entry count after the refused write.
	entryNumber uint64
	code        protocol.Code
	_           [7]uint8
}

func buildRefusalKey(group Reference, index uint8) Reference {
	group[0] ^= index
	return group
}

func init() {
	registerHandler((*Shard).setWriteID)
	registerHandler((*Shard).setWriteScope)
	registerHandler((*Shard).getEntryCount)
	registerHandler((*Shard).decideWrite)
	registerHandler((*Shard).getWriteOutcome)
}

func (s *Shard) setWriteID(change *op.SetWriteID, _ *Result) protocol.Code {
	s.writeID = change.WriteID
	s.writeScope = op.WriteScope{Group: change.Group}
	return protocol.CodeOK
}

func (s *Shard) setWriteScope(change *op.SetWriteScope, _ *Result) protocol.Code {
	s.writeScope = change.WriteScope
	return protocol.CodeOK
}

func (s *Shard) getEntryCount(_ *op.GetEntryCount, result *Result) protocol.Code {
	result.Number = s.entryCount
	result.Amount = int64(s.earlierAccountCount)
	return protocol.CodeOK
}

// decideWrite only supplies the code that executeWriteOnce stores.
func (*Shard) decideWrite(decision *op.DecideWrite, _ *Result) protocol.Code { return decision.Code }

func (s *Shard) getWriteOutcome(read *op.GetWriteOutcome, result *Result) protocol.Code {
	scope := op.WriteScope{Group: read.ID.Group}
	applied := s.readAppliedGroup(scope)
	result.Duplicate = applied.writes.hasIndex(read.ID.Index)
	return s.readRefusal(scope, read.ID.Index)
}

// readAppliedGroup returns an empty group if the stored one began before scope, and so belongs to an earlier call.
func (s *state) readAppliedGroup(scope op.WriteScope) appliedGroup {
	if stored, _ := s.appliedWrites.findInMemory(scope.Group); stored.firstEntryNumber > scope.EntryCount {
		return stored
	}
	return appliedGroup{firstEntryNumber: s.entryCount + 1}
}

// readRefusal returns protocol.CodeOK unless the write at index has been refused within scope.
func (s *state) readRefusal(scope op.WriteScope, index uint8) protocol.Code {
	if stored, _ := s.refusedWrites.findInMemory(buildRefusalKey(scope.Group, index)); stored.entryNumber > scope.EntryCount {
		return stored.code
	}
	return protocol.CodeOK
}

// mayFollowOwnRepeat reports whether an equal write was decided between the two entry counts of scope.
func (s *state) mayFollowOwnRepeat(scope op.WriteScope, index uint8) bool {
	applied, _ := s.appliedWrites.findInMemory(scope.Group)
	refused, _ := s.refusedWrites.findInMemory(buildRefusalKey(scope.Group, index))
	isBetween := func(entryNumber uint64) bool {
		return scope.EarlierEntryCount < entryNumber && entryNumber <= scope.EntryCount
	}
	return isBetween(applied.firstEntryNumber) || isBetween(refused.entryNumber)
}

// hasStoredOutcome reports whether executeWriteOnce would skip the operation of request.
func (s *state) hasStoredOutcome(request *op.Request) bool {
	scope, index := cmp.Or(request.WriteScope, op.WriteScope{Group: request.WriteID.Group}), request.WriteID.Index
	applied := s.readAppliedGroup(scope)
	return request.Operation.Definition().Outcomes == op.StoreAllOutcomes && applied.writes.hasIndex(index) || s.readRefusal(scope, index) != protocol.CodeOK
}

// executeWriteOnce executes operation, unless the outcome of another copy is stored.
func (s *Shard) executeWriteOnce(operation op.Operation, result *Result) protocol.Code {
	definition, scope, index := operation.Definition(), s.writeScope, s.writeID.Index
	applied, storesSuccess := s.readAppliedGroup(scope), definition.Outcomes == op.StoreAllOutcomes
	if storesSuccess && applied.writes.hasIndex(index) {
		return protocol.CodeOK
	}
	if code := s.readRefusal(scope, index); code != protocol.CodeOK {
		if referenced, isReferenced := operation.(op.Referenced); isReferenced && scope.Group != s.writeID.Group {
			// Without a call ID, this may be a new call, which must learn that another has used the reference since.
			if _, found, lookupCode := s.deposits.findRow(s, op.ReferenceKey{Table: op.TableDeposits, Reference: referenced.GetReference()}); found {
				return handlers[definition.Kind](s, operation, result)
			} else if lookupCode != protocol.CodeOK {
				return lookupCode
			}
		}
		return code
	}
	if s.mayFollowOwnRepeat(scope, index) {
		return protocol.CodeUnavailable
	}
	code := handlers[definition.Kind](s, operation, result)
	if code == protocol.CodeOK && storesSuccess {
		applied.writes.addIndex(index)
		s.appliedWrites.storeRow(s, scope.Group, applied)
	} else if code != protocol.CodeOK && code != op.CodeNeedsQuota && !code.Retryable() {
		s.refusedWrites.storeRow(s, buildRefusalKey(scope.Group, index), refusal{entryNumber: s.entryCount + 1, code: code})
	}
	return code
}

// recordWrite records that the current operation takes effect.
func (s *Shard) recordWrite() {
	if s.writeID == (op.WriteID{}) {
		return
	}
	group, _ := s.writes.findInMemory(s.writeID.Group)
	group.addIndex(s.writeID.Index)
	s.writes.storeRow(s, s.writeID.Group, group)
}

// isWriteRecorded reports whether an earlier attempt of the current operation's call took effect.
func (s *Shard) isWriteRecorded() bool {
	group, _ := s.writes.findInMemory(s.writeID.Group)
	return group.hasIndex(s.writeID.Index)
}
