package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
)

// configureAdminCommand adds --admin-token and --json to command, and makes it
// call run with a client of the admin API.
func configureAdminCommand(command *cobra.Command, run func(client *adminclient.Client, arguments []string) error) *cobra.Command {
	token := command.Flags().String("admin-token", "", "token for the admin API (default: signed with the cluster's admin key)")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := loadCluster(command)
		if err != nil {
			return err
		}
		client, err := adminclient.New(settings, *token)
		if err != nil {
			return err
		}
		return run(client, arguments)
	}
	return command
}

// writeItem applies one item through a bulk method of the admin client, and
// prints the result with the line that describeResult returns.
func writeItem[Item any](
	command *cobra.Command, item Item,
	write func(context.Context, []Item) ([]admin.Result, error), describeResult func(admin.Result) string,
) error {
	results, err := write(command.Context(), []Item{item})
	if err != nil {
		return err
	}
	if err := results[0].Err(); err != nil {
		return err
	}
	return printResult(command, results[0], func(output io.Writer) { fmt.Fprintln(output, describeResult(results[0])) })
}
