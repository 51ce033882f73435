package gateway

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
)

// Options configures Run.
type Options struct {
	Cluster  *config.Cluster
	Identity config.Identity
	// Listener is the result of conn.Listen or, if the host has several processes, of acceptors.Join.
	Listener net.Listener
	// AdminListener receives the requests for metrics and health. It includes any TLS.
	AdminListener net.Listener
	Logger        *slog.Logger
	// ReadClock returns the wall time of the host. The default is time.Now.
	ReadClock func() time.Time
}

// Run serves as one gateway process until ctx ends, and then drains it.
func Run(ctx context.Context, options Options) error {
	defer options.Listener.Close()
	server, err := newServer(ctx, options.Cluster, options.Identity, options.Listener, options.AdminListener, options.Logger, clusterclock.New(options.ReadClock))
	if err != nil {
		return err
	}
	return server.serve(ctx)
}
