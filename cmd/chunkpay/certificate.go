package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() { registerCommand(newRenewCertificateCommand) }

func newRenewCertificateCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "renew-certificate NAME...",
		GroupID: groupCluster,
		Short:   "Replace the TLS key and certificate of nodes",
		Long: "Replace keys/NAME.key and keys/NAME.crt. NAME is broker-ID, gateway-ID, or public for the\n" +
			"certificate that gateways show to viewers. A process uses the new files after its next restart.",
		Example: "  chunkpay renew-certificate broker-1 gateway-1 public",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			settings, err := loadCluster(command)
			if err != nil {
				return err
			}
			for _, name := range names {
				if err := settings.RenewCertificate(name); err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "Renewed keys/%s.crt.\n", name)
			}
			return nil
		},
	}
}
