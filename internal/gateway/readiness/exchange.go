package readiness

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/novellastream/chunkpay/internal/api/httpjson"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// StatePath is where the public address of a gateway tells other gateways its State.
	// That address stays reachable when the private network fails.
	StatePath = "/v1/host-state"
	// hostHeader names the asking host, since a balancer may return its request to it.
	hostHeader   = "Chunkpay-Host"
	maxStateSize = 1 << 10
	// tlsMaxAge is the time after which the trusted certificates are read again.
	tlsMaxAge = time.Minute
)

// Exchange passes a State between gateways.
type Exchange struct {
	cluster               *config.Cluster
	authorization, hostID string
	// trust is a semaphore that holds the cached TLS settings.
	trust chan cachedTLS
}

type cachedTLS struct {
	settings *tls.Config
	loadedAt time.Time
}

// NewExchange takes a secret that all gateways share, and a hostID that the processes of one host share.
func NewExchange(cluster *config.Cluster, secret []byte, hostID string) *Exchange {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(StatePath))
	e := &Exchange{cluster, "Bearer " + hex.EncodeToString(mac.Sum(nil)), hostID, make(chan cachedTLS, 1)}
	e.trust <- cachedTLS{}
	return e
}

// ServeState answers a request for StatePath.
func (e *Exchange) ServeState(writer http.ResponseWriter, request *http.Request, state State) *protocol.Error {
	if !hmac.Equal([]byte(request.Header.Get("Authorization")), []byte(e.authorization)) {
		return protocol.Errorf(protocol.CodeUnauthenticated, "only gateways may read %s", StatePath)
	}
	if request.Header.Get(hostHeader) == e.hostID {
		state = State{}
	}
	httpjson.WriteResponse(writer, state, nil)
	return nil
}

// loadTLS trusts what viewers trust, and the gateways' own certificate, whoever has issued it.
func (e *Exchange) loadTLS() (*tls.Config, error) {
	cached := <-e.trust
	defer func() { e.trust <- cached }()
	if time.Since(cached.loadedAt) >= tlsMaxAge {
		settings, err := e.cluster.LoadViewerTLS()
		if err != nil {
			return nil, err
		}
		if certificate, err := e.cluster.LoadPublicCertificate(); err == nil {
			settings.RootCAs.AddCert(certificate.Leaf)
		}
		settings.MinVersion = tls.VersionTLS12
		cached = cachedTLS{settings, time.Now()}
	}
	return cached.settings.Clone(), nil
}

// FetchState asks the gateway at address. With isPeer, that is a host behind the pool's address.
func (e *Exchange) FetchState(ctx context.Context, address string, isPeer bool) (state State, _ error) {
	settings, err := e.loadTLS()
	if err != nil {
		return state, err
	}
	if isPeer {
		settings.ServerName, _, _ = net.SplitHostPort(e.cluster.GatewayPool.Address) // The configuration is valid.
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+StatePath, nil)
	if err != nil {
		return state, err
	}
	request.Header = http.Header{"Authorization": {e.authorization}, hostHeader: {e.hostID}}
	transport := &http.Transport{TLSClientConfig: settings, DisableKeepAlives: true}
	// This also ends a dial to a hung host.
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return state, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return state, fmt.Errorf("%s of %s has status %d, expected 200", StatePath, address, response.StatusCode)
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxStateSize)).Decode(&state)
	return state, err
}
