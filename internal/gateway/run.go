package gateway

import (
	"context"
	"log/slog"
	"net"

	"github.com/novellastream/chunkpay/internal/config"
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
}

// Run serves as one gateway process until ctx ends, and then drains it.
func Run(ctx context.Context, options Options) error {
	defer options.Listener.Close()
	server, err := newServer(ctx, options.Cluster, options.Identity, options.Listener, options.AdminListener, options.Logger)
	if err != nil {
		return err
	}
	return server.serve(ctx)
}
