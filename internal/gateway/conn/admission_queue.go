package conn

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/protocol"
)

// admissionInterval is the time between two batches from an admissionQueue.
const admissionInterval = 100 * time.Millisecond

// admissionQueue applies the admitted share to viewers whose SYN a proxy has accepted, or that no SYN filter has seen.
// A waiting connection costs no packet and no CPU, whereas a refused one would spend its packets again.
// Each second admits the share of those that wait. It is safe for concurrent use.
type admissionQueue struct {
	getShare      func() float64
	admit, refuse func(*acceptedConn)

	mutex sync.Mutex
	// waiting is ordered by its connections' queuedAt.
	waiting []*acceptedConn
	// draining is true while a goroutine runs admitBatches.
	draining bool
}

func (q *admissionQueue) enqueue(c *acceptedConn) {
	if rand.Float64() < q.getShare() {
		q.admit(c)
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	c.lease.queuedAt = time.Now()
	if q.waiting = append(q.waiting, c); !q.draining {
		q.draining = true
		go q.admitBatches()
	}
}

func (q *admissionQueue) countWaiters() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiting)
}

// admitBatches returns when no connection waits.
func (q *admissionQueue) admitBatches() {
	for credit := 0.0; q.continueDraining(); {
		time.Sleep(admissionInterval)
		for q.evictOldestWaiter(protocol.AdmissionTimeout) {
			continue
		}
		if share := q.getShare(); share < 1 {
			credit += share * float64(q.countWaiters()) * admissionInterval.Seconds()
		} else {
			credit = float64(q.countWaiters())
		}
		for ; credit >= 1; credit-- {
			if c := q.takeNewestWaiter(); c != nil && hasPeerClosed(c.Conn) {
				q.refuse(c)
			} else if c != nil {
				q.admit(c)
			}
		}
	}
}

func (q *admissionQueue) continueDraining() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.draining = len(q.waiting) > 0; !q.draining {
		q.waiting = nil
	}
	return q.draining
}

// takeNewestWaiter returns the connection that is the furthest from its client's timeout, or nil.
func (q *admissionQueue) takeNewestWaiter() (newest *acceptedConn) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if lastIndex := len(q.waiting) - 1; lastIndex >= 0 {
		newest, q.waiting[lastIndex], q.waiting = q.waiting[lastIndex], nil, q.waiting[:lastIndex]
	}
	return newest
}

// evictOldestWaiter refuses a connection that has waited for minWait, and reports whether there was one.
func (q *admissionQueue) evictOldestWaiter(minWait time.Duration) bool {
	var oldest *acceptedConn
	q.mutex.Lock()
	if len(q.waiting) > 0 && time.Since(q.waiting[0].lease.queuedAt) >= minWait {
		oldest, q.waiting[0], q.waiting = q.waiting[0], nil, q.waiting[1:]
	}
	q.mutex.Unlock()
	if oldest != nil {
		q.refuse(oldest)
	}
	return oldest != nil
}
