package config

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/base/ratelimit"
)

// MaxGatewayConnections is the limit on GatewaySettings.MaxConnections.
const MaxGatewayConnections = 1 << 20

// maxGatewayDelay keeps the delays of a gateway below the timeouts of clients.
const maxGatewayDelay = 500 * time.Millisecond

// Limits of gateway.reported_networks. Each name is a label of metrics and of stored rows.
const (
	maxReportedNetworkCount = 16
	maxNetworkNameSize      = 64
)

// GatewaySettings is the [gateway] table, which applies to every gateway.
type GatewaySettings struct {
	// MaxConnections lowers the limit that a gateway derives from its open-file limit.
	MaxConnections int `toml:"max_connections"`
	// MaxAccountConnections limits the WebSockets of one account on one gateway.
	MaxAccountConnections int `toml:"max_account_connections"`
	// Tick is the period at which the Linux event loop polls while it has traffic. A
	// longer one saves CPU time and adds latency. It should divide the batch window.
	// With 0, and on other systems, each connection has its own goroutine.
	Tick time.Duration `toml:"tick"`
	// ReplyHold is how long the event loop holds a reply for the others that the
	// same viewer awaits, to send them in one write.
	ReplyHold time.Duration `toml:"reply_hold"`
	// TrustedProxies may begin a connection with a PROXY header, and send HTTP without TLS.
	TrustedProxies []netip.Prefix `toml:"trusted_proxies"`
	// ForwardingProxies are trusted proxies too, and put the viewer's address on every connection. Any
	// other proxy may pass a viewer's own PROXY header or X-Forwarded-For through, so its addresses are ignored.
	ForwardingProxies []netip.Prefix `toml:"forwarding_proxies,omitempty"`
	// NetworkList and NetworkDatabases map a viewer's address to its network and region; see package
	// locality. A relative path is in the cluster directory.
	NetworkList      string   `toml:"network_list,omitempty"`
	NetworkDatabases []string `toml:"network_databases,omitempty"`
	// ReportedNetworks names the networks whose playback is summed separately.
	ReportedNetworks []string `toml:"reported_networks,omitempty"`
	// LedgerRequests limits an account's ledger requests, over WebSocket and HTTP together.
	LedgerRequests Rate `toml:"ledger_requests"`
	// SwarmMessages limits an account's logins and its tracker and signalling messages.
	SwarmMessages Rate `toml:"swarm_messages"`
	// Offers limits an account's introductions, each of which may yield one unpaid chunk.
	Offers Rate `toml:"offers"`
}

// Rate is a token bucket that holds Burst tokens and gains PerMinute a minute.
type Rate struct {
	PerMinute int `toml:"per_minute"`
	Burst     int `toml:"burst"`
}

// BuildLimit returns the limit that enforces r.
func (r Rate) BuildLimit() ratelimit.Limit {
	return ratelimit.NewLimit(int64(r.PerMinute), int64(r.Burst))
}

func newGatewaySettings() GatewaySettings {
	return GatewaySettings{
		MaxConnections:        100_000,
		MaxAccountConnections: 16,
		Tick:                  25 * time.Millisecond,
		ReplyHold:             200 * time.Millisecond,
		TrustedProxies:        listPrivateNetworks(),
		LedgerRequests:        Rate{PerMinute: 1200, Burst: 200},
		SwarmMessages:         Rate{PerMinute: 1200, Burst: 200},
		Offers:                Rate{PerMinute: 30, Burst: 48},
	}
}

func listPrivateNetworks() (networks []netip.Prefix) {
	for _, network := range []string{"127.0.0.1/32", "10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "::1/128", "fc00::/7"} {
		networks = append(networks, netip.MustParsePrefix(network))
	}
	return networks
}

func (s *GatewaySettings) validate() error {
	if min(s.Tick, s.ReplyHold) < 0 || max(s.Tick, s.ReplyHold) > maxGatewayDelay {
		return fmt.Errorf("gateway.tick is %v and gateway.reply_hold is %v, expected 0 to %v", s.Tick, s.ReplyHold, maxGatewayDelay)
	}
	return errors.Join(
		validateGatewayRange("max_connections", s.MaxConnections, MaxGatewayConnections),
		validateGatewayRange("max_account_connections", s.MaxAccountConnections, MaxGatewayConnections),
		validateReportedNetworks(s.ReportedNetworks),
		s.LedgerRequests.validate("ledger_requests"), s.SwarmMessages.validate("swarm_messages"), s.Offers.validate("offers"),
	)
}

func validateReportedNetworks(names []string) error {
	if len(names) > maxReportedNetworkCount {
		return fmt.Errorf("gateway.reported_networks has %d names, expected at most %d", len(names), maxReportedNetworkCount)
	}
	for _, name := range names {
		if strings.TrimSpace(name) == "" || len(name) > maxNetworkNameSize {
			return fmt.Errorf("gateway.reported_networks has the name %q, expected 1 to %d bytes", name, maxNetworkNameSize)
		}
	}
	return nil
}

func (r Rate) validate(name string) error {
	return errors.Join(
		validateGatewayRange(name+".per_minute", r.PerMinute, 1_000_000_000),
		validateGatewayRange(name+".burst", r.Burst, 1_000_000),
	)
}

func validateGatewayRange(name string, value, maximum int) error {
	if value < 1 || value > maximum {
		return fmt.Errorf("gateway.%s is %d, expected 1 to %d", name, value, maximum)
	}
	return nil
}
