package delivery

import (
	"cmp"
	"slices"

	"github.com/novellastream/chunkpay/internal/ledger/op"
)

const (
	// MaxTitleCount is the limit of AddBounded, because viewers choose the titles that they announce.
	MaxTitleCount = 20_000
	// evictedTitleCount is how many rows a full table frees at once. A new title therefore cannot be
	// evicted until that many further titles have been added.
	evictedTitleCount = MaxTitleCount / 8
)

// Table sums deliveries by title. The zero value is empty.
type Table struct {
	// Rows must not be modified by callers.
	Rows    []op.Delivery
	indexes map[string]int
}

// Add adds each of deliveries to the row of its title, without a limit on the rows.
func (t *Table) Add(deliveries ...op.Delivery) {
	if t.indexes == nil {
		t.indexes = map[string]int{}
	}
	for _, delivery := range deliveries {
		if index, found := t.indexes[delivery.Title]; found {
			t.Rows[index].PeerKiB += delivery.PeerKiB
			t.Rows[index].OriginKiB += delivery.OriginKiB
		} else {
			t.indexes[delivery.Title], t.Rows = len(t.Rows), append(t.Rows, delivery)
		}
	}
}

// AddBounded is Add for at most MaxTitleCount rows. A new title always gets a row: a full
// table first sums its smallest rows under the title "".
func (t *Table) AddBounded(delivery op.Delivery) {
	if !t.HasCapacity(delivery.Title) {
		t.evictSmallestRows()
	}
	t.Add(delivery)
}

// HasCapacity reports whether AddBounded can add title without evicting a row.
func (t *Table) HasCapacity(title string) bool {
	if len(t.Rows) < MaxTitleCount {
		return true
	}
	_, found := t.indexes[title]
	return found
}

// evictSmallestRows depends only on Rows, so all replicas evict the same rows.
func (t *Table) evictSmallestRows() {
	rows := slices.SortedStableFunc(slices.Values(t.Rows), func(a, b op.Delivery) int {
		return cmp.Compare(a.PeerKiB+a.OriginKiB, b.PeerKiB+b.OriginKiB)
	})
	for index := range evictedTitleCount {
		rows[index].Title = ""
	}
	*t = Table{}
	t.Add(rows...)
}
