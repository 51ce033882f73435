package main

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/stunserver"
)

func init() { registerCommand(newSTUNCommand) }

func newSTUNCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "stun",
		GroupID: groupCluster,
		Short:   "Run the STUN server, with which viewers connect across NATs",
		Long: "Run the STUN server, from whose two UDP ports viewers learn their public address and their NAT's kind.\n" +
			"It holds no key and no state, so any number of hosts can serve one name.",
		Example: "  chunkpay stun --dir /cluster\n  chunkpay stun --listen :7400,:7401 --metrics :7402   # without a cluster directory",
		Args:    cobra.NoArgs,
	}
	addresses := command.Flags().StringSlice("listen", nil, "two UDP `addresses` to bind (default: from [stun] in chunkpay.toml)")
	metricsAddress := command.Flags().String("metrics", "", "`address` at which to serve /metrics and /healthz over HTTP")
	addSharedDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *addresses == nil {
			cluster, err := loadPublicCluster(command, config.RoleSTUN)
			if err != nil {
				return err
			}
			if cluster.STUN.Host == "" {
				return fmt.Errorf("%s has no [stun] table; add one with host and ports, or pass --listen", cluster.ResolvePath(config.FileName))
			}
			*addresses = cluster.STUN.ListListenAddresses()
		}
		server, err := stunserver.Listen(*addresses)
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(command.Context())
		group.Go(func() error { return server.Serve(ctx) })
		if *metricsAddress != "" {
			group.Go(func() error {
				listener, err := net.Listen("tcp", *metricsAddress)
				if err != nil {
					return fmt.Errorf("--metrics: %w", err)
				}
				return httpserver.Serve(ctx, listener, newSTUNMonitoringHandler(server))
			})
		}
		slog.Info("the STUN server is listening", "addresses", server.ListAddresses())
		return group.Wait()
	}
	return command
}

func newSTUNMonitoringHandler(server *stunserver.Server) http.Handler {
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(server, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	httpserver.AddMonitoringRoutes(mux, registry, func() (string, error) { return "ok", nil })
	return mux
}
