package conn

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/novellastream/chunkpay/protocol"
)

// admissionInterval is the time between two batches from an admissionQueue.
const admissionInterval = 50 * time.Millisecond

// admissionQueue admits viewers through a token bucket. A waiting connection costs no packet and no CPU, whereas a
// refused one would spend its packets again. It is safe for concurrent use.
type admissionQueue struct {
	// getRate returns the connections to admit in a second, or 0 for no limit.
	getRate       func() float64
	admit, refuse func(*acceptedConn)

	bucket rate.Limiter

	mutex sync.Mutex
	// waiting is ordered by its connections' queuedAt.
	waiting []*acceptedConn
	// draining is true while a goroutine runs admitBatches.
	draining bool
}

// takeToken reports whether the rate allows another connection now.
func (q *admissionQueue) takeToken() bool {
	limit := rate.Limit(q.getRate())
	if limit == 0 {
		return true
	}
	if limit != q.bucket.Limit() {
		q.bucket.SetLimit(limit)
		// The bucket holds a quarter of a second, so a late batch loses no token.
		q.bucket.SetBurst(int(limit/4) + 2)
	}
	return q.bucket.Allow()
}

func (q *admissionQueue) enqueue(c *acceptedConn) {
	if q.takeToken() {
		q.admit(c)
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	c.lease.queuedAt = time.Now()
	q.waiting = append(q.waiting, c)
	if !q.draining {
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
	for q.continueDraining() {
		time.Sleep(admissionInterval)
		for q.evictOldestWaiter(protocol.AdmissionTimeout) {
			continue
		}
		for q.countWaiters() > 0 && q.takeToken() {
			q.admitNewestWaiter()
		}
	}
}

// admitNewestWaiter skips the connections whose clients have given up.
func (q *admissionQueue) admitNewestWaiter() {
	for c := q.takeNewestWaiter(); c != nil; c = q.takeNewestWaiter() {
		if !hasPeerClosed(c.Conn) {
			q.admit(c)
			return
		}
		q.refuse(c)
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
