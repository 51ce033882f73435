package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/fleet"
)

func init() { registerCommand(newGatewayCommand) }

func newGatewayCommand() *cobra.Command {
	options := fleet.Options{Identity: config.PoolIdentity}
	command := &cobra.Command{
		Use:     "gateway",
		GroupID: groupCluster,
		Short:   "Run the gateway processes of this host",
		Long: "Run the gateway processes of this host, which serve the viewers' WebSocket and the HTTP API on one port.\n\n" +
			"A host of the pool runs as many processes as its cores and its open-file limit call for, and restarts\n" +
			"any that fails. On SIGTERM or Ctrl-C, they move their viewers away within 20 s.",
		Example: "  chunkpay gateway --dir /cluster\n  chunkpay gateway --dir /cluster --listen 127.0.0.1:7200   # behind a local proxy",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.Uint16Var(&options.Identity.ID, "id", 0, "ID of a gateway that chunkpay.toml lists (default: the pool, or 1 if there is none)")
	flags.StringVar(&options.Listen, "listen", "", "`address` to bind for viewers (default: from chunkpay.toml)")
	flags.StringVar(&options.AdminListen, "admin-listen", "", "`address` to bind for metrics and health (default: from chunkpay.toml)")
	flags.StringVar(&options.Zone, "zone", "", "failure zone of this host, by which status checks that the loss of a zone would fit")
	flags.IntVar(&options.ProcessCount, "processes", 0, "number of processes (default: sized for the host in the pool, otherwise 1)")
	workerIndex := flags.Int("worker", 0, "run as the child process of this command with this index")
	cobra.CheckErr(flags.MarkHidden("worker"))
	addSharedDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Cluster, err = loadPublicCluster(command, config.RoleGateway); err != nil {
			return err
		}
		if !flags.Changed("id") && options.Cluster.GatewayPool.Address == "" {
			options.Identity.ID = 1
		}
		if flags.Changed("worker") {
			return fleet.RunWorker(command.Context(), options, *workerIndex, command.InOrStdin(), command.OutOrStdout())
		}
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		options.WorkerCommand = append(append([]string{executable}, os.Args[1:]...), "--worker")
		return fleet.RunHost(command.Context(), options)
	}
	command.AddCommand(newGatewayPoolCommand(), newGatewayAddCommand(), newGatewayRemoveCommand())
	return command
}
