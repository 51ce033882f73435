package seed

import "time"

// The limits of a fetchBudget, in bytes.
const (
	initialBudget, maxBudget = 192 << 20, 512 << 20
	budgetPerHour            = 64 << 20
	// uploadsPerFetchedByte uploaded bytes of seeded ranges add one byte to the budget.
	uploadsPerFetchedByte = 3
)

// fetchBudget bounds what the tracker and the list of premieres can make a device fetch, whatever demand viewers
// report: initialBudget, budgetPerHour, and a part of what those ranges have returned.
type fetchBudget struct {
	size       int64
	refilledAt time.Time
}

func newFetchBudget(now time.Time) fetchBudget { return fetchBudget{initialBudget, now} }

func (b *fetchBudget) getAvailable(now time.Time) int64 {
	b.size = min(b.size+int64(now.Sub(b.refilledAt).Hours()*budgetPerHour), maxBudget)
	b.refilledAt = now
	return b.size
}

func (b *fetchBudget) recordUpload(size int64) { b.size += size / uploadsPerFetchedByte }

func (b *fetchBudget) recordFetch(size int64) { b.size -= size }
