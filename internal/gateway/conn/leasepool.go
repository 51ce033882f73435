package conn

import (
	"container/list"
	"net/netip"
	"sync"
	"time"
)

// maxLeaseWait is the wait after which a client is likely to time out before its
// login completes.
const maxLeaseWait = 6 * time.Second

// maxFIFOWait is the wait of the oldest connection up to which a pool serves in order of arrival.
const maxFIFOWait = time.Second

// leasePool bounds the memory of connections that have no login. A connection has a
// goroutine and buffers only while it holds a lease. The others wait here, rather than
// in the kernel's short backlog, whose overflow costs a client seconds.
//
// In a lasting overload, the newest waiting connection is served first. A queue would
// serve each client just as it times out, so that every handshake would be wasted.
type leasePool struct {
	capacity int
	// minLeaseTime is the age at which a holder is evicted if another connection waits.
	minLeaseTime time.Duration
	// serve is called for each new holder, one at a time.
	serve func(*acceptedConn)
	// released signals the end of a lease.
	released chan struct{}

	mutex sync.Mutex
	// waiting and holders are ordered by their connections' queuedAt and leasedAt.
	waiting []*acceptedConn
	holders list.List
	// draining is true while a goroutine runs grantLeases.
	draining bool
}

// lease is the position of a connection in a leasePool, whose mutex guards it.
type lease struct {
	queuedAt, leasedAt time.Time
	// element is nil unless the connection is a holder.
	element *list.Element
}

func newLeasePool(capacity int, minLeaseTime time.Duration, serve func(*acceptedConn)) *leasePool {
	return &leasePool{capacity: capacity, minLeaseTime: minLeaseTime, serve: serve, released: make(chan struct{}, 1)}
}

// enqueue adds a connection that holds no lease.
func (p *leasePool) enqueue(c *acceptedConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.pool.Store(p)
	c.lease.queuedAt = time.Now()
	p.waiting = append(p.waiting, c)
	if !p.draining {
		p.draining = true
		go p.grantLeases()
	}
}

// release ends the lease of c, and reports whether c held one.
func (p *leasePool) release(c *acceptedConn) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.pool.Load() != p || c.lease.element == nil {
		return false
	}
	p.holders.Remove(c.lease.element)
	c.lease.element = nil
	select {
	case p.released <- struct{}{}:
	default:
	}
	return true
}

// countWaiters returns the number of waiting connections, or 0 if they have fewer than
// minSourceCount sources.
func (p *leasePool) countWaiters(minSourceCount int) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sources := map[netip.Addr]struct{}{}
	for _, c := range p.waiting {
		if sources[c.source] = struct{}{}; len(sources) >= minSourceCount {
			return len(p.waiting)
		}
	}
	return 0
}

// evictOldestWaiter closes the connection that has waited longest, and reports whether there was one.
func (p *leasePool) evictOldestWaiter() bool {
	var oldest *acceptedConn
	p.mutex.Lock()
	if len(p.waiting) > 0 {
		oldest = p.removeOldestWaiterLocked()
	}
	p.mutex.Unlock()
	if oldest != nil {
		oldest.evict()
	}
	return oldest != nil
}

// evictOldestHolder closes the connection that has held its lease longest, unless its source is
// exemptSource, and reports whether it has.
func (p *leasePool) evictOldestHolder(exemptSource netip.Addr) bool {
	var oldest *acceptedConn
	p.mutex.Lock()
	if front := p.holders.Front(); front != nil {
		oldest = front.Value.(*acceptedConn)
	}
	p.mutex.Unlock()
	// release fails if the holder has just logged in.
	if oldest == nil || oldest.source == exemptSource || !p.release(oldest) {
		return false
	}
	oldest.evict()
	return true
}

func (p *leasePool) removeOldestWaiterLocked() *acceptedConn {
	oldest := p.waiting[0]
	p.waiting[0], p.waiting = nil, p.waiting[1:]
	return oldest
}

// grantLeases returns when no connection waits.
func (p *leasePool) grantLeases() {
	for {
		switch granted, evicted, delay := p.findNextStep(time.Now()); {
		case granted != nil && time.Since(granted.lease.queuedAt) >= maxFIFOWait && hasPeerClosed(granted.Conn):
			granted.Close() // Its client has timed out, or has connected elsewhere.
		case granted != nil:
			p.serve(granted)
		case evicted != nil:
			evicted.evict()
		case delay == 0:
			return
		default:
			select {
			case <-p.released:
			case <-time.After(delay):
			}
		}
	}
}

// findNextStep sets at most one of its results. With none, the draining has ended.
func (p *leasePool) findNextStep(now time.Time) (granted, evicted *acceptedConn, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch lastIndex := len(p.waiting) - 1; {
	case lastIndex < 0:
		p.waiting, p.draining = nil, false
	case now.Sub(p.waiting[0].lease.queuedAt) > maxLeaseWait:
		evicted = p.removeOldestWaiterLocked()
	case p.holders.Len() < p.capacity:
		if now.Sub(p.waiting[0].lease.queuedAt) < maxFIFOWait {
			granted = p.removeOldestWaiterLocked()
		} else {
			granted = p.waiting[lastIndex]
			p.waiting[lastIndex], p.waiting = nil, p.waiting[:lastIndex]
		}
		granted.lease.leasedAt, granted.lease.element = now, p.holders.PushBack(granted)
	default:
		oldest := p.holders.Front().Value.(*acceptedConn)
		if delay = max(p.minLeaseTime-now.Sub(oldest.lease.leasedAt), 0); delay == 0 {
			evicted, oldest.lease.element = p.holders.Remove(oldest.lease.element).(*acceptedConn), nil
		}
	}
	return granted, evicted, delay
}
