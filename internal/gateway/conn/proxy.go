package conn

import (
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/gateway/proxyheader"
)

const (
	// passThroughMemory is the time for which one login marks its proxy as passing TCP through.
	passThroughMemory   = 10 * time.Minute
	maxPassThroughCount = 1024
)

func containsAddress(networks []netip.Prefix, address net.Addr) bool {
	source := address.(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
	return slices.ContainsFunc(networks, func(prefix netip.Prefix) bool { return prefix.Contains(source) })
}

// selectSource returns the source of a connection from the trusted address proxy, whose first bytes
// name viewer. Only the operator knows whether those bytes are the proxy's or the viewer's own.
func (l *limitListener) selectSource(proxy, viewer net.Addr) netip.Addr {
	if containsAddress(l.forwardingProxies, proxy) {
		return findSource(viewer)
	}
	l.ignoredAddressWarning.Do(func() {
		l.logger.Warn("viewers' addresses from a proxy are ignored; list it in gateway.forwarding_proxies only if it adds the address to every connection", "proxy", proxy)
	})
	return findSource(proxy)
}

var peekBuffers = sync.Pool{New: func() any { return new([proxyheader.MaxSize]byte) }}

// readProxyHeader removes a PROXY header from the start of the input, if there is one, and
// returns the viewer's address that the proxy names, or nil. With block, it waits until the
// read deadline for enough input to decide. Once it has decided, it has no effect.
func (c *acceptedConn) readProxyHeader(block bool) (viewer net.Addr) {
	if !c.mayHaveProxyHeader {
		return nil
	}
	buffer := peekBuffers.Get().(*[proxyheader.MaxSize]byte)
	defer peekBuffers.Put(buffer)
	var header proxyheader.Header
	var status proxyheader.Status
	if c.mayHaveProxyHeader = !peekInput(c.Conn, buffer[:], block, func(_ int, input []byte) bool {
		header, status = proxyheader.Parse(input)
		return status != proxyheader.Incomplete || len(input) == len(buffer)
	}); c.mayHaveProxyHeader {
		return nil
	}
	if status != proxyheader.Complete {
		c.remainingCost.Store(0) // The first Read fails.
		return nil
	}
	c.isPassedThrough.Store(header.IsBareTLS)
	if _, err := io.ReadFull(c.Conn, buffer[:header.Size]); err != nil || !header.Viewer.IsValid() || c.listener.sources.passThroughProxies.contains(c.source) {
		return nil
	}
	if c.isFromForwardingProxy {
		c.viewerAddress = header.Viewer
	}
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(header.Viewer, 0))
}

// passThroughSet holds the proxies through which a viewer has logged in with TLS and no PROXY
// header. Such a proxy adds no header, so one that arrives through it is a viewer's own. Its
// zero value is empty, and it is safe for concurrent use.
type passThroughSet struct {
	mutex      sync.Mutex
	loginTimes map[netip.Addr]time.Time
	prunedAt   time.Time
}

func (s *passThroughSet) recordLogin(proxy netip.Addr) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if s.loginTimes == nil {
		s.loginTimes = make(map[netip.Addr]time.Time)
	}
	if now.Sub(s.prunedAt) > passThroughMemory {
		s.prunedAt = now
		maps.DeleteFunc(s.loginTimes, func(_ netip.Addr, loginTime time.Time) bool { return now.Sub(loginTime) > passThroughMemory })
	}
	if _, exists := s.loginTimes[proxy]; exists || len(s.loginTimes) < maxPassThroughCount {
		s.loginTimes[proxy] = now
	}
}

func (s *passThroughSet) contains(proxy netip.Addr) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.loginTimes[proxy]) < passThroughMemory
}
