//go:build !js

package client

import (
	"context"
	"net"
	"time"
)

// fallbackDelay is how long a host has to accept a connection before another is tried
// as well. A needless attempt costs three packets.
const fallbackDelay = 150 * time.Millisecond

// dialResult is the outcome of one TCP handshake with a gateway's address.
type dialResult struct {
	socket  net.Conn
	address string
	err     error
}

// connectEither connects to address and, after fallbackDelay, also to any fallbackAddress. It
// returns the first connection, or the error of address. No TLS handshake is wasted.
func (d *TLSDialer) connectEither(ctx context.Context, address, fallbackAddress string) dialResult {
	if fallbackAddress == "" {
		socket, err := d.connect(ctx, address)
		return dialResult{socket, address, err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fallbackResult := make(chan dialResult)
	timer := time.AfterFunc(fallbackDelay, func() {
		ctx, cancelFallback := context.WithTimeout(ctx, promptHandshakeTimeout)
		defer cancelFallback()
		destination := fallbackAddress
		if fallbackAddress == address && d.DialTCP == nil {
			destination = resolveLastAddress(ctx, address)
		}
		socket, err := d.connect(ctx, destination)
		if err == nil {
			cancel()
		}
		fallbackResult <- dialResult{socket, fallbackAddress, err}
	})
	socket, err := d.connect(ctx, address)
	if err == nil {
		cancel()
	}
	if !timer.Stop() {
		if fallback := <-fallbackResult; fallback.err == nil && err != nil {
			return fallback
		} else if fallback.err == nil {
			_ = fallback.socket.Close()
		}
	}
	return dialResult{socket, address, err}
}

func (d *TLSDialer) connect(ctx context.Context, address string) (net.Conn, error) {
	if d.DialTCP != nil {
		return d.DialTCP(ctx, "tcp", address)
	}
	return NewTCPDialer().DialContext(ctx, "tcp", address)
}

// resolveLastAddress returns the host of a pool that a net.Dialer would try last, after 2 s
// for each of the others. After an error it returns address, whose dial reports the same.
func resolveLastAddress(ctx context.Context, address string) string {
	name, port, _ := net.SplitHostPort(address)
	if hosts, _ := net.DefaultResolver.LookupHost(ctx, name); len(hosts) > 0 {
		return net.JoinHostPort(hosts[len(hosts)-1], port)
	}
	return address
}
