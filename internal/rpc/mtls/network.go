// Package mtls makes the mutual-TLS connections between the nodes of a cluster.
package mtls

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/net/proxy"

	"github.com/novellastream/chunkpay/internal/base/reload"
	"github.com/novellastream/chunkpay/internal/base/resolve"
	"github.com/novellastream/chunkpay/internal/base/sys/rawsocket"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/coalesce"
)

// ProxyVariable names the environment variable that holds the host:port of a
// SOCKS5 proxy for connections to brokers. The local launcher sets it to
// partition the network.
const ProxyVariable = "CHUNKPAY_SOCKS_PROXY"

const handshakeTimeout = 10 * time.Second

// Network makes the mutual-TLS connections of one node.
type Network struct {
	Identity config.Identity
	// Dialer opens the socket of each connection to a broker.
	Dialer proxy.ContextDialer
	// WrapSocket, if set, replaces the socket of each connection to a broker before its handshake.
	WrapSocket func(net.Conn) net.Conn
	// ReadClock, if set, replaces the local clock in the verification of certificates.
	ReadClock func() time.Time
	// ReadFallbackClock, if set, is for a node that cannot tell which of two times is correct. A certificate
	// that fails its verification by one of the two clocks makes the following handshakes use the other.
	ReadFallbackClock func() time.Time
	usesFallbackClock *atomic.Bool

	tls                           *reload.Value[*tls.Config]
	getRestore, getRestoreForDial func() config.Restore
	addresses                     *addressSelector
}

func loadNodeTLS(cluster *config.Cluster, identity config.Identity) (*tls.Config, error) {
	certificate, err := cluster.KeyFiles().LoadKeyPair(identity.String())
	if err != nil {
		return nil, err
	}
	settings, err := cluster.LoadAdminTLS()
	if err != nil {
		return nil, err
	}
	settings.Certificates = []tls.Certificate{certificate}
	settings.ClientCAs, settings.ClientAuth = settings.RootCAs, tls.RequireAndVerifyClientCert
	// Services send batches, for which small initial records only add system calls.
	settings.DynamicRecordSizingDisabled = true
	settings.SessionTicketsDisabled = true
	return settings, nil
}

// LoadNetwork reads the certificate of the node with the given identity, and the
// authority's. New connections follow changes of these files.
func LoadNetwork(cluster *config.Cluster, identity config.Identity) (*Network, error) {
	settings, err := reload.New(func() (*tls.Config, error) { return loadNodeTLS(cluster, identity) })
	if err != nil {
		return nil, err
	}
	getRestore, getRestoreForDial := followRestore(cluster, identity)
	network := &Network{
		Identity: identity, tls: settings, Dialer: new(resolve.Dialer), getRestore: getRestore, getRestoreForDial: getRestoreForDial,
		addresses: &addressSelector{prefersReplicated: map[uint16]bool{}}, usesFallbackClock: new(atomic.Bool),
	}
	if address := os.Getenv(ProxyVariable); address != "" {
		dialer, err := proxy.SOCKS5("tcp", address, nil, proxy.Direct)
		if err != nil {
			return nil, fmt.Errorf("%s=%s: %w", ProxyVariable, address, err)
		}
		network.Dialer = dialer.(proxy.ContextDialer)
	}
	return network, nil
}

// DialBroker connects to a broker and verifies its identity. The ALPN name
// protocol selects one of the services on the broker's port.
func (n *Network) DialBroker(ctx context.Context, broker config.Node, protocol string) (_ *tls.Conn, err error) {
	identity, address := config.Identity{Role: config.RoleBroker, ID: broker.ID}, n.SelectAddress(broker)
	defer func() {
		if err != nil {
			n.addresses.recordFailure(broker, address)
		}
	}()
	raw, err := n.Dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("connect to %v: %w", identity, err)
	}
	if n.WrapSocket != nil {
		raw = n.WrapSocket(raw)
	}
	settings, restore := n.tls.Get().Clone(), n.getRestoreForDial()
	settings.ServerName, settings.NextProtos = identity.FormatServerName(), []string{formatProtocol(protocol, restore)}
	if raw = rawsocket.Wrap(raw); n.Identity.Role == config.RoleGateway {
		raw = &restoreBoundConnection{raw, restore, n.getRestore}
	}
	connection := tls.Client(coalesce.Wrap(raw), settings)
	if err := n.completeHandshake(ctx, connection, settings); err != nil {
		return nil, fmt.Errorf("connect to %v with protocol %s: %w", identity, protocol, err)
	}
	return connection, nil
}

// AcceptNode completes the server handshake on raw, and returns the verified
// identity of the other node. [GetProtocol] then returns one of
// protocols, or empty if the other node named none. On an error, raw is closed.
func (n *Network) AcceptNode(ctx context.Context, raw net.Conn, protocols ...string) (*tls.Conn, config.Identity, error) {
	settings := n.tls.Get().Clone()
	selectSettings := func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		settings.NextProtos = addOfferedNames(protocols, hello.SupportedProtos)
		return settings, nil
	}
	connection := tls.Server(coalesce.Wrap(rawsocket.Wrap(raw)), &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: selectSettings})
	if err := n.completeHandshake(ctx, connection, settings); err != nil {
		return nil, config.Identity{}, fmt.Errorf("accept node at %v: %w", raw.RemoteAddr(), err)
	}
	identity, err := config.ParseIdentity(connection.ConnectionState().PeerCertificates[0].Subject.CommonName)
	if err == nil {
		err = n.checkRestore(connection, identity)
	}
	if err != nil {
		raw.Close()
		return nil, config.Identity{}, err
	}
	return connection, identity, nil
}

// AdminServerTLS returns the TLS configuration of the node's admin address,
// whose clients authenticate by token instead of by certificate.
func (n *Network) AdminServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &n.tls.Get().Certificates[0], nil },
		// Only monitoring and the authority use the internal name. The request for a certificate
		// tells the latter which authorities the node trusts.
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if hello.ServerName != n.Identity.FormatServerName() {
				return nil, nil
			}
			settings := n.tls.Get().Clone()
			settings.ClientAuth = tls.RequestClientCert
			return settings, nil
		},
	}
}

// completeHandshake sets the clock in settings, by which connection verifies certificates.
func (n *Network) completeHandshake(ctx context.Context, connection *tls.Conn, settings *tls.Config) error {
	usesFallbackClock := n.usesFallbackClock.Load()
	if settings.Time = n.ReadClock; usesFallbackClock {
		settings.Time = n.ReadFallbackClock
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	err := connection.HandshakeContext(ctx)
	if err != nil {
		connection.NetConn().Close()
	}
	if _, isInvalid := errors.AsType[*tls.CertificateVerificationError](err); isInvalid && n.ReadFallbackClock != nil {
		n.usesFallbackClock.Store(!usesFallbackClock)
	}
	return err
}
