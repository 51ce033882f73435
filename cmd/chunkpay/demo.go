package main

import (
	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/load/demo"
)

func init() { registerCommand(newDemoCommand) }

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "demo",
		GroupID: groupLoad,
		Short:   "Watch a small swarm pay, cheat and survive a broker crash, in under a minute",
		Example: "  chunkpay demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.Run(command.Context(), command.OutOrStdout())
		},
	}
}
