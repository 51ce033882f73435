package main

import (
	"encoding/base64"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func init() { registerCommand(newGatewayKeyCommand) }

func newGatewayKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "gateway-key",
		GroupID: groupCluster,
		Short:   "Print the gateways' public key, for the configuration of viewers",
		Long: "Print the public key to which a viewer seals its login, which saves it a round trip. It is derived from\n" +
			"keys/ticket.key, so `chunkpay renew-certificate ticket` replaces it. Gateways also accept the key before it.",
		Example: "  chunkpay gateway-key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := loadCluster(command)
			if err != nil {
				return err
			}
			keys, err := settings.LoadGatewayKeys()
			if err != nil {
				return err
			}
			key := base64.StdEncoding.EncodeToString(keys[0].PublicKey())
			return printResult(command, map[string]string{"gateway_key": key}, func(output io.Writer) { fmt.Fprintln(output, key) })
		},
	}
	addJSONFlag(command)
	return command
}
