package ledger

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/protocol"
)

// References deduplicate without a time limit, so from op.Version2 their rows
// leave memory. When the current tables are full, they become immutable files, the
// spills, of which the state keeps only the checksums. A broker looks a reference up
// in those files before it sends the operation, and the answer enters the log as an
// op.SpillLookup. The previous tables stay in memory until the next spill, so an answer
// remains valid while one spill happens. See journal/decisions/reference-spills.md.

// SpillRowCount is the size at which the current tables spill. It decides the
// state, so only a new version may change it.
const SpillRowCount = 1 << 15

// EventSpilled is no movement. Its Note is the file of the spill whose index is Amount.
const EventSpilled EventKind = "spilled"

// Spill identifies a file: one byte with its op.ReferenceTable, then that table's rows.
type Spill struct {
	// Checksum is seeded with that of the previous spill.
	Checksum   uint64
	TimeMillis int64
	// IsLost is set by a restore that lacks the file.
	IsLost bool
}

// referenceTable holds the rows of the spills from state.evictedSpillCount on, and all later ones.
type referenceTable[Value any] struct{ current, previous keyedTable[Value] }

// spillState is the part of the state that describes the spills.
type spillState struct {
	// spills is append-only.
	spills []Spill
	// evictedSpillCount is the number of spills whose rows are not in memory.
	evictedSpillCount uint32
}

func (s *spillState) transcodeSpills(c *codec.Codec) {
	for index := range codec.List(c, "spills", &s.spills, math.MaxInt32) {
		spill := &s.spills[index]
		c.Uint64(&spill.Checksum)
		c.Int64(&spill.TimeMillis)
		c.Bool(&spill.IsLost)
	}
	c.Uint32(&s.evictedSpillCount)
}

func init() { registerHandler((*Shard).acceptSpillLookup) }

func (s *Shard) acceptSpillLookup(lookup *op.SpillLookup, _ *Result) protocol.Code {
	s.lookup = lookup
	return protocol.CodeOK
}

// findRow returns the latest value of key. It fails with protocol.CodeUnavailable if
// that may be in a spill that the entry has not recalled.
func (t *referenceTable[Value]) findRow(s *Shard, key op.ReferenceKey) (value Value, found bool, code protocol.Code) {
	value, found = t.findInMemory(key.Reference)
	if found || s.evictedSpillCount == 0 {
		return value, found, protocol.CodeOK
	}
	lookup := s.lookup
	if lookup == nil || lookup.Key != key || lookup.SpillCount < s.evictedSpillCount ||
		int(lookup.SpillCount) > len(s.spills) || lookup.Checksum != s.spills[lookup.SpillCount-1].Checksum {
		return value, false, protocol.CodeUnavailable
	}
	if len(lookup.Row) == 0 {
		return value, false, protocol.CodeOK
	}
	if len(lookup.Row) != int(unsafe.Sizeof(value)) {
		return value, false, protocol.CodeUnavailable
	}
	return decodeRow[Value](lookup.Row), true, protocol.CodeOK
}

func decodeRow[Value any](data []byte) Value {
	var rows [1]Value
	copy(codec.ViewBytes(rows[:]), data)
	return rows[0]
}

func (t *referenceTable[Value]) findInMemory(reference Reference) (value Value, found bool) {
	for _, table := range [...]*keyedTable[Value]{&t.current, &t.previous} {
		if index, found := table.findRow((*[16]byte)(&reference)); found {
			return table.readRow(index).value, true
		}
	}
	return value, false
}

// setRow supersedes any earlier value of reference.
func (t *referenceTable[Value]) setRow(v *versions, reference Reference, value Value) {
	index, found := t.current.findRow((*[16]byte)(&reference))
	if !found {
		index = t.current.insertRow(v, (*[16]byte)(&reference))
	}
	t.current.editRow(v, index).value = value
}

// cloneRows returns a table for a snapshot, which shares the pages of t and has no index.
func (t *referenceTable[Value]) cloneRows() referenceTable[Value] {
	return referenceTable[Value]{keyedTable[Value]{table: t.current.clone()}, keyedTable[Value]{table: t.previous.clone()}}
}

func (t *referenceTable[Value]) rebuildIndex() {
	t.current.rebuildIndex()
	t.previous.rebuildIndex()
}

// listRows yields the rows in memory.
func (t *referenceTable[Value]) listRows() iter.Seq[*keyedRow[Value]] {
	return func(yield func(*keyedRow[Value]) bool) {
		for _, table := range [...]*keyedTable[Value]{&t.previous, &t.current} {
			for index := range table.rowCount {
				if !yield(table.readRow(index)) {
					return
				}
			}
		}
	}
}

// spillIfFull runs at the end of each entry.
func (s *Shard) spillIfFull() {
	if s.version < op.Version2 || s.deposits.current.rowCount+s.claims.current.rowCount < SpillRowCount {
		return
	}
	s.evictedSpillCount = uint32(len(s.spills))
	s.deposits.spill(s, op.TableDeposits)
	s.claims.spill(s, op.TableClaims)
	billing{s}.spillBatchRows()
}

func (t *referenceTable[Value]) spill(s *Shard, name op.ReferenceTable) {
	writeSpills(s, name, &t.current.table)
	t.previous = t.current
	t.current = keyedTable[Value]{}
}

// writeSpills emits no file for an empty table, and several for the large tables of an upgraded shard.
func writeSpills[Row any](s *Shard, name op.ReferenceTable, t *table[Row]) {
	const pagesPerFile = 2 * SpillRowCount / rowsPerPage
	for first := 0; first < len(t.pages); first += pagesPerFile {
		pageSize := len(codec.ViewBytes(t.pages[first].rows))
		file := append(make([]byte, 0, 1+pageSize*min(pagesPerFile, len(t.pages)-first)), byte(name))
		for index := first; index < min(first+pagesPerFile, len(t.pages)); index++ {
			file = append(file, codec.ViewBytes(t.pages[index].rows[:t.countRowsInPage(index)])...)
		}
		s.spills = append(s.spills, Spill{Checksum: hashSpill(s.spills, len(s.spills), file), TimeMillis: s.entry.wallMillis})
		s.emitEvent(s.observer, Event{Kind: EventSpilled, Amount: int64(len(s.spills) - 1), Note: file})
	}
}

func hashSpill(spills []Spill, index int, file []byte) uint64 {
	if index == 0 {
		return xxh3.Hash(file)
	}
	return xxh3.HashSeed(file, spills[index-1].Checksum)
}

// VerifySpill returns an error unless file is that of spills[index].
func VerifySpill(spills []Spill, index int, file []byte) error {
	if checksum := hashSpill(spills, index, file); checksum != spills[index].Checksum {
		return fmt.Errorf("checksum is %016x, expected %016x", checksum, spills[index].Checksum)
	}
	return nil
}

// ListSpilledRows yields the keys and the values for op.SpillLookup.Row of a verified file.
func ListSpilledRows(file []byte) iter.Seq2[op.ReferenceKey, []byte] {
	return func(yield func(op.ReferenceKey, []byte) bool) {
		table, size := op.ReferenceTable(file[0]), unsafe.Sizeof(keyedRow[depositRecord]{})
		switch table {
		case op.TableDeposits:
		case op.TableClaims:
			size = unsafe.Sizeof(keyedRow[referenceClaim]{})
		case op.TableBatchRows:
			return // No operation looks these up.
		}
		for row := range slices.Chunk(file[1:], int(size)) {
			if !yield(op.ReferenceKey{Table: table, Reference: Reference(row)}, row[len(Reference{}):]) {
				return
			}
		}
	}
}

// ListSpills returns all spills, which the caller must not modify.
func (s *Shard) ListSpills() []Spill {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clip(s.spills)
}

// MarkSpillLost makes the shard forget the references of a spill. It is not a log
// entry: a restore calls it before it writes the shard's snapshot.
func (s *Shard) MarkSpillLost(index int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spills = slices.Clone(s.spills)
	s.spills[index].IsLost = true
}

// ReclaimReferences claims the references of source's deposits again: those in
// memory, and those in the verified spill files. A reference is claimed on its own
// shard, whose history may end before the deposit. Calls for different sources may be concurrent.
func ReclaimReferences(shards []*Shard, source *Shard, files [][]byte) {
	reclaim := func(reference Reference, record *depositRecord) {
		destination := shards[reference.Shard(source.shardCount)]
		destination.mutex.Lock()
		defer destination.mutex.Unlock()
		if _, found := destination.claims.findInMemory(reference); !found {
			destination.claims.setRow(&destination.versions, reference, newReferenceClaim(source.accounts.readRow(record.accountIndex).key))
		}
	}
	for row := range source.deposits.listRows() {
		reclaim(row.key, &row.value)
	}
	for _, file := range files {
		for key, value := range ListSpilledRows(file) {
			if key.Table == op.TableDeposits {
				reclaim(key.Reference, new(decodeRow[depositRecord](value)))
			}
		}
	}
}
