package harness

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/novellastream/chunkpay/client"
	"github.com/novellastream/chunkpay/internal/load/measure"
	"github.com/novellastream/chunkpay/internal/load/network"
	"github.com/novellastream/chunkpay/protocol"
)

// dialService opens every connection from a viewer to the service.
func (g *generator) dialService(ctx context.Context, viewer *account, address string) (net.Conn, error) {
	socket, err := g.segments.Dial(ctx, g.NewDialer(viewer.Index, address), address)
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		g.Abort(fmt.Errorf("this host has no ephemeral port left for %s: widen net.ipv4.ip_local_port_range, "+
			"add gateway addresses, or add workers: %w", address, err))
	}
	return socket, err
}

// NewDialer returns the dialer with which the viewer at viewerIndex reaches the service at address.
func (e *Environment) NewDialer(viewerIndex int32, address string) *net.Dialer {
	dialer := client.NewTCPDialer()
	bindLoopbackSource(dialer, e.chooseSourceAddress(viewerIndex), address)
	return dialer
}

// chooseSourceAddress returns the address from which a viewer dials a gateway on loopback. One source
// has only the ephemeral ports for each gateway, and once half of them are taken, the kernel's search
// costs milliseconds for each connection. So the viewers are spread over many.
func (e *Environment) chooseSourceAddress(viewerIndex int32) netip.Addr {
	if e.FindSourceAddress != nil {
		return e.FindSourceAddress(viewerIndex)
	}
	// A gateway takes 127.0.0.1 for a proxy, to which it sends keep-alives that viewers never get.
	const sourceCount = 250
	return netip.AddrFrom4([4]byte{127, 0, 0, byte(2 + rand.N(sourceCount))})
}

// checkCertificate fails if viewers would not trust the gateway at address. They would
// retry without a message. An unreachable gateway is no error, since others may serve.
func checkCertificate(ctx context.Context, address string, settings *tls.Config) error {
	socket, err := (&tls.Dialer{NetDialer: &net.Dialer{Timeout: protocol.LoginTimeout}, Config: settings}).DialContext(ctx, "tcp", address)
	if err == nil {
		_ = socket.Close()
	} else if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return fmt.Errorf("viewers do not trust the certificate of %s: add its authority to the system's, or set SSL_CERT_FILE: %w", address, err)
	}
	return nil
}

// sampleSegments records the segments between viewers and the service, at the end of each second from start.
func (g *generator) sampleSegments(ctx context.Context, start time.Time) {
	if !network.CanCountSegments {
		return
	}
	for boundary := range iterateSampleTimes(ctx, start, g.Workload.SecondCount(), 1) {
		// The first sample counts as set-up.
		second, segments := boundary.Add(-time.Second), g.segments.TakeCounts()
		g.Recorder.AddCountAt(second, measure.ViewerPackets, segments.SentCount)
		g.Recorder.AddCountAt(second, measure.TotalPackets, segments.SentCount+segments.ReceivedCount)
	}
}
