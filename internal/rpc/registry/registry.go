// Package registry tells the brokers which gateway hosts exist, and tells the hosts about each
// other and about rollout orders. Each host sends heartbeats to every broker, which answers
// with notices. None of this needs a quorum, and no request depends on it.
package registry

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/novellastream/chunkpay/internal/config"
)

// Protocol is the ALPN name of the heartbeats, each of which is one line of JSON.
const Protocol = "chunkpay-registry-1"

const (
	heartbeatInterval = 5 * time.Second
	// Retention is how long a host is listed after its last heartbeat.
	Retention = time.Hour

	maxHeartbeatSize = 2 << 10
	maxNameLength    = 253
	maxHostCount     = 4096
)

// Host is one `chunkpay gateway` command.
type Host struct {
	// ID is that of the host's certificate, which is 0 in the pool.
	ID   uint16 `json:"id"`
	Name string `json:"name"`
	// AdminAddress identifies the host.
	AdminAddress string `json:"admin_address"`
	// Address is where the host accepts viewers.
	Address         string `json:"address,omitempty"`
	Zone            string `json:"zone,omitempty"`
	StartedAtMillis int64  `json:"started_at_ms,omitempty"`
	// Stopped is set after a clean stop or a removal.
	Stopped bool `json:"stopped,omitempty"`
	// SilentMillis is the time since the last heartbeat.
	SilentMillis int64 `json:"silent_ms"`
}

// IsInPool reports whether the host belongs to the pool, and has not stopped.
func (h Host) IsInPool() bool { return h.ID == config.PoolIdentity.ID && !h.Stopped }

type entry struct {
	Host     Host      `json:"host"`
	LastSeen time.Time `json:"last_seen"`
}

// Broker is the part of a broker that exchanges state with the hosts.
type Broker interface {
	// ReceiveOrder takes the token of an auth.RolloutOrder, which has not been verified.
	ReceiveOrder(token string)
	BuildNotice() Notice
}

// Table holds the hosts that one broker has heard. Its zero value is empty, and
// it is safe for concurrent use.
type Table struct {
	mutex   sync.Mutex
	entries map[string]entry
	// savedData belongs to Save.
	savedData []byte
}

// ServeHeartbeats records the heartbeats of the gateway with the given ID, and sends it
// notices, until connection ends or is silent. The caller then closes connection.
func (t *Table) ServeHeartbeats(ctx context.Context, connection net.Conn, id uint16, broker Broker) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startNotices := sync.OnceFunc(func() { go sendNotices(ctx, connection, broker.BuildNotice) })
	// A host that claimed to start in the future would stay first in ListPeers.
	maxStartMillis := time.Now().Add(time.Minute).UnixMilli()
	lines := bufio.NewScanner(connection)
	lines.Buffer(nil, maxHeartbeatSize)
	for connection.SetReadDeadline(time.Now().Add(6*heartbeatInterval)) == nil && lines.Scan() {
		var line heartbeat
		if json.Unmarshal(lines.Bytes(), &line) != nil {
			return
		}
		line.ID, line.AdminAddress, line.Address = id, completeAddress(line.AdminAddress, connection), completeAddress(line.Address, connection)
		if line.AdminAddress == "" || !isDisplayable(line.Name) || !isDisplayable(line.Zone) {
			return
		}
		line.StartedAtMillis = min(line.StartedAtMillis, maxStartMillis)
		t.recordHost(line.Host)
		if line.Order != "" {
			broker.ReceiveOrder(line.Order)
		}
		startNotices()
	}
}

// hostPattern matches IP addresses and DNS names.
var hostPattern = regexp.MustCompile(`^[\w.:-]{0,253}$`)

// isDisplayable reports whether text can be shown in a terminal, and used as a label.
func isDisplayable(text string) bool {
	return len(text) <= maxNameLength && !strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) })
}

// completeAddress replaces an unspecified host by the source of connection. It returns "" for an invalid address.
func completeAddress(address string, connection net.Conn) string {
	name, port, err := net.SplitHostPort(address)
	if _, portErr := strconv.ParseUint(port, 10, 16); err != nil || portErr != nil || len(port) > len("65535") || !hostPattern.MatchString(name) {
		return ""
	}
	if name == "" || net.ParseIP(name).IsUnspecified() {
		name, _, _ = net.SplitHostPort(connection.RemoteAddr().String())
	}
	return net.JoinHostPort(name, port)
}

// RecordStop lists host as stopped until its next heartbeat.
func (t *Table) RecordStop(host Host) {
	host.Stopped = true
	t.recordHost(host)
}

func (t *Table) recordHost(host Host) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[string]entry{}
	}
	if previous, exists := t.entries[host.AdminAddress]; exists && previous.Host.ID != host.ID && !previous.Host.Stopped && time.Since(previous.LastSeen) < 2*heartbeatInterval {
		return // The address belongs to a running host with another certificate.
	} else if !exists {
		if t.removeExpiredLocked(); len(t.entries) >= maxHostCount {
			return
		}
	}
	host.SilentMillis = 0
	t.entries[host.AdminAddress] = entry{host, time.Now()}
}

func (t *Table) removeExpiredLocked() {
	maps.DeleteFunc(t.entries, func(_ string, e entry) bool { return time.Since(e.LastSeen) > Retention })
}

// ListHosts returns the hosts that were heard within Retention.
func (t *Table) ListHosts() (hosts []Host) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpiredLocked()
	for _, e := range t.entries {
		e.Host.SilentMillis = time.Since(e.LastSeen).Milliseconds()
		hosts = append(hosts, e.Host)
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
