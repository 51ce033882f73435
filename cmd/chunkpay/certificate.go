package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

func init() {
	registerCommand(newRenewCertificateCommand)
	registerCommand(newRotateAuthorityCommand)
}

func newRenewCertificateCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "renew-certificate NAME...",
		GroupID: groupCluster,
		Short:   "Replace the TLS key and certificate of nodes",
		Long: "Replace keys/NAME.key and keys/NAME.crt. NAME is broker-ID, gateway-ID, or public for the\n" +
			"certificate that gateways show to viewers. Running nodes use the files once they are copied there.\n" +
			"The name ticket replaces the secret of TLS session tickets, which a gateway reads at its start,\n" +
			"and with it the key that `chunkpay gateway-key` prints.\n" +
			"The old certificate stays valid until `chunkpay rotate-authority` has replaced the authority.",
		Example: "  chunkpay renew-certificate broker-1 gateway-1 public",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			settings, err := loadCluster(command)
			if err != nil {
				return err
			}
			for _, name := range names {
				if err := authority.RenewCertificate(settings, name); err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "Renewed keys/%s.*\n", name)
				if name == keystore.TicketName {
					fmt.Fprintln(command.OutOrStdout(), "Once all gateways have restarted, give viewers the new output of `chunkpay gateway-key`.")
				}
			}
			return nil
		},
	}
}

var authorityInstructions = map[authority.Step]string{
	authority.AuthorityAdded: "Step 1 of 3: keys/ca.crt now holds the old and the new authority.\n" +
		"Copy it to every node and to every client that has it, restart those clients, and run this command again.",
	authority.CertificatesReissued: "Step 2 of 3: the new authority has issued all certificates again.\n" +
		"Copy keys/broker-ID.*, keys/gateway-ID.* and keys/public.* to their nodes, and run this command again.",
	authority.AuthorityRetired: "Step 3 of 3: keys/ca.crt now holds only the new authority.\n" +
		"Copy it to every node and client. To end connections made with old certificates, restart the brokers in turn.",
}

func newRotateAuthorityCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rotate-authority",
		GroupID: groupCluster,
		Short:   "Replace the certificate authority and all certificates, in three steps",
		Long: "Replace the certificate authority of the running cluster, which invalidates every earlier certificate.\n" +
			"Run it three times. Each run takes one step and names the files to copy. It changes nothing\n" +
			"while a node lacks the files of the previous step.",
		Example: "  chunkpay rotate-authority",
		Args:    cobra.NoArgs,
	}
	force := command.Flags().Bool("force", false, "take the next step without asking the nodes, such as when one is down")
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := loadCluster(command)
		if err != nil {
			return err
		}
		var poolHosts []string
		if settings.GatewayPool.Address != "" && !*force {
			if poolHosts, err = listPoolHosts(command.Context(), settings); err != nil {
				return err
			}
		}
		step, err := authority.Rotate(command.Context(), settings, *force, poolHosts...)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), authorityInstructions[step])
		}
		return err
	}
	return command
}

func listPoolHosts(ctx context.Context, settings *config.Cluster) ([]string, error) {
	client, err := adminclient.New(settings, "")
	if err != nil {
		return nil, err
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the hosts of the pool: %w", err)
	}
	var addresses []string
	for _, host := range status.Gateways {
		if host.IsInPool() {
			addresses = append(addresses, host.AdminAddress)
		}
	}
	return addresses, nil
}
