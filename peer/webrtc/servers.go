package webrtc

import (
	"slices"
	"strings"
)

// maxDiscoveryURLs limits the STUN URLs that a discovery queries. The last two are compared.
const maxDiscoveryURLs = 4

// serverSet holds ICE servers by their use.
type serverSet struct {
	stunURLs []string
	// turnServers have only TURN URLs.
	turnServers []ICEServer
}

// splitServers treats every URL that is not for TURN as one for STUN, so that Validate sees an invalid one.
func splitServers(servers []ICEServer) (set serverSet) {
	for _, server := range servers {
		urls := server.URLs
		server.URLs = nil
		for _, url := range urls {
			if strings.HasPrefix(strings.ToLower(url), "turn") {
				server.URLs = append(server.URLs, url)
			} else if !slices.Contains(set.stunURLs, url) {
				set.stunURLs = append(set.stunURLs, url)
			}
		}
		if server.URLs != nil {
			set.turnServers = append(set.turnServers, server)
		}
	}
	return set
}

// serverChoice holds the servers that the application names, and those that the service names.
type serverChoice struct{ own, service serverSet }

// listTURNServers prefers the application's, whose credentials may be for this viewer alone.
func (c serverChoice) listTURNServers() []ICEServer {
	if c.own.turnServers != nil {
		return c.own.turnServers
	}
	return c.service.turnServers
}

// listDefaultSTUNURLs returns the URLs for a connection while it is unknown which ones answer.
// The service's further URLs exist for discovery, and would only repeat the first one's answer.
func (c serverChoice) listDefaultSTUNURLs() []string {
	if c.own.stunURLs != nil {
		return c.own.stunURLs
	}
	return c.service.stunURLs[:min(len(c.service.stunURLs), 1)]
}

// listDiscoveryURLs returns the application's STUN URLs, and then two of the service's.
func (c serverChoice) listDiscoveryURLs() (urls []string) {
	serviceURLs := c.service.stunURLs[:min(len(c.service.stunURLs), 2)]
	for _, url := range c.own.stunURLs {
		if !slices.Contains(serviceURLs, url) && len(urls)+len(serviceURLs) < maxDiscoveryURLs {
			urls = append(urls, url)
		}
	}
	return append(urls, serviceURLs...)
}

// connectionPlan says which servers one connection uses, and which candidates its description waits for.
type connectionPlan struct {
	serverSet
	platformPlan
	isRelayOnly bool
	// expectsIPv4 and expectsIPv6 are the address families in which a STUN server should answer.
	expectsIPv4, expectsIPv6 bool
	// infersIPv6 is set before a discovery. IPv6 is then expected if the host candidates suggest it.
	infersIPv6 bool
	// mappings, if not nil, take the place of the STUN servers.
	mappings []portMapping
	// isQuick limits the wait for a server to gatherTimeout, because a longer one has recently been in vain.
	isQuick bool
}

// listServers returns the ICE servers of the connection's configuration.
func (p *connectionPlan) listServers() []ICEServer {
	if p.stunURLs == nil {
		return p.turnServers
	}
	return append(slices.Clip(p.turnServers), ICEServer{URLs: p.stunURLs})
}
