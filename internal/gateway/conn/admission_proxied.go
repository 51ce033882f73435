package conn

import (
	"bytes"
	"net/http"
	"net/netip"
	"sync"

	"github.com/novellastream/chunkpay/protocol"
)

// No SYN from a trusted proxy is dropped, since it may be a health check, and one that ends
// with a reset never even reaches accept. The viewers among those connections wait in the
// admissionQueue, however many they are.
const (
	maxHealthCheckers  = 4096
	tlsHandshakeRecord = 22
)

// sourceSet holds up to maxHealthCheckers addresses. It is safe for concurrent use.
type sourceSet struct {
	mutex   sync.Mutex
	sources map[netip.Addr]bool
}

func (s *sourceSet) addSource(source netip.Addr) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sources == nil {
		s.sources = make(map[netip.Addr]bool)
	}
	if len(s.sources) < maxHealthCheckers {
		s.sources[source] = true
	}
}

// mayContain is true for every source once the set is full.
func (s *sourceSet) mayContain(source netip.Addr) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sources[source] || len(s.sources) == maxHealthCheckers
}

// recordHTTPRequest takes a trusted source for a health checker if it sends any request other
// than a viewer's upgrade or fetch of the directory.
func (l *limitListener) recordHTTPRequest(c *acceptedConn, header []byte) {
	if c.isFromProxy && !bytes.Contains(header, []byte(protocol.BinaryDirectoryPath)) {
		l.healthCheckers.addSource(c.socketSource)
	}
}

// isPrivateViewer reports whether c is being throttled, although it has a trusted source: it
// begins with TLS, without a PROXY header, and its source has sent no health check. It must
// precede readProxyHeader.
func (l *limitListener) isPrivateViewer(c *acceptedConn) bool {
	if !c.isFromProxy || l.admission.getRate() == 0 || l.healthCheckers.mayContain(c.source) {
		return false
	}
	var recordType [1]byte
	peekInput(c.Conn, recordType[:], false, func(int, []byte) bool { return true })
	return recordType[0] == tlsHandshakeRecord
}

// HealthCheckQuery makes a GET of the directory a health check, for a proxy that cannot send HEAD.
const HealthCheckQuery = "health"

// isHealthCheck reports whether a proxy has sent a plain health check, or so far only a PROXY header
// of its own. It follows a readProxyHeader that has named no viewer.
func (l *limitListener) isHealthCheck(c *acceptedConn) bool {
	const headStart, getStart = http.MethodHead + " ", http.MethodGet + " " + protocol.DirectoryPath + "?" + HealthCheckQuery + " "
	return c.isFromProxy && !c.mayHaveProxyHeader && peekInput(c.Conn, make([]byte, len(getStart)), false, func(_ int, input []byte) bool {
		return bytes.HasPrefix(input, []byte(headStart)) || string(input) == getStart || len(input) == 0 && !l.sources.passThroughProxies.contains(c.source)
	})
}

// refuseWaiter closes a connection that is in no lease pool.
func (l *limitListener) refuseWaiter(c *acceptedConn) {
	l.metrics.RefusedConnections.Inc()
	c.Conn.Close()
	l.releaseSlot()
}
