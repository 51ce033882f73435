package conn

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxQuietSourceCount is the number of connections without a login above which a
	// source is busy.
	maxQuietSourceCount = 16
	// evictionPeriod is half of the longest time for which an eviction makes its source
	// busy. It exceeds maxLeaseWait, so a source that keeps stalling stays busy.
	evictionPeriod = 10 * time.Second
	// maxEvictedSourceCount bounds the sources that one period records, at about 2 MB.
	maxEvictedSourceCount = 32 << 10
	// ipv6SourceBits is the prefix that one subscriber usually controls.
	ipv6SourceBits = 56
)

// findSource returns the address under which the connections from address are counted.
func findSource(address net.Addr) netip.Addr {
	source := address.(*net.TCPAddr).AddrPort().Addr().Unmap()
	if source.Is6() {
		return netip.PrefixFrom(source, ipv6SourceBits).Masked().Addr()
	}
	return source
}

// sourceTable tells busy sources from quiet ones. Its zero value is ready, and its
// methods are safe for concurrent use.
type sourceTable struct {
	passThroughProxies passThroughSet

	mutex sync.Mutex
	// anonymousCounts holds the number of connections without a login, by source.
	anonymousCounts map[netip.Addr]int
	// totalCount is the sum of anonymousCounts.
	totalCount int
	// evicted holds the sources with an eviction in the period that began at
	// periodStart, and previouslyEvicted those of the period before.
	evicted, previouslyEvicted map[netip.Addr]struct{}
	periodStart                time.Time
}

// addConnection counts a connection without a login, and reports whether source is quiet.
func (t *sourceTable) addConnection(source netip.Addr) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.anonymousCounts == nil {
		t.anonymousCounts = make(map[netip.Addr]int)
	}
	t.anonymousCounts[source]++
	t.totalCount++
	t.advancePeriodLocked()
	_, isEvicted := t.evicted[source]
	_, wasEvicted := t.previouslyEvicted[source]
	return t.anonymousCounts[source] <= maxQuietSourceCount && !isEvicted && !wasEvicted
}

func (t *sourceTable) removeConnection(source netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.totalCount--; t.anonymousCounts[source] > 1 {
		t.anonymousCounts[source]--
	} else {
		delete(t.anonymousCounts, source)
	}
}

// hasConnections reports whether any connection is without a login.
func (t *sourceTable) hasConnections() bool { return t.countConnections() > 0 }

func (t *sourceTable) countConnections() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.totalCount
}

func (t *sourceTable) recordEviction(source netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.advancePeriodLocked(); len(t.evicted) < maxEvictedSourceCount {
		t.evicted[source] = struct{}{}
	}
}

func (t *sourceTable) advancePeriodLocked() {
	age := time.Since(t.periodStart)
	if age < evictionPeriod {
		return
	}
	if t.previouslyEvicted = t.evicted; age >= 2*evictionPeriod {
		t.previouslyEvicted = nil
	}
	t.evicted, t.periodStart = make(map[netip.Addr]struct{}), time.Now().Add(-age%evictionPeriod)
}
