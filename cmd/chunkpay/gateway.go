package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway"
)

func init() { registerCommand(newGatewayCommand) }

func newGatewayCommand() *cobra.Command {
	var id uint16
	command := &cobra.Command{
		Use:     "gateway",
		GroupID: groupCluster,
		Short:   "Run one gateway",
		Long: "Run one gateway: the viewer WebSocket, the tracker and the HTTP API.\n\n" +
			"It accepts as many connections as its open-file limit and gateway.max_connections allow.",
		Example: "  chunkpay gateway --dir /etc/chunkpay --id 1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := loadPublicCluster(command, config.RoleGateway)
			if err != nil {
				return err
			}
			if err := gateway.TuneRuntime(&cluster.Gateway); err != nil {
				return err
			}
			return gateway.Run(command.Context(), cluster, id, slog.With("gateway", id))
		},
	}
	command.Flags().Uint16Var(&id, "id", 1, "ID of the gateway in chunkpay.toml")
	addSharedDirectoryFlag(command)
	command.AddCommand(newGatewayAddCommand(), newGatewayRemoveCommand())
	return command
}
