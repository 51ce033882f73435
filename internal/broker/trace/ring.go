package trace

import (
	"sync"
	"time"

	"github.com/novellastream/chunkpay/payword"
)

// recordsPerPage bounds the time for which a search holds the lock of a ring.
const recordsPerPage = 1 << 12

// ring holds the latest records. It allocates a page when it first needs it.
type ring struct {
	mutex sync.Mutex
	pages []*[recordsPerPage]Record
	// count is the number of records that were ever added.
	count uint64
}

func (r *ring) getCapacity() uint64 { return uint64(len(r.pages)) * recordsPerPage }

func (r *ring) add(records []Record) {
	if len(records) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(records) > 0 {
		page := &r.pages[r.count/recordsPerPage%uint64(len(r.pages))]
		if *page == nil {
			*page = new([recordsPerPage]Record)
		}
		copiedCount := copy((*page)[r.count%recordsPerPage:], records)
		records = records[copiedCount:]
		r.count += uint64(copiedCount)
	}
}

// findRecords returns the last records of payee, at most limit and the newest first. If earlier ones may have
// been overwritten or left out, completeSince is the time from which none was.
func (r *ring) findRecords(payee payword.AccountID, limit int) (found []Record, completeSince time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldestSeconds := uint32(time.Now().Unix())
	for end := r.count; end > 0; end-- {
		if end%recordsPerPage == 0 {
			// Payments add their records meanwhile.
			r.mutex.Unlock()
			r.mutex.Lock() //nolint:staticcheck // The lock is released only to admit writers.
		}
		index := end - 1
		if r.count-index > r.getCapacity() || len(found) == limit {
			return found, time.Unix(int64(oldestSeconds)+1, 0)
		}
		record := &r.pages[index/recordsPerPage%uint64(len(r.pages))][index%recordsPerPage]
		oldestSeconds = record.UnixSeconds
		if record.Payee == payee {
			found = append(found, *record)
		}
	}
	return found, time.Time{}
}
