package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() { registerCommand(newRotateAdminKeyCommand) }

func newRotateAdminKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rotate-admin-key",
		GroupID: groupCluster,
		Short:   "Sign admin tokens with a new key, or invalidate those of earlier keys",
		Long: "Replace keys/admin.key, and add the new key to keys/admin.jwks. Earlier tokens stay valid until\n" +
			"--retire-others. Running brokers use keys/admin.jwks once it is copied there.",
		Example: "  chunkpay rotate-admin-key\n  chunkpay rotate-admin-key --retire-others",
		Args:    cobra.NoArgs,
	}
	retire := command.Flags().Bool("retire-others", false, "create no key, and remove all but the current one from keys/admin.jwks")
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := loadCluster(command)
		if err != nil {
			return err
		}
		change, result := settings.RotateAdminKey, "keys/admin.key is new, and earlier tokens are still valid."
		if *retire {
			change, result = settings.RetireAdminKeys, "Only tokens of the current keys/admin.key are valid."
		}
		if err = change(); err == nil {
			err = settings.AttachRolloutOrder()
		}
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), result, "Copy keys/admin.jwks to every broker.")
		}
		return err
	}
	return command
}
