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
	"github.com/novellastream/chunkpay/internal/keystore"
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
		return errors.New("it does not have the new keys/ca.crt")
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

// checkNodes probes every node and returns the joined errors of check, unless skip is set.
func checkNodes(ctx context.Context, cluster *config.Cluster, skip bool, check func(*nodeProbe) error) error {
	if skip {
		return nil
	}
	var errs []error
	for _, identity := range cluster.ListIdentities() {
		probe, err := probeNode(ctx, cluster, identity)
		if err == nil {
			err = check(probe)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%v is not ready for the next step: %w", identity, err))
		}
	}
	return errors.Join(errs...)
}

func probeNode(ctx context.Context, cluster *config.Cluster, identity config.Identity) (*nodeProbe, error) {
	node, nodeErr := cluster.FindNode(identity)
	settings, err := cluster.LoadViewerTLS()
	if err := errors.Join(nodeErr, err); err != nil {
		return nil, err
	}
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
	err = readCertificate(identity.String(), node.AdminAddress, identity.FormatServerName())
	if err == nil && identity.Role == config.RoleGateway {
		err = readCertificate(keystore.PublicName, node.Address, parseHost(node.Address))
	}
	return probe, err
}
