// Package registry tells the brokers which gateway hosts exist, for monitoring.
// Each host sends heartbeats to every broker, and a broker keeps them in memory.
// No request depends on the registry.
package registry

import (
	"bufio"
	"cmp"
	"encoding/json"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
)

// Protocol is the ALPN name of the heartbeats, each of which is one line of JSON.
const Protocol = "chunkpay-registry-1"

const (
	heartbeatInterval = 5 * time.Second
	// Retention is how long a host is listed after its last heartbeat.
	Retention = time.Hour

	maxHeartbeatSize = 1 << 10
	maxHostCount     = 4096
)

// Host is one `chunkpay gateway` command.
type Host struct {
	// ID is that of the host's certificate, which is 0 in the pool.
	ID   uint16 `json:"id"`
	Name string `json:"name"`
	// AdminAddress identifies the host.
	AdminAddress string `json:"admin_address"`
	// Stopped is set after a clean stop.
	Stopped bool `json:"stopped,omitempty"`
	// SilentMillis is the time since the last heartbeat.
	SilentMillis int64 `json:"silent_ms"`
}

// IsInPool reports whether the host belongs to the pool, and has not stopped.
func (h Host) IsInPool() bool { return h.ID == config.PoolIdentity.ID && !h.Stopped }

type entry struct {
	host     Host
	lastSeen time.Time
}

// Table holds the hosts that one broker has heard. Its zero value is empty, and
// it is safe for concurrent use.
type Table struct {
	mutex   sync.Mutex
	entries map[string]entry
}

// ServeHeartbeats records the heartbeats of the gateway with the given ID, until
// connection ends or is silent.
func (t *Table) ServeHeartbeats(connection net.Conn, id uint16) {
	lines := bufio.NewScanner(connection)
	lines.Buffer(nil, maxHeartbeatSize)
	for connection.SetReadDeadline(time.Now().Add(6*heartbeatInterval)) == nil && lines.Scan() {
		var host Host
		if json.Unmarshal(lines.Bytes(), &host) != nil {
			return
		}
		name, port, err := net.SplitHostPort(host.AdminAddress)
		if err != nil {
			return
		}
		if name == "" || net.ParseIP(name).IsUnspecified() {
			name, _, _ = net.SplitHostPort(connection.RemoteAddr().String())
		}
		host.ID, host.AdminAddress = id, net.JoinHostPort(name, port)
		t.recordHost(host)
	}
}

func (t *Table) recordHost(host Host) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[string]entry{}
	}
	if _, exists := t.entries[host.AdminAddress]; !exists {
		if t.removeExpiredLocked(); len(t.entries) >= maxHostCount {
			return
		}
	}
	t.entries[host.AdminAddress] = entry{host, time.Now()}
}

func (t *Table) removeExpiredLocked() {
	maps.DeleteFunc(t.entries, func(_ string, e entry) bool { return time.Since(e.lastSeen) > Retention })
}

// ListHosts returns the hosts that were heard within Retention.
func (t *Table) ListHosts() (hosts []Host) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked()
	for _, e := range t.entries {
		e.host.SilentMillis = time.Since(e.lastSeen).Milliseconds()
		hosts = append(hosts, e.host)
	}
	return hosts
}

// MergeHosts returns the latest record of each host in hosts, ordered by address.
func MergeHosts(hosts []Host) []Host {
	slices.SortFunc(hosts, func(a, b Host) int {
		return cmp.Or(cmp.Compare(a.AdminAddress, b.AdminAddress), cmp.Compare(a.SilentMillis, b.SilentMillis))
	})
	return slices.CompactFunc(hosts, func(a, b Host) bool { return a.AdminAddress == b.AdminAddress })
}
