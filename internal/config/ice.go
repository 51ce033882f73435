package config

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/pion/stun/v4"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/protocol"
)

// STUN is the [stun] table, which describes the bundled STUN server. Without a Host, the cluster has none.
type STUN struct {
	// Host is where viewers reach the server.
	Host string `toml:"host"`
	// Ports are two UDP ports. A viewer learns its NAT kind by comparing their replies.
	Ports []uint16 `toml:"ports"`
	// ListenHost is the host to bind. The default is every address, or Host if that is a loopback address.
	ListenHost string `toml:"listen_host,omitempty"`
}

// ICEServer is one [[ice_servers]] table, which names a STUN or TURN server of another program.
type ICEServer struct {
	URLs       []string `toml:"urls"`
	Username   string   `toml:"username,omitempty"`
	Credential string   `toml:"credential,omitempty"`
}

// NewSTUN returns the default settings for a server at host. They leave the standard port 3478
// to a TURN server on the same host.
func NewSTUN(host string) STUN { return STUN{Host: host, Ports: []uint16{7400, 7401}} }

// ListAddresses returns the addresses at which viewers reach the server.
func (s STUN) ListAddresses() []string { return s.joinPorts(s.Host) }

// ListListenAddresses returns the addresses to bind.
func (s STUN) ListListenAddresses() []string {
	if s.ListenHost == "" && s.isLoopback() {
		return s.ListAddresses()
	}
	return s.joinPorts(s.ListenHost)
}

// isLoopback includes 0.0.0.0 and ::, which as destinations also mean the sender's own host.
func (s STUN) isLoopback() bool {
	return httpserver.IsLoopback(net.JoinHostPort(s.Host, "0")) || net.ParseIP(s.Host).IsUnspecified()
}

func (s STUN) joinPorts(host string) (addresses []string) {
	for _, port := range s.Ports {
		addresses = append(addresses, net.JoinHostPort(host, fmt.Sprint(port)))
	}
	return addresses
}

// ListICEServers returns the servers that gateways name to viewers. It omits a bundled server on
// loopback: no NAT lies on that path, and a viewer on another host would send its requests to itself.
func (c *Cluster) ListICEServers() (servers []protocol.ICEServer) {
	if c.STUN.Host != "" && !c.STUN.isLoopback() {
		var bundled protocol.ICEServer
		for _, address := range c.STUN.ListAddresses() {
			bundled.URLs = append(bundled.URLs, "stun:"+address)
		}
		servers = append(servers, bundled)
	}
	for _, server := range c.ICEServers {
		servers = append(servers, protocol.ICEServer(server))
	}
	return servers
}

func (c *Cluster) validateICEServers() error {
	errs := []error{c.STUN.validate()}
	if count := len(c.ListICEServers()); count > protocol.MaxICEServers {
		errs = append(errs, fmt.Errorf("[stun] and [[ice_servers]] name %d servers, expected at most %d", count, protocol.MaxICEServers))
	}
	for index, server := range c.ICEServers {
		if err := server.validate(); err != nil {
			errs = append(errs, fmt.Errorf("ice_servers entry %d: %w", index+1, err))
		}
	}
	return errors.Join(errs...)
}

func (s STUN) validate() error {
	switch {
	case s.Host == "" && s.Ports == nil && s.ListenHost == "":
		return nil
	case s.Host == "" || len(s.Host) > maxHostLength || ValidateHost(s.Host) != nil:
		return fmt.Errorf("stun.host is %q, expected the name or the IP address at which viewers reach it, without a port", s.Host)
	case len(s.Ports) != 2 || s.Ports[0] == s.Ports[1] || slices.Contains(s.Ports, 0):
		return fmt.Errorf("stun.ports is %v, expected two different ports, such as [7400, 7401]", s.Ports)
	}
	if err := ValidateHost(s.ListenHost); err != nil {
		return fmt.Errorf("stun.listen_host: %w", err)
	}
	return nil
}

// maxHostLength is the limit of DNS.
const maxHostLength = 253

// validate refuses what a browser would, since one invalid server makes each of its connections fail.
func (s ICEServer) validate() error {
	if len(s.URLs) == 0 || len(s.URLs) > protocol.MaxICEServerURLs {
		return fmt.Errorf("urls has %d elements, expected 1 to %d", len(s.URLs), protocol.MaxICEServerURLs)
	}
	for _, text := range append([]string{s.Username, s.Credential}, s.URLs...) {
		if len(text) > protocol.MaxICETextLength {
			return fmt.Errorf("a value has %d bytes, expected at most %d", len(text), protocol.MaxICETextLength)
		}
	}
	for _, url := range s.URLs {
		parsed, err := stun.ParseURI(url)
		if err != nil || parsed.Scheme == stun.SchemeTypeSTUNS || parsed.Port < 1 || parsed.Port > 65535 || ValidateHost(parsed.Host) != nil {
			return fmt.Errorf("%q is not of the form stun:HOST:PORT, turn:HOST:PORT?transport=udp or turns:HOST:PORT", url)
		}
		if parsed.Scheme != stun.SchemeTypeSTUN && (s.Username == "" || s.Credential == "") {
			return fmt.Errorf("%s needs a username and a credential", url)
		}
	}
	return nil
}
