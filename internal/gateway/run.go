package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"syscall"

	"github.com/novellastream/chunkpay/internal/config"
)

// Options configures Run.
type Options struct {
	Cluster  *config.Cluster
	Identity config.Identity
	// ListenAddress is the public address to bind. With SharePort, other processes of
	// the same user may bind it too, and the kernel divides the connections.
	ListenAddress string
	SharePort     bool
	// AdminListener receives the requests for metrics and health. It includes any TLS.
	AdminListener net.Listener
	Logger        *slog.Logger
}

// Run serves as one gateway process until ctx ends, and then drains it.
func Run(ctx context.Context, options Options) error {
	// Heartbeats detect unreachable viewers, so TCP keep-alive would only add packets.
	listenConfig := net.ListenConfig{KeepAlive: -1, Control: func(network, address string, raw syscall.RawConn) error {
		err := configureListener(network, address, raw)
		if options.SharePort {
			err = errors.Join(err, sharePort(raw))
		}
		return err
	}}
	listenConfig.SetMultipathTCP(false)
	listener, err := listenConfig.Listen(ctx, "tcp", options.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	server, err := newServer(ctx, options.Cluster, options.Identity, listener.(*net.TCPListener), options.AdminListener, options.Logger)
	if err != nil {
		return err
	}
	return server.serve(ctx)
}
