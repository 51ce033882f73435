//go:build !js

package webrtc

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"

	"github.com/novellastream/chunkpay/internal/base/proxydial"
	"github.com/novellastream/chunkpay/internal/base/sleep"
)

const (
	// routeStagger is the head start of each route to a TURN server over the next.
	routeStagger = 300 * time.Millisecond
	// relayRetryInterval is the time after which servers that granted no address are tried again with the same credentials.
	relayRetryInterval = 30 * time.Second
)

// relayRoute is one way to reach a TURN server.
type relayRoute struct {
	// configuredURL is the URL that the application or the service has named.
	configuredURL string
	// uri is configuredURL, for UDP with an IP address in place of the name.
	uri stun.URI
	// asksForIPv6 is set for a server without IPv4 relays. Otherwise the relay has IPv4, also for an IPv6-only
	// viewer, as in browsers: a relay cannot send to the other family, and peers without IPv6 are common.
	asksForIPv6 bool
}

// relaySelection is one search for a route. Its results are valid once done is closed.
type relaySelection struct {
	servers   []ICEServer
	startedAt time.Time
	// followsFailure is set if the previous selection has found no route.
	followsFailure bool
	done           chan struct{}
	route          *relayRoute
	err            error
}

// relaySelector finds one route that works, so that a connection has one relay.
//
// pion would allocate a relay for each URL and address family. Its ICE agent then stops for one round trip
// whenever a relay first sends to an address, so a pair with three URLs needed more than 10 s.
type relaySelector struct {
	selectProxy proxydial.Selector
	// authorities is nil, which means those of the system, except in tests.
	authorities *x509.CertPool

	mutex  sync.Mutex
	latest *relaySelection
}

// selectRelay reduces the TURN servers of plan to one route, or to none if it returns an error.
func (p *platform) selectRelay(ctx context.Context, plan *connectionPlan) error {
	servers := plan.turnServers
	if servers == nil {
		return nil
	}
	plan.turnServers = nil
	selection := p.relays.getSelection(servers)
	if selection.followsFailure && !plan.isRelayOnly {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, gatherTimeout)
		defer cancel()
	}
	select {
	case <-selection.done:
	case <-ctx.Done():
		return nil
	}
	if selection.err != nil {
		return selection.err
	}
	server := findServer(servers, selection.route.configuredURL)
	server.URLs = []string{selection.route.uri.String()}
	plan.turnServers, plan.relayRoute = []ICEServer{server}, selection.route
	return nil
}

// forgetRelay makes the next connection search again.
func (p *platform) forgetRelay() {
	p.relays.mutex.Lock()
	defer p.relays.mutex.Unlock()
	p.relays.latest = nil
}

// findServer returns the server that has url, or one without URLs.
func findServer(servers []ICEServer, url string) ICEServer {
	for _, server := range servers {
		if slices.Contains(server.URLs, url) {
			return server
		}
	}
	return ICEServer{}
}

// getSelection returns the latest selection if it holds for servers, and otherwise starts one.
func (s *relaySelector) getSelection(servers []ICEServer) *relaySelection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest := s.latest
	hasRoute := latest != nil && isClosed(latest.done) && latest.err == nil
	if hasRoute && findServer(servers, latest.route.configuredURL).URLs != nil {
		return latest
	}
	if latest != nil && reflect.DeepEqual(servers, latest.servers) && time.Since(latest.startedAt) < relayRetryInterval {
		return latest
	}
	selection := &relaySelection{servers: servers, startedAt: time.Now(), done: make(chan struct{})}
	selection.followsFailure = latest != nil && isClosed(latest.done) && latest.err != nil
	s.latest = selection
	go func() {
		defer close(selection.done)
		selection.route, selection.err = s.raceRoutes(servers)
	}()
	return selection
}

// raceRoutes returns the first route on which an allocation succeeds, or the error of each.
func (s *relaySelector) raceRoutes(servers []ICEServer) (*relayRoute, error) {
	ctx, cancel := context.WithTimeout(context.Background(), maxGatherTime)
	defer cancel()
	routes, errs := listRoutes(ctx, servers)
	type outcome struct {
		route *relayRoute
		err   error
	}
	outcomes := make(chan outcome, len(routes))
	stagger := min(routeStagger, maxGatherTime/2/time.Duration(len(routes)+1))
	for index, route := range routes {
		go func() {
			err := sleep.For(ctx, time.Duration(index)*stagger)
			if err == nil {
				err = s.checkRoute(ctx, route, findServer(servers, route.configuredURL))
			}
			outcomes <- outcome{route, err}
		}()
	}
	for range routes {
		result := <-outcomes
		if result.err == nil {
			return result.route, nil
		}
		errs = append(errs, fmt.Errorf("%v: %w", &result.route.uri, result.err))
	}
	return nil, errors.Join(errs...)
}

// listRoutes returns the routes over UDP first, since TCP delays every packet behind a lost one.
func listRoutes(ctx context.Context, servers []ICEServer) (routes []*relayRoute, errs []error) {
	var laterRoutes []*relayRoute
	for _, server := range servers {
		for _, url := range server.URLs {
			uri, err := stun.ParseURI(url)
			if err == nil && (uri.Proto != stun.ProtoTypeUDP || uri.Scheme != stun.SchemeTypeTURN) {
				laterRoutes = append(laterRoutes, &relayRoute{configuredURL: url, uri: *uri})
				continue
			}
			var hosts []string
			if err == nil {
				hosts, err = resolveEachFamily(ctx, uri.Host)
			}
			if err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", url, err))
			}
			for _, host := range hosts {
				uri.Host = host
				routes = append(routes, &relayRoute{configuredURL: url, uri: *uri})
			}
		}
	}
	return append(routes, laterRoutes...), errs
}

// resolveEachFamily returns the first address of name in each family, in the resolver's order of preference.
// Its timeout leaves time for a proxy, since a network that has one may not answer for outside names.
func resolveEachFamily(ctx context.Context, name string) (hosts []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxGatherTime/2)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	for index, address := range addresses {
		if index == 0 || len(hosts) == 1 && address.Unmap().Is4() != addresses[0].Unmap().Is4() {
			hosts = append(hosts, address.Unmap().String())
		}
	}
	return hosts, err
}

// checkRoute allocates a relay and releases it. It sets route.asksForIPv6 if the server needs that.
func (s *relaySelector) checkRoute(ctx context.Context, route *relayRoute, server ICEServer) error {
	if route.uri.Scheme == stun.SchemeTypeTURNS && route.uri.Proto == stun.ProtoTypeUDP {
		// Only pion's agent has a DTLS client. This route is therefore the last resort, without a check.
		return sleep.For(ctx, gatherTimeout)
	}
	err := s.allocateRelay(ctx, route, server)
	if refusal, isRefusal := errors.AsType[*stun.TurnError](err); isRefusal && refusal.ErrorCodeAttr.Code == stun.CodeAddrFamilyNotSupported {
		route.asksForIPv6 = true
		err = s.allocateRelay(ctx, route, server)
	}
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("no answer within %v: %w", maxGatherTime, err)
	}
	return err
}

func (s *relaySelector) allocateRelay(ctx context.Context, route *relayRoute, server ICEServer) error {
	config := &turn.ClientConfig{Username: server.Username, Password: server.Credential, LoggerFactory: newLoggerFactory()}
	if route.uri.Proto == stun.ProtoTypeUDP {
		socket, err := net.ListenPacket("udp", ":0")
		if err != nil {
			return err
		}
		config.Conn, config.TURNServerAddr = relayPacketConn{socket, route}, route.formatAddress()
	} else {
		stream, err := s.dialStream(ctx, route)
		if err != nil {
			return err
		}
		config.Conn = turn.NewSTUNConn(stream)
	}
	defer config.Conn.Close()
	client, err := turn.NewClient(config)
	if err != nil {
		return err
	}
	defer client.Close()
	if err := client.Listen(); err != nil {
		return err
	}
	relay, err := client.AllocateWithContext(ctx)
	if err == nil {
		_ = relay.Close() // An allocation that is not released expires.
	}
	return err
}

// dialStream connects to a server over TCP or TLS, through the proxy for HTTPS if there is one.
func (s *relaySelector) dialStream(ctx context.Context, route *relayRoute) (net.Conn, error) {
	proxyURL, err := proxydial.FindProxy(s.selectProxy, route.formatAddress())
	if err != nil {
		return nil, err
	}
	stream, err := proxydial.Dial(ctx, proxyURL, new(net.Dialer).DialContext, route.formatAddress())
	if err != nil {
		return nil, err
	}
	if route.uri.Scheme == stun.SchemeTypeTURNS {
		secure := tls.Client(stream, &tls.Config{ServerName: route.uri.Host, RootCAs: s.authorities})
		if err := secure.HandshakeContext(ctx); err != nil {
			stream.Close()
			return nil, err
		}
		stream = secure
	}
	return relayStream{stream, route}, nil
}

func (r *relayRoute) formatAddress() string {
	return net.JoinHostPort(r.uri.Host, strconv.Itoa(r.uri.Port))
}

// getLocalIP returns the local address that the route's socket shows to pion. pion has no setting for
// the relay's address family, and asks for that of the socket's local address.
func (r *relayRoute) getLocalIP() net.IP {
	if r.asksForIPv6 {
		return net.IPv6unspecified
	}
	return net.IPv4zero
}

// relayPacketConn and relayStream are sockets to a TURN server, with the local address of getLocalIP.
type (
	relayPacketConn struct {
		net.PacketConn
		route *relayRoute
	}
	relayStream struct {
		net.Conn
		route *relayRoute
	}
)

func (c relayPacketConn) LocalAddr() net.Addr { return &net.UDPAddr{IP: c.route.getLocalIP()} }

func (c relayStream) LocalAddr() net.Addr { return &net.TCPAddr{IP: c.route.getLocalIP()} }
