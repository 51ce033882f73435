package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
)

// configureAdminCommand adds --admin-token and --json to command, and makes it
// call run with a client of the admin API.
func configureAdminCommand(command *cobra.Command, run func(client *adminclient.Client, arguments []string) error) *cobra.Command {
	token := command.Flags().String("admin-token", "", "token for the admin API (default: signed with the cluster's admin key or, without that, from your login)")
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
		client.FirstContactTimeout = 2 * time.Second
		return run(client, arguments)
	}
	return command
}

// sendItem applies one write, and returns a refusal as an error.
func sendItem[Item admin.Write](ctx context.Context, client *adminclient.Client, item Item) (admin.Result, error) {
	if err := item.Validate(); err != nil {
		return admin.Result{}, err
	}
	results, err := adminclient.SendWrites(ctx, client, []Item{item})
	if err != nil {
		return admin.Result{}, err
	}
	return results[0], item.Route().CheckResult(results[0])
}

// writeItem applies one write, and prints the result with the text that describeResult returns.
func writeItem[Item admin.Write](command *cobra.Command, client *adminclient.Client, item Item, describeResult func(admin.Result) string) error {
	result, err := sendItem(command.Context(), client, item)
	if err != nil {
		return err
	}
	return printResult(command, result, func(output io.Writer) { fmt.Fprintln(output, describeResult(result)) })
}
