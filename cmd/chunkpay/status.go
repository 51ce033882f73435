package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
)

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		GroupID: groupCluster,
		Short:   "Show each shard's leader and replicas; exit 0 only if all shards serve",
		Example: "  chunkpay status\n  chunkpay status --json\n  chunkpay status --page localhost:7000",
		Args:    cobra.NoArgs,
	}
	pageAddress := command.Flags().String("page", "", "serve a live status page, without login, at this `address`")
	return configureAdminCommand(command, func(client *adminclient.Client, _ []string) error {
		client.RetryTimeout = 0
		if *pageAddress != "" {
			return serveStatusPage(command, client, *pageAddress)
		}
		status, err := client.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if err := printResult(command, status, func(output io.Writer) { printStatus(output, status) }); err != nil {
			return err
		}
		if !status.Serving {
			return errors.New("not every shard is serving")
		}
		return nil
	})
}

func printStatus(output io.Writer, status *admin.Status) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "BROKER\tADDRESS\tZONE\tLEADERS\tREPLICAS\tSTATE")
	for _, broker := range status.Brokers {
		fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%s\n",
			broker.ID, broker.Address, cmp.Or(broker.Zone, "-"), broker.LeaderCount, broker.ReplicaCount, broker.DescribeState())
	}
	fmt.Fprintln(table, "\nSHARD\tLEADER\tREPLICAS\tACCOUNTS\tOPEN CHAINS\tSTATE")
	for _, shard := range status.Shards {
		var replicas []string
		for _, replica := range shard.Replicas {
			replicas = append(replicas, fmt.Sprintf("%d:%s", replica.Broker, replica.Role))
		}
		if shard.Serving {
			state := "serving"
			if shard.AtMinimumQuorum {
				state += ", but one more reboot would stop it"
			}
			fmt.Fprintf(table, "%d\t%d\t%s\t%d\t%d\t%s\n", shard.Shard, shard.Leader, strings.Join(replicas, " "), shard.AccountCount, shard.OpenChainCount, state)
		} else {
			fmt.Fprintf(table, "%d\t-\t%s\t-\t-\twaiting: %s\n", shard.Shard, strings.Join(replicas, " "), shard.WaitReason)
		}
	}
}
