package ledger

import (
	"hash/maphash"
	"slices"

	"github.com/novellastream/chunkpay/internal/base/paged"
)

// versions implements copy-on-write. Each page and block records the version
// under which it was allocated, and a snapshot shares all that exist when it is taken.
type versions struct {
	current uint64
	// firstPrivate is the lowest version that no live snapshot shares.
	firstPrivate uint64
}

func (v *versions) isShared(version uint64) bool { return version < v.firstPrivate }

// rowsPerPage keeps the copy of one page near 40 KiB.
const rowsPerPage = 512

// table is an append-only array of rows. Row holds no pointers, so the garbage
// collector skips the pages, and no padding, so a page is its own encoding.
type table[Row any] struct {
	pages    []page[Row]
	rowCount uint32
}

type page[Row any] struct {
	// rows has rowsPerPage elements. It is a slice because the nil check of an
	// array pointer loads the start of the page, which is one more cache miss.
	rows    []Row
	version uint64
}

// readRow returns the row at index, which the caller must not modify.
func (t *table[Row]) readRow(index uint32) *Row {
	return &t.pages[index/rowsPerPage].rows[index%rowsPerPage]
}

// editRow returns the row at index for writing, valid until the next snapshot.
func (t *table[Row]) editRow(v *versions, index uint32) *Row {
	page := &t.pages[index/rowsPerPage]
	if v.isShared(page.version) {
		page.unshare(v)
	}
	return &page.rows[index%rowsPerPage]
}

func (p *page[Row]) unshare(v *versions) {
	p.rows = slices.Clone(p.rows)
	p.version = v.current
}

// appendRow appends a zero row and returns its index.
func (t *table[Row]) appendRow(v *versions) uint32 {
	if t.rowCount%rowsPerPage == 0 {
		t.pages = append(t.pages, page[Row]{rows: paged.MakeWritable[Row](rowsPerPage), version: v.current})
	}
	t.rowCount++
	return t.rowCount - 1
}

// clone returns a table that shares the pages of t.
func (t *table[Row]) clone() table[Row] {
	return table[Row]{pages: slices.Clone(t.pages), rowCount: t.rowCount}
}

type keyedRow[Value any] struct {
	key   [16]byte
	value Value
}

// keyedTable is a table with a hash index on a 16-byte key.
type keyedTable[Value any] struct {
	table[keyedRow[Value]]
	index hashIndex
}

// keySeed is random because a payer chooses the IDs of its payees.
var keySeed = maphash.MakeSeed()

func hashKey(key *[16]byte) uint32 { return uint32(maphash.Bytes(keySeed, key[:])) }

// findRow returns the index of the row with key.
func (t *keyedTable[Value]) findRow(key *[16]byte) (index uint32, found bool) {
	if t.index.segmentCount == 0 {
		return 0, false
	}
	hash := hashKey(key)
	for segment, position := t.index.locateHash(hash); segment[position] != 0; position = segment.advancePosition(position) {
		slot := segment[position]
		if uint32(slot>>32) == hash && t.readRow(uint32(slot)-1).key == *key {
			return uint32(slot) - 1, true
		}
	}
	return 0, false
}

// insertRow appends a row for key, which must be absent, and returns its index.
func (t *keyedTable[Value]) insertRow(v *versions, key *[16]byte) uint32 {
	index := t.appendRow(v)
	t.editRow(v, index).key = *key
	t.index.reserveRows(t.rowCount)
	t.index.insertSlot(t.buildSlot(index))
	return index
}

// ensureValue returns the value of key for writing, and creates it if necessary.
func (t *keyedTable[Value]) ensureValue(v *versions, key *[16]byte) *Value {
	index, found := t.findRow(key)
	if !found {
		index = t.insertRow(v, key)
	}
	return &t.editRow(v, index).value
}

// rebuildIndex derives the index from the rows.
func (t *keyedTable[Value]) rebuildIndex() {
	t.index = hashIndex{}
	t.index.reserveRows(t.rowCount)
	// Hashing a page before inserting it lets the cache misses overlap.
	pending := make([]uint64, 0, rowsPerPage)
	for index := range t.rowCount {
		pending = append(pending, t.buildSlot(index))
		if len(pending) == cap(pending) || index == t.rowCount-1 {
			for _, slot := range pending {
				t.index.insertSlot(slot)
			}
			pending = pending[:0]
		}
	}
}

func (t *keyedTable[Value]) buildSlot(index uint32) uint64 {
	return uint64(hashKey(&t.readRow(index).key))<<32 | uint64(index+1)
}
