// Package resolve dials host names under timeouts that are shorter than a slow lookup.
//
// A resolver waits 5 s for a silent name server before it asks the next one. A
// [net.Dialer] with a shorter timeout cancels the lookup each time, and so never connects.
package resolve

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout covers a silent name server for each of several search domains.
	lookupTimeout = time.Minute
	// refreshTimeout is how long a dial waits for a lookup before it uses the last addresses.
	refreshTimeout = 50 * time.Millisecond
)

// Dialer lets each lookup outlive the dial that started it, and remembers the last
// addresses of each host. They may be outdated, so the caller must authenticate the
// peer. The zero value is ready, and is safe for concurrent use.
type Dialer struct {
	lookups singleflight.Group
	// addresses maps a host to the []string of its last successful lookup.
	addresses sync.Map
}

// DialContext connects to the first address of the host that accepts the connection.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (connection net.Conn, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := d.findAddresses(ctx, host)
	for index, ip := range addresses {
		var dialer net.Dialer
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			dialer.Timeout = time.Until(deadline) / time.Duration(len(addresses)-index)
		}
		if connection, err = dialer.DialContext(ctx, network, net.JoinHostPort(ip, port)); err == nil {
			break
		}
	}
	return connection, err
}

func (d *Dialer) findAddresses(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil {
		return []string{host}, nil
	}
	var refreshDeadline <-chan time.Time
	if _, isKnown := d.addresses.Load(host); isKnown {
		refreshDeadline = time.After(refreshTimeout)
	}
	var err error
	select {
	case result := <-d.lookups.DoChan(host, func() (any, error) { return nil, d.lookUpHost(host) }):
		err = result.Err
	case <-refreshDeadline:
	case <-ctx.Done():
		err = fmt.Errorf("the lookup of %s has not ended: %w", host, ctx.Err())
	}
	if addresses, isKnown := d.addresses.Load(host); isKnown {
		return addresses.([]string), nil
	}
	return nil, err
}

func (d *Dialer) lookUpHost(host string) error {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupHost(ctx, host)
	if err == nil {
		d.addresses.Store(host, addresses)
	}
	return err
}
