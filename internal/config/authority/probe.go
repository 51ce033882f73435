package authority

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

const probeTimeout = 10 * time.Second

// nodeProbe is what TLS handshakes reveal of the files of a running node.
type nodeProbe struct {
	// certificates maps a file name to the certificate that the node presents.
	certificates    map[string]*x509.Certificate
	trustedSubjects [][]byte
}

func (p *nodeProbe) checkTrust(authority *x509.Certificate) error {
	if !slices.ContainsFunc(p.trustedSubjects, func(subject []byte) bool { return bytes.Equal(subject, authority.RawSubject) }) {
		return fmt.Errorf("it does not have the new keys/ca.crt, whose subject is %q", authority.Subject)
	}
	return nil
}

func (p *nodeProbe) checkIssuerIsNot(old *x509.Certificate) error {
	for name, certificate := range p.certificates {
		if certificate.CheckSignatureFrom(old) == nil {
			return fmt.Errorf("it still shows the old keys/%s.crt", name)
		}
	}
	return nil
}

// target is a running node.
type target struct {
	identity config.Identity
	config.Node
}

// listTargets returns the listed nodes, and a host of the pool for each of poolAdminAddresses.
func listTargets(cluster *config.Cluster, poolAdminAddresses []string) (targets []target) {
	for _, role := range []config.Role{config.RoleBroker, config.RoleGateway} {
		for _, node := range cluster.Nodes(role) {
			targets = append(targets, target{config.Identity{Role: role, ID: node.ID}, node})
		}
	}
	for _, address := range poolAdminAddresses {
		targets = append(targets, target{config.PoolIdentity, config.Node{Address: cluster.GatewayPool.Address, AdminAddress: address}})
	}
	return targets
}

// checkNodes probes each of targets and returns the joined errors of check.
func checkNodes(ctx context.Context, cluster *config.Cluster, targets []target, check func(*nodeProbe) error) error {
	var errs []error
	for _, node := range targets {
		probe, err := probeNode(ctx, cluster, node)
		if err == nil {
			err = check(probe)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%v at %s is not ready for the next step: %w", node.identity, node.AdminAddress, err))
		}
	}
	return errors.Join(errs...)
}

func probeNode(ctx context.Context, cluster *config.Cluster, node target) (*nodeProbe, error) {
	settings, err := cluster.LoadViewerTLS()
	if err != nil {
		return nil, err
	}
	// A proxy at the public address may have only TLS 1.2.
	settings.MinVersion = tls.VersionTLS12
	probe := &nodeProbe{certificates: map[string]*x509.Certificate{}}
	settings.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		probe.trustedSubjects = request.AcceptableCAs
		return &tls.Certificate{}, nil
	}
	readCertificate := func(name, address, serverName string) error {
		settings.ServerName = serverName
		dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: probeTimeout}, Config: settings}
		connection, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		probe.certificates[name] = connection.(*tls.Conn).ConnectionState().PeerCertificates[0]
		_ = connection.Close() // The node may have closed first.
		return nil
	}
	err = readCertificate(node.identity.String(), node.AdminAddress, node.identity.FormatServerName())
	if err == nil && node.identity.Role == config.RoleGateway {
		err = readCertificate(keystore.PublicName, node.Address, parseHost(node.Address))
	}
	return probe, err
}
