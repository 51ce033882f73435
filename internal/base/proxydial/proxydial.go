// Package proxydial opens TCP connections through the proxies that net/http supports, for
// protocols other than HTTP. net/http does not expose its own tunnels.
package proxydial

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"

	"golang.org/x/net/proxy"
)

// maxResponseSize limits the header with which a proxy answers CONNECT.
const maxResponseSize = 64 << 10

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// Selector has the type of http.ProxyFromEnvironment.
type Selector = func(*http.Request) (*url.URL, error)

// DialFunc has the type of net.Dialer.DialContext.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// DialContext implements proxy.ContextDialer.
func (f DialFunc) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return f(ctx, network, address)
}

// Dial implements proxy.Dialer.
func (f DialFunc) Dial(network, address string) (net.Conn, error) {
	return f(context.Background(), network, address)
}

// FindProxy returns the proxy that an HTTPS request to the host:port address would use, or nil.
func FindProxy(selectProxy Selector, address string) (*url.URL, error) {
	proxyURL, err := selectProxy(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	if err != nil {
		return nil, fmt.Errorf("select a proxy for %s: %w", address, err)
	}
	return proxyURL, nil
}

// Dial connects to the host:port address, through proxyURL or, if that is nil, directly.
// The proxy resolves the name. dial opens the connection to the proxy or to address.
func Dial(ctx context.Context, proxyURL *url.URL, dial DialFunc, address string) (net.Conn, error) {
	if proxyURL == nil {
		return dial(ctx, "tcp", address)
	}
	tunnel, err := openTunnel(ctx, proxyURL, dial, address)
	if err != nil {
		return nil, fmt.Errorf("connect to %s through the proxy %s://%s: %w", address, proxyURL.Scheme, proxyURL.Host, err)
	}
	return tunnel, nil
}

func openTunnel(ctx context.Context, proxyURL *url.URL, dial DialFunc, address string) (net.Conn, error) {
	if proxyURL.Scheme != "http" && proxyURL.Scheme != "https" {
		dialer, err := proxy.FromURL(proxyURL, dial)
		if err != nil {
			return nil, err
		}
		return dialer.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	}
	socket, err := dial(ctx, "tcp", net.JoinHostPort(proxyURL.Hostname(), cmp.Or(proxyURL.Port(), defaultPorts[proxyURL.Scheme])))
	if err != nil {
		return nil, err
	}
	tunnel := socket
	if proxyURL.Scheme == "https" {
		tunnel = tls.Client(socket, &tls.Config{ServerName: proxyURL.Hostname()})
	}
	stopInterrupt := context.AfterFunc(ctx, func() { _ = socket.Close() })
	err = requestTunnel(tunnel, proxyURL.User, address)
	if !stopInterrupt() {
		err = ctx.Err()
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return tunnel, nil
}

// requestTunnel sends CONNECT and reads its response. The client speaks first in the tunnel, so no byte follows that.
func requestTunnel(socket net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(socket); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(socket, maxResponseSize)), request) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("it answered CONNECT with %s", response.Status)
	}
	return err
}
