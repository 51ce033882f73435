//go:build !js

package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"github.com/novellastream/chunkpay/internal/base/redirect"
	"github.com/novellastream/chunkpay/internal/viewer/timing"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// sessionCacheSize is the number of host names whose TLS session is kept.
	sessionCacheSize = 4
	// maxDirectorySize exceeds the encoding of the largest directory.
	maxDirectorySize = 2 << 20
	// maxUpgradeRequestSize fits a request with the largest sealed login, which is then one TLS record.
	maxUpgradeRequestSize = 8 << 10
)

// TLSDialer dials gateways over TCP, TLS and WebSocket, and resumes TLS sessions.
// Use one for each viewer. The zero value trusts the system's roots.
type TLSDialer struct {
	// TLS may be nil, and may be shared. Unless it has a ClientSessionCache, the
	// dialer keeps its own.
	TLS *tls.Config
	// DialTCP defaults to the DialContext method of NewTCPDialer.
	DialTCP func(ctx context.Context, network, address string) (net.Conn, error)
	// LookupHost returns the IP addresses of a name, which consecutive dials use in turn. It
	// defaults to that of net.DefaultResolver, unless DialTCP is set, which then receives the name.
	LookupHost func(ctx context.Context, name string) ([]string, error)
	// Proxy is like that of http.Transport, for a request to the gateway. The proxy resolves the name. Unless DialTCP
	// or LookupHost is set, it defaults to http.ProxyFromEnvironment, which reads HTTPS_PROXY and NO_PROXY.
	Proxy func(*http.Request) (*url.URL, error)

	once         sync.Once
	sessionCache tls.ClientSessionCache
	mutex        sync.Mutex
	// recentHosts holds the hosts that have been dialed, the most recent last.
	recentHosts []string
}

func newDefaultDialer() Dialer { return new(TLSDialer) }

// Dial implements Dialer.
func (d *TLSDialer) Dial(ctx context.Context, address string) (Conn, error) {
	return dialGateway(ctx, d, &dialAttempt{address: address, fallbackAddress: address, tcpTimeout: timing.DialTimeout})
}

// dialGateway sets attempt.isAccepted and attempt.hasPromptHandshake. Only a TLSDialer shows that no host has accepted.
func dialGateway(ctx context.Context, dialer Dialer, attempt *dialAttempt) (_ Conn, err error) {
	defer func() {
		attempt.hasPromptHandshake = err == nil && time.Since(attempt.startedAt) < timing.SingleSYNTimeout
	}()
	tlsDialer, isTLS := dialer.(*TLSDialer)
	if !isTLS {
		attempt.isAccepted = true
		return dialer.Dial(ctx, attempt.address)
	}
	dialed := tlsDialer.connectAny(ctx, attempt)
	if attempt.host = dialed.host; dialed.err != nil {
		return nil, dialed.err
	}
	tlsDialer.recordHost(dialed.host) // A later dial prefers even a fallback that has lost.
	attempt.address, attempt.host, attempt.isAccepted = dialed.address, dialed.host, true
	attempt.handshakeHost.Store(dialed.host)
	return tlsDialer.startTLS(ctx, dialed.socket, dialed.address)
}

// startTLS closes socket if it fails.
func (d *TLSDialer) startTLS(ctx context.Context, socket net.Conn, address string) (Conn, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	conn := &webSocket{socket: socket, stream: tls.Client(socket, d.buildTLSConfig(host)), address: address}
	stopInterrupt := context.AfterFunc(ctx, func() { _ = socket.Close() })
	err = conn.stream.Handshake()
	if !stopInterrupt() {
		err = ctx.Err()
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}

func (d *TLSDialer) buildTLSConfig(host string) *tls.Config {
	d.once.Do(func() { d.sessionCache = tls.NewLRUClientSessionCache(sessionCacheSize) })
	config := d.TLS.Clone()
	if config == nil {
		config = new(tls.Config)
	}
	if config.ServerName == "" {
		config.ServerName = host
	}
	if config.ClientSessionCache == nil {
		config.ClientSessionCache = d.sessionCache
	}
	// Otherwise an early frame above 1.2 KB takes several records and writes.
	config.DynamicRecordSizingDisabled = true
	return config
}

// webSocket is the client side of a WebSocket. It holds no buffers of its own.
type webSocket struct {
	socket net.Conn
	// stream serializes its writes, and each frame is one write.
	stream  *tls.Conn
	address string
	// upgradeOnce sets reader and upgradeErr.
	upgradeOnce sync.Once
	reader      io.Reader
	upgradeErr  error
	// hasRaisedLimit is the state of adjustRetransmissionLimit, which only ReadFrame calls.
	hasRaisedLimit bool
}

// Upgrade implements UpgradeConn. It does nothing if the handshake is done.
func (w *webSocket) Upgrade(subprotocols []string) (selected string, _ error) {
	w.upgradeOnce.Do(func() {
		dialer := ws.Dialer{Protocols: subprotocols}
		if len(subprotocols) > 0 {
			dialer.WriteBufferSize = maxUpgradeRequestSize
		}
		buffered, handshake, err := dialer.Upgrade(w.stream, &url.URL{Scheme: "wss", Host: w.address, Path: protocol.ConnectPath})
		w.reader, w.upgradeErr, selected = w.stream, err, handshake.Protocol
		if buffered != nil {
			early, _ := buffered.Peek(buffered.Buffered()) // Reading buffered bytes cannot fail.
			w.reader = io.MultiReader(bytes.NewReader(bytes.Clone(early)), w.stream)
			ws.PutReader(buffered)
		}
	})
	return selected, w.upgradeErr
}

func (w *webSocket) ReadFrame() ([]byte, error) {
	if _, err := w.Upgrade(nil); err != nil {
		return nil, err
	}
	var frame []byte
	for {
		header, err := ws.ReadHeader(w.reader)
		if err != nil {
			return nil, err
		}
		if header.Masked || header.Length < 0 || header.Length > int64(protocol.MaxFrameSize-len(frame)) {
			return nil, fmt.Errorf("WebSocket frame is masked, or its %d bytes exceed the limit of %d", header.Length, protocol.MaxFrameSize)
		}
		payload := make([]byte, header.Length)
		if _, err := io.ReadFull(w.reader, payload); err != nil {
			return nil, err
		}
		w.adjustRetransmissionLimit()
		switch {
		case header.OpCode == ws.OpClose:
			status, reason := ws.ParseCloseFrameData(payload)
			return nil, fmt.Errorf("the gateway closed the WebSocket with status %d %q", status, reason)
		case header.OpCode == ws.OpPing:
			if err := w.writeMasked(ws.NewPongFrame(payload)); err != nil {
				return nil, err
			}
		case header.OpCode.IsControl():
		case header.Fin && frame == nil:
			return payload, nil
		case header.Fin:
			return append(frame, payload...), nil
		default:
			frame = append(frame, payload...)
		}
	}
}

func (w *webSocket) WriteFrame(frame []byte) error {
	if _, err := w.Upgrade(nil); err != nil {
		return err
	}
	return w.writeMasked(ws.NewBinaryFrame(frame))
}

func (w *webSocket) writeMasked(frame ws.Frame) error {
	scratch := scratchPool.Get().(*[]byte)
	defer scratchPool.Put(scratch)
	*scratch = slices.Grow((*scratch)[:0], ws.MaxHeaderSize+len(frame.Payload))
	output := bytes.NewBuffer(*scratch)
	if err := ws.WriteFrame(output, ws.MaskFrameInPlace(frame)); err != nil {
		return err
	}
	_, err := w.stream.Write(output.Bytes())
	return err
}

// Close omits the closing handshakes of WebSocket and TLS, which could block.
// Every message states its length, so a truncation is detected without them.
func (w *webSocket) Close() error {
	w.limitOrphanRetransmissions()
	return w.socket.Close()
}

// FetchDirectory returns a source that downloads the directory from baseURL, such
// as "https://gateway.example.com". tlsConfig may be nil. See CacheDirectory.
func FetchDirectory(baseURL string, tlsConfig *tls.Config) DirectorySource {
	return (&TLSDialer{TLS: tlsConfig}).FetchDirectory(baseURL)
}

// FetchDirectory is like the function of that name, but connects with d.TLS, d.DialTCP and d.Proxy.
func (d *TLSDialer) FetchDirectory(baseURL string) DirectorySource {
	httpClient := &http.Client{
		Transport:     &http.Transport{TLSClientConfig: d.TLS, DialContext: d.DialTCP, Proxy: d.selectProxy, DisableKeepAlives: true},
		CheckRedirect: redirect.RefuseDowngrade,
	}
	directoryURL := baseURL + protocol.BinaryDirectoryPath
	return func(ctx context.Context) (*Directory, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, directoryURL, nil)
		if err != nil {
			return nil, err
		}
		// net/http continues the dial of a request that has ended. Its SYNs would load a congested
		// network for minutes, and its handshake would take an admission from a viewer.
		defer httpClient.CloseIdleConnections()
		response, err := httpClient.Do(request)
		if err != nil {
			return nil, err
		}
		defer func() { _ = response.Body.Close() }()
		if response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("%s: HTTP status %d", directoryURL, response.StatusCode)
		}
		data, err := io.ReadAll(io.LimitReader(response.Body, maxDirectorySize))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", directoryURL, err)
		}
		return DecodeDirectory(data)
	}
}

// fetchesDirectoryForReplacement makes a speculative dial before the first login look for other gateways.
const fetchesDirectoryForReplacement = true
