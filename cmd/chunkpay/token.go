package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
)

func init() {
	registerCommand(newLoginTokenCommand)
	registerCommand(newAdminTokenCommand)
}

func newLoginTokenCommand() *cobra.Command {
	var claims auth.Claims
	command := newTokenCommand(&claims, (*config.Cluster).LoadLoginIssuer)
	command.Use, command.GroupID = "login-token ACCOUNT", groupMoney
	command.Short = "Print a viewer's login token, signed with the cluster's own login key"
	command.Example = "  chunkpay login-token alice\n  chunkpay login-token alice --titles finale --lifetime 10m"
	command.Flags().StringSliceVar(&claims.Titles, "titles", nil, "titles that the viewer may share (default: all)")
	return command
}

func newAdminTokenCommand() *cobra.Command {
	var claims auth.Claims
	var roleNames []string
	command := newTokenCommand(&claims, (*config.Cluster).LoadAdminIssuer)
	command.Use, command.GroupID = "admin-token ACTOR", groupCluster
	command.Short = "Print a token for the admin API"
	command.Example = "  chunkpay admin-token billing-system --roles billing --lifetime 720h"
	command.Flags().StringSliceVar(&roleNames, "roles", []string{string(auth.RoleSupport)}, fmt.Sprint("any of ", auth.Roles))
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, name := range roleNames {
			role, err := auth.ParseRole(name)
			if err != nil {
				return err
			}
			claims.Roles = append(claims.Roles, role)
		}
		return nil
	}
	return command
}

func newTokenCommand(claims *auth.Claims, loadIssuer func(*config.Cluster) (*auth.Issuer, error)) *cobra.Command {
	var lifetime time.Duration
	command := &cobra.Command{
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			settings, err := loadCluster(command)
			if err != nil {
				return err
			}
			issuer, err := loadIssuer(settings)
			if err != nil {
				return err
			}
			token, err := issuer.IssueToken(arguments[0], lifetime, *claims)
			if err != nil {
				return err
			}
			return printResult(command, map[string]string{"subject": arguments[0], "token": token},
				func(output io.Writer) { fmt.Fprintln(output, token) })
		},
	}
	command.Flags().DurationVar(&lifetime, "lifetime", 4*time.Hour, "time until the token expires")
	addJSONFlag(command)
	return command
}
