package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
	"github.com/novellastream/chunkpay/manifest"
	"github.com/novellastream/chunkpay/manifest/httpsource"
	"github.com/novellastream/chunkpay/peer/tlstcp"
)

const (
	maxIdleOriginSockets = 512
	loopbackAddress      = "127.0.0.1:0"
)

// loopback is the HTTP origin and the TLS listener that the idealLinks of one generator share.
type loopback struct {
	transport  *tlstcp.Transport
	originURL  string
	httpClient *http.Client
	logger     *slog.Logger
	stopOrigin context.CancelFunc
	server     sync.WaitGroup
}

// startLoopback accepts peers on peerIP, unless that is nil. The caller must call close.
func startLoopback(ctx context.Context, catalog *synthetic.Catalog, peerIP net.IP, logger *slog.Logger) (*loopback, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", loopbackAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for the origin: %w", err)
	}
	peerAddress := loopbackAddress
	if peerIP != nil {
		peerAddress = net.JoinHostPort(peerIP.String(), "0")
	}
	transport, err := tlstcp.New(tlstcp.Config{ListenAddress: peerAddress})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	l := &loopback{
		transport: transport, originURL: "http://" + listener.Addr().String(), logger: logger,
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxIdleOriginSockets}},
	}
	ctx, l.stopOrigin = context.WithCancel(context.WithoutCancel(ctx))
	l.server.Go(func() {
		if err := httpserver.Serve(ctx, listener, origin.NewHandler(origin.Options{Synthetic: catalog})); err != nil {
			logger.Error("the origin failed", "error", err)
		}
	})
	return l, nil
}

func (l *loopback) openSource(titleName string) (manifest.Source, error) {
	return httpsource.New(l.httpClient, origin.FormatTitleURL(l.originURL, titleName), nil)
}

func (l *loopback) close() {
	l.stopOrigin()
	l.server.Wait()
	l.httpClient.CloseIdleConnections()
	if err := l.transport.Close(); err != nil {
		l.logger.Warn("closing the peer listener failed", "error", err)
	}
}
