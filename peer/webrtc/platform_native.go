//go:build !js

package webrtc

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	pion "github.com/pion/webrtc/v4"

	"github.com/novellastream/chunkpay/internal/base/proxydial"
)

// relayAcceptanceDelay is the time in which a direct route may still win over a relay, whose bytes the operator pays for.
const relayAcceptanceDelay = time.Second

// platformPlan is the part of a connectionPlan that only pion needs.
type platformPlan struct {
	// relayRoute is that of the plan's one TURN server, or nil.
	relayRoute *relayRoute
}

type platform struct {
	scope            Scope
	serviceAddresses []string
	relays           relaySelector
}

func newPlatform(config Config) *platform {
	return &platform{scope: config.Scope, serviceAddresses: config.ServiceAddresses, relays: relaySelector{selectProxy: http.ProxyFromEnvironment}}
}

func (p *platform) newPeerConnection(plan *connectionPlan) (*pion.PeerConnection, error) {
	network, err := newHostNetwork(p.scope, p.listRouteTargets(plan), plan.relayRoute)
	if err != nil {
		return nil, err
	}
	settings := pion.SettingEngine{LoggerFactory: newLoggerFactory()}
	settings.SetNet(network)
	// A detached channel has no read goroutine, and its Write blocks instead of
	// queueing without bound.
	settings.DetachDataChannels()
	settings.EnableDataChannelBlockWrite(true)
	settings.SetSCTPMaxMessageSize(maxMessageSize)
	// mDNS opens multicast sockets for each connection. A browser on the same
	// network still connects, because it learns this side's plain addresses.
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetSTUNGatherTimeout(maxGatherTime)
	// The first direct route that works is used. By default pion waits up to 2 s for a better one.
	settings.SetSrflxAcceptanceMinWait(0)
	settings.SetPrflxAcceptanceMinWait(0)
	settings.SetRelayAcceptanceMinWait(relayAcceptanceDelay)
	settings.SetRemoteIPFilter(p.scope.includes)
	settings.SetIncludeLoopbackCandidate(p.scope != ScopeNetwork)
	if p.scope == ScopeLoopback {
		// The filter also binds the sockets for servers to loopback.
		settings.SetIPFilter(p.scope.includes)
		settings.SetNetworkTypes([]pion.NetworkType{pion.NetworkTypeUDP4})
	}
	if plan.relayRoute != nil {
		settings.SetICEProxyDialer(p.newRelayDialer(plan.relayRoute))
	}
	var configuration pion.Configuration
	for _, server := range plan.listServers() {
		configuration.ICEServers = append(configuration.ICEServers,
			pion.ICEServer{URLs: server.URLs, Username: server.Username, Credential: server.Credential})
	}
	if plan.isRelayOnly {
		configuration.ICETransportPolicy = pion.ICETransportPolicyRelay
		settings.SetRelayAcceptanceMinWait(0)
	}
	api := pion.NewAPI(pion.WithSettingEngine(settings), pion.WithMediaEngine(&pion.MediaEngine{}), pion.WithInterceptorRegistry(&interceptor.Registry{}))
	return api.NewPeerConnection(configuration)
}

// newRelayDialer returns the dialer for a TURN server over TCP or TLS. pion calls it once for each
// address family, but the first call already tries both.
func (p *platform) newRelayDialer(route *relayRoute) proxydial.DialFunc {
	var hasDialed atomic.Bool
	return func(ctx context.Context, _, _ string) (net.Conn, error) {
		if hasDialed.Swap(true) {
			return nil, errors.New("the connection already has a socket to its TURN server")
		}
		ctx, cancel := context.WithTimeout(ctx, maxGatherTime)
		defer cancel()
		return p.relays.dialStream(ctx, route)
	}
}

// listRouteTargets returns the host:port addresses of the service and of the plan's servers.
func (p *platform) listRouteTargets(plan *connectionPlan) []string {
	targets := slices.Clone(p.serviceAddresses)
	for _, server := range plan.listServers() {
		if uri, err := stun.ParseURI(server.URLs[0]); err == nil {
			targets = append(targets, net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port)))
		}
	}
	return targets
}

// newLoggerFactory silences pion, which logs every vanished peer as an error. PION_LOG_* variables still apply.
func newLoggerFactory() logging.LoggerFactory {
	factory := logging.NewDefaultLoggerFactory()
	if factory.DefaultLogLevel == logging.LogLevelError {
		factory.DefaultLogLevel = logging.LogLevelDisabled
	}
	return factory
}
