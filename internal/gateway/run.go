package gateway

import (
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/freezes"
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
	// FrozenLists is the table that the process shares with its host, or nil if it is the only one.
	FrozenLists *freezes.Table
	// ReceivesFrozenLists is true if the caller fills FrozenLists. Otherwise the process reads them from the ledger.
	ReceivesFrozenLists bool
}

// Run serves as one gateway process until ctx ends, and then drains it.
func Run(ctx context.Context, options Options) error {
	defer options.Listener.Close()
	server, err := newServer(ctx, options)
	if err != nil {
		return err
	}
	return server.serve(ctx)
}
