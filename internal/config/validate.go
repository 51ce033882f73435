package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
)

// Validate returns an error that names each invalid setting.
func (c *Cluster) Validate() error { return c.validate(nil) }

func (c *Cluster) validate(unknownKeys []toml.Key) error {
	switch {
	case c.Version != fileVersion:
		return fmt.Errorf("version %d is not supported; this release reads version %d", c.Version, fileVersion)
	case len(unknownKeys) > 0:
		return fmt.Errorf("unknown setting %q", unknownKeys[0].String())
	case c.ID == "":
		return errors.New("id is missing")
	case c.ShardCount < 1 || c.ShardCount > MaxShardCount:
		return fmt.Errorf("shard_count is %d, expected 1 to %d", c.ShardCount, MaxShardCount)
	case c.ReplicaCount != 1 && c.ReplicaCount != 3 && c.ReplicaCount != 5:
		return fmt.Errorf("replica_count is %d, expected 1, 3 or 5", c.ReplicaCount)
	case len(c.Brokers) < c.ReplicaCount:
		return fmt.Errorf("replica_count is %d, but only %d brokers are listed", c.ReplicaCount, len(c.Brokers))
	case c.Login.Issuer == "" || c.Login.Audience == "" || c.Login.JWKS == "":
		return fmt.Errorf("login.issuer (%q), login.audience (%q) and login.jwks (%q) must not be empty", c.Login.Issuer, c.Login.Audience, c.Login.JWKS)
	}
	return errors.Join(c.Restore.validate(), c.Payments.validate(), c.validateNodes(), c.Broker.validate(), c.Gateway.validate(), c.GatewayPool.validate(), c.Monitoring.validate(),
		c.validateICEServers(), c.validateStaff(), c.Events.validate())
}

func (p *Payments) validate() error {
	switch {
	case p.Fee >= p.Price:
		return fmt.Errorf("payments.fee is %d, expected less than payments.price (%d)", p.Fee, p.Price)
	case p.QualityPricePerHour < 1:
		return fmt.Errorf("payments.quality_price_per_hour is %d, expected at least 1", p.QualityPricePerHour)
	}
	return p.ValidateWindows()
}

// Limits on the windows. A client waits up to a minute before it redeems, and
// longer during an outage.
const (
	minSpendWindow      = 5 * time.Minute
	minRedemptionWindow = time.Hour
	maxWindow           = 366 * 24 * time.Hour
)

// ValidateWindows returns an error that names the first window out of range.
func (p *Payments) ValidateWindows() error {
	for _, window := range []struct {
		name           string
		value, minimum time.Duration
	}{
		{"spend_window", p.SpendWindow, minSpendWindow},
		{"redemption_window", p.RedemptionWindow, minRedemptionWindow},
		{"epoch_length", p.EpochLength, time.Second},
	} {
		if p.AllowShortWindows {
			window.minimum = time.Second
		}
		if window.value < window.minimum || window.value > maxWindow {
			return fmt.Errorf("payments.%s (%v) is not between %v and %v", window.name, window.value, window.minimum, maxWindow)
		}
	}
	return nil
}

func (c *Cluster) validateNodes() error {
	owners := map[string]string{}
	claimAddress := func(name, address string) error {
		host, err := parseAddress(address)
		if err != nil || host == "" {
			return fmt.Errorf("%s is %q, expected host:port", name, address)
		}
		if owner, exists := owners[address]; exists {
			return fmt.Errorf("%s repeats %s (%s)", name, owner, address)
		}
		owners[address] = name
		return nil
	}
	errs := []error{claimAddress("origin.address", c.Origin.Address)}
	for _, role := range []Role{RoleBroker, RoleGateway} {
		seen := map[uint16]bool{}
		for _, node := range c.Nodes(role) {
			if node.ID == 0 || seen[node.ID] {
				return fmt.Errorf("%s id %d is zero or repeated", role, node.ID)
			}
			seen[node.ID] = true
			name := Identity{role, node.ID}.String()
			errs = append(errs, claimAddress(name+" address", node.Address), claimAddress(name+" admin_address", node.AdminAddress))
		}
	}
	return errors.Join(errs...)
}

// parseAddress returns the host of host:port, which may be empty.
func parseAddress(address string) (host string, err error) {
	host, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	return host, cmp.Or(err, ValidateHost(host))
}

// ValidateHost refuses a host that includes a port, a scheme, brackets or spaces. It accepts an empty one.
func ValidateHost(host string) error {
	if _, err := netip.ParseAddr(host); err != nil && strings.ContainsAny(host, ":/[] ") {
		return fmt.Errorf("%q is not a host name or an IP address without a port", host)
	}
	return nil
}
