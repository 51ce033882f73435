//go:build !js

package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/base/proxydial"
	"github.com/novellastream/chunkpay/internal/viewer/timing"
)

const (
	// fallbackDelay is how long a host has to accept a connection before another is tried
	// as well. A needless attempt costs three packets.
	fallbackDelay = 150 * time.Millisecond
	// maxRecentHosts limits TLSDialer.recentHosts.
	maxRecentHosts = 16
)

// NewTCPDialer returns the dialer that a TLSDialer uses by default. It sends no TCP
// keep-alive, since a request detects a lost gateway, and an idle viewer needs none.
func NewTCPDialer() *net.Dialer { return &net.Dialer{KeepAlive: -1, Control: configureSocket} }

// selectProxy is d.Proxy with its default. A dialer with its own network is not subject to the environment's proxy.
func (d *TLSDialer) selectProxy(request *http.Request) (*url.URL, error) {
	switch {
	case d.Proxy != nil:
		return d.Proxy(request)
	case d.DialTCP == nil && d.LookupHost == nil:
		return http.ProxyFromEnvironment(request)
	}
	return nil, nil
}

// destination is one of the hosts for which a gateway's address stands. Both are host:port.
type destination struct {
	address, host string
	// proxy is nil for a direct connection.
	proxy *url.URL
}

// dialResult is the outcome of one TCP handshake.
type dialResult struct {
	destination
	socket net.Conn
	err    error
}

// resolveAddress returns the hosts of address, the least recently dialed first, and lastHost last.
func (d *TLSDialer) resolveAddress(ctx context.Context, address, lastHost string) ([]destination, error) {
	proxy, err := proxydial.FindProxy(d.selectProxy, address)
	if err != nil {
		return nil, err
	}
	lookupHost := d.LookupHost
	if proxy != nil || lookupHost == nil && d.DialTCP != nil {
		return []destination{{address: address, host: address, proxy: proxy}}, nil
	} else if lookupHost == nil {
		lookupHost = net.DefaultResolver.LookupHost
	}
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	hosts, err := lookupHost(ctx, name)
	if len(hosts) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("the name %q has no IP address", name))
	}
	destinations := make([]destination, len(hosts))
	for index, host := range hosts {
		destinations[index] = destination{address: address, host: net.JoinHostPort(host, port)}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	getRank := func(ranked destination) int {
		if ranked.host == lastHost {
			return len(d.recentHosts)
		}
		return slices.Index(d.recentHosts, ranked.host)
	}
	slices.SortStableFunc(destinations, func(a, b destination) int { return getRank(a) - getRank(b) })
	return destinations, nil
}

func (d *TLSDialer) recordHost(host string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.recentHosts = append(removeElement(d.recentHosts, host), host)
	d.recentHosts = d.recentHosts[max(len(d.recentHosts)-maxRecentHosts, 0):]
}

// connectAny connects to a host of attempt.address and, after fallbackDelay, also to one of any
// attempt.fallbackAddress. It returns the first connection, or the error of attempt.address. No
// TLS handshake is wasted.
func (d *TLSDialer) connectAny(ctx context.Context, attempt *dialAttempt) dialResult {
	destinations, err := d.resolveAddress(ctx, attempt.address, attempt.linkHost)
	if err != nil {
		return dialResult{err: err}
	}
	ctx, cancel := context.WithTimeout(ctx, attempt.tcpTimeout)
	defer cancel()
	// A dial that must cost a congested network little sends no second SYN to the same host.
	isSameHost := attempt.fallbackAddress == attempt.address && len(destinations) == 1
	if attempt.fallbackAddress == "" || isSameHost && attempt.tcpTimeout == timing.SingleSYNTimeout {
		return d.connectInOrder(ctx, destinations)
	}
	fallbackResult := make(chan dialResult)
	timer := time.AfterFunc(fallbackDelay, func() {
		fallback := d.connectFallback(ctx, attempt)
		// The kernel of a hung host accepts at once, so the failing host serves only if the other does not accept.
		if fallback.err == nil && fallback.host != attempt.linkHost {
			cancel()
		}
		fallbackResult <- fallback
	})
	result := d.connectInOrder(ctx, destinations)
	if result.err == nil {
		cancel()
	}
	if !timer.Stop() {
		if fallback := <-fallbackResult; fallback.err == nil && result.err != nil {
			return fallback
		} else if fallback.err == nil {
			_ = fallback.socket.Close()
		}
	}
	return result
}

func (d *TLSDialer) connectFallback(ctx context.Context, attempt *dialAttempt) dialResult {
	ctx, cancel := context.WithTimeout(ctx, timing.SingleSYNTimeout)
	defer cancel()
	destinations, err := d.resolveAddress(ctx, attempt.fallbackAddress, attempt.linkHost)
	if err != nil {
		return dialResult{err: err}
	}
	return d.connectInOrder(ctx, destinations)
}

// connectInOrder passes over the destinations that refuse or have no route, until ctx ends.
func (d *TLSDialer) connectInOrder(ctx context.Context, destinations []destination) (result dialResult) {
	dialTCP := d.DialTCP
	if dialTCP == nil {
		dialTCP = NewTCPDialer().DialContext
	}
	for _, result.destination = range destinations {
		d.recordHost(result.host)
		result.socket, result.err = proxydial.Dial(ctx, result.proxy, dialTCP, result.host)
		if result.err == nil || ctx.Err() != nil {
			break
		}
	}
	return result
}
