package main

import (
	"cmp"
	"crypto/ed25519"
	"log/slog"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/base/httpserver"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/media/origin"
	"github.com/novellastream/chunkpay/internal/media/origin/playerpage"
	"github.com/novellastream/chunkpay/internal/media/origin/synthetic"
)

func init() { registerCommand(newOriginCommand) }

func newOriginCommand() *cobra.Command {
	var (
		listenAddress     string
		playerDirectory   string
		syntheticCount    int
		syntheticSeed     uint64
		syntheticDuration time.Duration
	)
	command := &cobra.Command{
		Use:     "origin",
		Short:   "Serve the published titles as static files",
		Example: "  chunkpay origin\n  chunkpay origin --listen :8080 --synthetic-titles 10",
		GroupID: groupCluster,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := loadPublicCluster(command, config.RoleOrigin)
			if err != nil {
				return err
			}
			publisherKey, err := cluster.LoadPublisherPublicKey()
			if err != nil {
				return err
			}
			options := origin.Options{
				Directory:          cluster.OriginDirectory(),
				PublisherKeys:      []ed25519.PublicKey{publisherKey},
				LoadEntitlementKey: cluster.LoadLedgerPublicKey,
			}
			if syntheticCount != 0 {
				if options.Synthetic, err = synthetic.NewCatalog(syntheticSeed, syntheticCount, syntheticDuration); err != nil {
					return err
				}
			}
			listener, err := net.Listen("tcp", cmp.Or(listenAddress, cluster.Origin.Listen, cluster.Origin.Address))
			if err != nil {
				return err
			}
			handler := origin.NewHandler(options)
			if err := playerpage.Register(handler, cluster, playerDirectory); err != nil {
				slog.Info("the player page is disabled", "cause", err)
			}
			slog.Info("origin is serving", "address", listener.Addr(), "directory", options.Directory)
			return httpserver.Serve(command.Context(), listener, handler)
		},
	}
	flags := command.Flags()
	flags.StringVar(&listenAddress, "listen", "", "address to bind (default: the origin's address in the configuration)")
	flags.StringVar(&playerDirectory, "player-dir", "web/build/player", "`directory` of the built player page, which a cluster on loopback serves at /")
	flags.IntVar(&syntheticCount, "synthetic-titles", 0, "number of generated titles to add, for simulations")
	flags.Uint64Var(&syntheticSeed, "synthetic-seed", 1, "seed of the generated titles")
	flags.DurationVar(&syntheticDuration, "synthetic-duration", 45*time.Minute, "duration of each generated title")
	addSharedDirectoryFlag(command)
	return command
}
