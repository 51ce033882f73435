package main

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
)

func init() { registerCommand(newUpCommand) }

func newUpCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "up",
		GroupID: groupCluster,
		Short:   "Run a cluster on this machine until Ctrl-C",
		Long: "Run a cluster on this machine until Ctrl-C. The first run creates 3 brokers, 2 gateways, an\n" +
			"origin and a STUN server on loopback; later runs keep their addresses and data.",
		Example: "  chunkpay up\n  chunkpay up --dir staging",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// CHUNKPAY_DIR may name production, whose brokers must not run twice. Start reports a failure of Load.
			if settings, err := config.Load(getDirectory(command)); err == nil && !settings.IsLocal() {
				return fmt.Errorf("the cluster in %s has brokers on other hosts, and `up` runs only a cluster on loopback; pass --dir with another directory", settings.Directory)
			}
			running, err := cluster.Start(command.Context(), cluster.Options{Directory: getDirectory(command), HasSTUN: true})
			if err != nil {
				return err
			}
			printAddresses(command.OutOrStdout(), running)
			var reported string
			for {
				select {
				case <-command.Context().Done():
					return running.Stop()
				case <-time.After(time.Second):
				}
				// The other processes keep serving after a crash, as on separate hosts.
				if err := running.Err(); err != nil && err.Error() != reported {
					reported = err.Error()
					command.PrintErrln(reported)
				}
			}
		},
	}
}

func printAddresses(output io.Writer, running *cluster.Cluster) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	processIDs := running.ProcessIDs()
	fmt.Fprintln(table, "NODE\tPID\tADDRESS\tADMIN")
	schemes := map[config.Role]string{config.RoleGateway: "https://"}
	for _, role := range []config.Role{config.RoleBroker, config.RoleGateway} {
		for _, node := range running.Config.Nodes(role) {
			identity := config.Identity{Role: role, ID: node.ID}
			fmt.Fprintf(table, "%v\t%d\t%s%s\thttps://%s\n", identity, processIDs[identity], schemes[role], node.Address, node.AdminAddress)
		}
	}
	fmt.Fprintf(table, "origin\t%d\t%s\t\n", processIDs[cluster.Origin], running.Config.OriginURL())
	if addresses := running.Config.STUN.ListAddresses(); addresses != nil {
		fmt.Fprintf(table, "stun\t%d\tstun:%s\t\n", processIDs[cluster.STUN], strings.Join(addresses, " stun:"))
	}
	table.Flush()
	fmt.Fprintf(output, "\nThe cluster is ready. Data and logs are in %s. Ctrl-C stops it.\n", running.Config.Directory)
}
