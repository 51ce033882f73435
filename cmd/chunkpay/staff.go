package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/stafflogin"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/protocol"
)

func init() {
	registerCommand(newLoginCommand)
	registerCommand(newLogoutCommand)
	registerCommand(newStaffKeyCommand)
}

func newLoginCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "login",
		GroupID: groupCluster,
		Short:   "Log in through the company's identity provider, for the commands that use the admin API",
		Long: "Log in through the identity provider of the table [staff], and keep its token in your cache directory.\n" +
			"Later commands exchange that token for short-lived admin tokens, until it expires.",
		Example: "  chunkpay login\n  chunkpay login --identity-token-file token.jwt",
		Args:    cobra.NoArgs,
	}
	tokenPath := command.Flags().String("identity-token-file", "",
		"read the provider's token from this `file`, or from standard input if it is -, in place of a login in the browser")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := loadCluster(command)
		switch {
		case err != nil:
			return err
		case cluster.Staff == nil:
			return fmt.Errorf("%s has no table [staff]", cluster.ResolvePath(config.FileName))
		case !adminclient.UsesStaffLogin(cluster):
			return fmt.Errorf("commands in %s use its keys/admin.key in place of a login; "+
				"copy only %s and keys/ca.crt to another directory, and pass that as --dir", cluster.Directory, config.FileName)
		}
		identityToken, err := obtainIdentityToken(command, cluster.Staff, *tokenPath)
		if err != nil {
			return err
		}
		issued, err := adminclient.ExchangeToken(command.Context(), cluster, identityToken)
		if err != nil {
			return err
		}
		if err := stafflogin.SaveToken(cluster, identityToken); err != nil {
			return err
		}
		return printResult(command, issued, func(output io.Writer) {
			fmt.Fprintf(output, "Logged in as %s, with the roles %v.\n", issued.Actor, issued.Roles)
		})
	}
	return command
}

// obtainIdentityToken reads the file at path or, if path is empty, asks the provider.
func obtainIdentityToken(command *cobra.Command, staff *config.Staff, path string) (string, error) {
	if path == "" {
		return stafflogin.RequestToken(command.Context(), staff, func(pageURL, code string) {
			command.PrintErrf("Open %s in a browser, and confirm the code %s.\n", pageURL, code)
		})
	}
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		input = file
	}
	// Windows PowerShell writes the output of a command in UTF-16.
	decoded := transform.NewReader(input, unicode.BOMOverride(transform.Nop))
	content, err := io.ReadAll(io.LimitReader(decoded, 2*protocol.MaxLoginTokenSize))
	fields := strings.Fields(string(content))
	if err == nil && len(fields) != 1 {
		err = errors.New("expected one JSON Web Token, and nothing else")
	}
	if err != nil {
		return "", fmt.Errorf("--identity-token-file %s: %w", path, err)
	}
	return fields[0], nil
}

func newLogoutCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "logout",
		GroupID: groupCluster,
		Short:   "Remove the token that `chunkpay login` has stored",
		Example: "  chunkpay logout",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := loadCluster(command)
			if err == nil {
				err = stafflogin.RemoveToken(cluster)
			}
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "Logged out.")
			}
			return err
		},
	}
}

func newStaffKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "staff-key",
		GroupID: groupCluster,
		Short:   "Create or replace the key with which brokers sign the admin tokens of the staff",
		Long: "Create or replace keys/staff.key, which the table [staff] needs. A running broker uses a replaced key once it\n" +
			"is copied there, and then refuses the tokens of the earlier one.",
		Example: "  chunkpay staff-key",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := loadCluster(command)
			if err == nil {
				err = cluster.ReplaceStaffKey()
			}
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), "keys/staff.key is new. Send every broker its bundle.")
			}
			return err
		},
	}
}
