// Package tlstcp is the peer transport for hosts that can reach each other
// directly: TLS 1.3 over TCP, in which the downloader dials the uploader.
//
// Each Transport has a self-signed certificate. The offer and the answer carry
// the SHA-256 fingerprints of the two certificates, so a connection is bound to
// the accounts that the gateway authenticated.
package tlstcp

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/codec"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/peer"
)

const (
	// maxHandshakes limits the inbound connections that have not authenticated.
	maxHandshakes    = 256
	handshakeTimeout = 10 * time.Second
	acceptRetryDelay = 100 * time.Millisecond
)

// Config configures a Transport.
type Config struct {
	// ListenAddress is the TCP address on which to accept downloaders. If it is
	// empty, the Transport only downloads.
	ListenAddress string
	// AdvertisedIP is the address that downloaders dial. The default is the IP
	// of ListenAddress, which must then be a specific one.
	AdvertisedIP netip.Addr
	// AllowPrivate permits dialing loopback and private addresses. It is implied
	// when the Transport advertises such an address itself. Without it, a remote
	// peer cannot direct a connection at the local network.
	AllowPrivate bool
}

// Transport implements peer.Transport. Several peers may share one.
type Transport struct {
	identity     identity
	allowPrivate bool
	listener     net.Listener // nil if the Transport only downloads
	advertised   netip.AddrPort
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup

	mutex    sync.Mutex
	attempts map[ticket]*attempt
}

// attempt is an answered offer whose downloader has not connected.
type attempt struct {
	fingerprint fingerprint
	// accepted has capacity 1. Whoever removes the attempt from
	// Transport.attempts for a connection sends it here.
	accepted chan peer.Conn
}

// New returns a Transport, which listens if config.ListenAddress is set.
func New(config Config) (*Transport, error) {
	identity, err := generateIdentity()
	if err != nil {
		return nil, err
	}
	t := &Transport{identity: identity, allowPrivate: config.AllowPrivate, attempts: make(map[ticket]*attempt)}
	if config.ListenAddress == "" {
		return t, nil
	}
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	bound := listener.Addr().(*net.TCPAddr).AddrPort()
	ip := bound.Addr().Unmap()
	if config.AdvertisedIP.IsValid() {
		ip = config.AdvertisedIP.Unmap()
	}
	t.advertised = netip.AddrPortFrom(ip, bound.Port())
	if err := checkAddress(t.advertised, true); err != nil {
		return nil, errors.Join(fmt.Errorf("listen address %q needs an advertised IP: %w", config.ListenAddress, err), listener.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.listener, t.cancel = listener, cancel
	t.allowPrivate = t.allowPrivate || isPrivate(ip)
	t.goroutines.Go(func() { t.acceptConnections(ctx) })
	return t, nil
}

// Close stops listening. Established connections stay open.
func (t *Transport) Close() error {
	if t.listener == nil {
		return nil
	}
	t.cancel()
	defer t.goroutines.Wait()
	return t.listener.Close()
}

// Kind implements peer.Transport.
func (*Transport) Kind() peer.TransportKind { return peer.TransportTLS }

// Offer implements peer.Transport.
func (t *Transport) Offer(ctx context.Context) ([]byte, func([]byte) (peer.Conn, error), error) {
	connect := func(payload []byte) (peer.Conn, error) {
		var remote answer
		if err := codec.Decode(payload, &remote); err != nil {
			return nil, fmt.Errorf("decode TLS answer: %w", err)
		}
		return t.dial(ctx, &remote)
	}
	return codec.Append(nil, &offer{fingerprint: t.identity.fingerprint}), connect, nil
}

func (t *Transport) dial(ctx context.Context, remote *answer) (peer.Conn, error) {
	if err := checkAddress(remote.address, t.allowPrivate); err != nil {
		return nil, err
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", remote.address.String())
	if err != nil {
		return nil, err
	}
	connection := newConn(socket, tls.Client, t.identity.buildClientConfig(remote.fingerprint))
	if err = connection.stream.HandshakeContext(ctx); err == nil {
		_, err = connection.Write(remote.ticket[:])
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("TLS handshake with %v: %w", remote.address, err), connection.Close())
	}
	return connection, nil
}

// Answer implements peer.Transport.
func (t *Transport) Answer(ctx context.Context, payload []byte) ([]byte, func() (peer.Conn, error), error) {
	if t.listener == nil {
		return nil, nil, errors.New("the TLS transport has no listen address: Config.ListenAddress is empty")
	}
	var remote offer
	if err := codec.Decode(payload, &remote); err != nil {
		return nil, nil, fmt.Errorf("decode TLS offer: %w", err)
	}
	local := answer{fingerprint: t.identity.fingerprint, address: t.advertised}
	rand.Read(local.ticket[:])
	pending := &attempt{fingerprint: remote.fingerprint, accepted: make(chan peer.Conn, 1)}
	t.mutex.Lock()
	t.attempts[local.ticket] = pending
	t.mutex.Unlock()

	cancelRelease := context.AfterFunc(ctx, func() {
		if t.claimAttempt(local.ticket, remote.fingerprint) == nil {
			if connection, open := <-pending.accepted; open {
				_ = connection.Close()
			}
		}
	})
	accept := func() (peer.Conn, error) {
		select {
		case connection := <-pending.accepted:
			close(pending.accepted)
			cancelRelease()
			return connection, nil
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for the downloader to connect: %w", ctx.Err())
		}
	}
	return codec.Append(nil, &local), accept, nil
}

// claimAttempt removes and returns the attempt with the given ticket, or returns
// nil if there is none for the certificate with that fingerprint.
func (t *Transport) claimAttempt(key ticket, presented fingerprint) *attempt {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pending := t.attempts[key]
	if pending == nil || pending.fingerprint != presented {
		return nil
	}
	delete(t.attempts, key)
	return pending
}

func (t *Transport) acceptConnections(ctx context.Context) {
	config := t.identity.buildServerConfig()
	handshakes := make(chan struct{}, maxHandshakes)
	for ctx.Err() == nil {
		socket, err := t.listener.Accept()
		if err != nil { // Closed, or out of file descriptors.
			_ = sleep.For(ctx, acceptRetryDelay)
			continue
		}
		handshakes <- struct{}{}
		t.goroutines.Go(func() {
			defer func() { <-handshakes }()
			t.authenticate(ctx, newConn(socket, tls.Server, config))
		})
	}
}

// authenticate hands connection to the attempt that it names, or closes it.
func (t *Transport) authenticate(ctx context.Context, connection *conn) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel() // Closes connection unless keepOpen has been called.
	keepOpen := context.AfterFunc(ctx, func() { _ = connection.Close() })
	var key ticket
	if _, err := io.ReadFull(connection, key[:]); err != nil {
		return
	}
	if pending := t.claimAttempt(key, computeRemoteFingerprint(connection.stream.ConnectionState())); pending != nil {
		keepOpen()
		pending.accepted <- connection
	}
}
