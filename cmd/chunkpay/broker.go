package main

import (
	"cmp"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/broker"
)

func init() { registerCommand(newBrokerCommand) }

func newBrokerCommand() *cobra.Command {
	var options broker.Options
	command := &cobra.Command{
		Use:     "broker",
		GroupID: groupCluster,
		Short:   "Run one broker, or add, change, drain or remove one",
		Long: "Run one broker: replicas of the ledger's shards, and the admin API.\n\n" +
			"A broker whose data directory is missing or empty rebuilds its replicas from the others.\n" +
			"On SIGTERM or Ctrl-C, it hands its shards over before it exits.",
		Example: "  chunkpay broker --dir /etc/chunkpay --id 1 --data /var/lib/chunkpay",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Cluster, err = loadCluster(command); err != nil {
				return err
			}
			if !command.Flags().Changed("id") {
				options.ID = cmp.Or(options.Cluster.FindInstalledBroker(), 1)
			}
			options.DataDirectory = cmp.Or(options.DataDirectory, options.Cluster.DataDirectory(options.ID))
			options.Logger, options.LogOutput = slog.Default(), logOutput
			broker.TuneRuntime(command.Context(), options.Logger)
			return broker.Run(command.Context(), options)
		},
	}
	command.Flags().Uint16Var(&options.ID, "id", 0, "ID of the broker in chunkpay.toml (default: the only one whose key is installed, or else 1)")
	command.Flags().StringVar(&options.DataDirectory, "data", "", "data `directory` (default: data/broker-ID in the cluster directory)")
	command.AddCommand(newBrokerAddCommand(), newBrokerSetZoneCommand(), newBrokerDrainCommand(), newBrokerRemoveCommand())
	command.AddCommand(newRemovedCommand("override", "Stop the brokers, import the surviving disks with `chunkpay backup --from-disk`, "+
		"and run `chunkpay restore`. See docs/backup-and-restore.md."))
	return command
}
