package adminserver

import (
	"cmp"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/rpc/router"
)

const (
	minWindowSize, maxWindowSize = 128, 4 * admin.MaxItemsPerRequest
	// The window shrinks after a call that takes slowCallTime, and grows after one below fastCallTime.
	slowCallTime, fastCallTime = router.DefaultTimeout / 2, router.DefaultTimeout / 4
)

// sendWindow limits the operations that one HTTP request has in flight to what the ledger
// answers within the router's timeout. An operation that times out is still applied, so without
// the limit a slow ledger would spend all its time on retries. journal/decisions/bulk-writes.md has the
// measurements. The zero value starts at maxWindowSize. It is safe for concurrent use.
type sendWindow struct {
	mutex sync.Mutex
	// size is 0 until the first call.
	size int
}

func (w *sendWindow) getSize() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.getSizeLocked()
}

func (w *sendWindow) getSizeLocked() int { return cmp.Or(w.size, maxWindowSize) }

// recordCall adjusts the size after a call with operationCount operations has taken duration.
// A call that needs a retry counts as slow.
func (w *sendWindow) recordCall(operationCount int, duration time.Duration, needsRetry bool) {
	if needsRetry {
		duration = max(duration, slowCallTime)
	}
	fittingSize := int(time.Duration(operationCount) * fastCallTime / max(duration, fastCallTime/2))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch size := w.getSizeLocked(); {
	case duration < fastCallTime:
		w.size = min(max(size, fittingSize), maxWindowSize)
	case duration >= slowCallTime && operationCount > minWindowSize:
		w.size = min(size, max(fittingSize, minWindowSize))
	}
}
