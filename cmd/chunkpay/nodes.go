package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
)

// configureNodeCommand makes command take the ID of a node, call run, and print
// the message that run returns.
func configureNodeCommand(command *cobra.Command, run func(*adminclient.Client, *config.Cluster, uint16) (string, error)) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		return runNodeCommand(command, client, arguments[0], run)
	})
}

func runNodeCommand(command *cobra.Command, client *adminclient.Client, argument string, run func(*adminclient.Client, *config.Cluster, uint16) (string, error)) error {
	id, err := strconv.ParseUint(argument, 10, 16)
	if err != nil || id == 0 {
		return fmt.Errorf("ID %q is not between 1 and 65535", argument)
	}
	settings, err := loadCluster(command)
	if err != nil {
		return err
	}
	message, err := run(client, settings, uint16(id))
	if err != nil {
		return err
	}
	return printResult(command, map[string]any{"id": id, "message": message}, func(output io.Writer) { fmt.Fprintln(output, message) })
}

func addAddressFlags(command *cobra.Command, node *config.Node) {
	command.Flags().StringVar(&node.Address, "address", "", "`host:port` of the node")
	command.Flags().StringVar(&node.AdminAddress, "admin-address", "", "`host:port` of the node's admin server")
	command.Flags().StringVar(&node.ListenHost, "listen-host", "", "host that the node binds, such as 0.0.0.0 (default: its own host)")
	cobra.CheckErr(command.MarkFlagRequired("address"))
	cobra.CheckErr(command.MarkFlagRequired("admin-address"))
}

func newBrokerAddCommand() *cobra.Command {
	var node config.Node
	command := &cobra.Command{
		Use:   "add ID",
		Short: "Add a broker to the running cluster",
		Long: "Add a broker: list it in chunkpay.toml, issue its certificate, and make it a member.\n" +
			"Then copy its files (see docs/deployment.md) to its host and start it. Replicas move to it unaided.",
		Example: "  chunkpay broker add 4 --address db4:7100 --admin-address db4:7101 --zone rack-2",
	}
	addAddressFlags(command, &node)
	command.Flags().StringVar(&node.Zone, "zone", "", "failure zone; a shard's replicas are spread over zones")
	spare := command.Flags().Bool("spare", false, "host replicas only while too few other brokers are available")
	return configureNodeCommand(command, func(client *adminclient.Client, settings *config.Cluster, id uint16) (string, error) {
		node.ID = id
		if err := errors.Join(validateAddedNode(node), checkZoneIsGiven(settings, node)); err != nil {
			return "", err
		}
		if err := authority.AddNode(settings, config.RoleBroker, node); err != nil {
			return "", err
		}
		change := admin.BrokerChange{Address: node.Address, RemovedIDs: authority.ListRemovedBrokers(settings), Member: admin.Member{Zone: node.Zone, Spare: *spare}}
		return fmt.Sprintf("Broker %d is a member. Start it with: chunkpay broker --id %d", id, id), client.SetBroker(command.Context(), id, change)
	})
}

func newBrokerDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "drain ID",
		Short:   "Move all replicas off a broker, running or not, and wait for that",
		Example: "  chunkpay broker drain 1\n  chunkpay broker drain 1 --cancel",
	}
	cancel := command.Flags().Bool("cancel", false, "let the broker host replicas again")
	return configureNodeCommand(command, func(client *adminclient.Client, _ *config.Cluster, id uint16) (string, error) {
		if err := client.SetDraining(command.Context(), id, !*cancel); err != nil || *cancel {
			return fmt.Sprintf("Broker %d may host replicas.", id), err
		}
		return fmt.Sprintf("Broker %d is drained.", id), client.WaitUntilDrained(command.Context(), id, func(replicaCount int) {
			command.PrintErrf("broker %d hosts %d replicas\n", id, replicaCount)
		})
	})
}

func newBrokerRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "remove ID",
		Short:   "Remove a drained broker from the cluster and from chunkpay.toml",
		Example: "  chunkpay broker drain 1 && chunkpay broker remove 1",
	}
	return configureNodeCommand(command, func(client *adminclient.Client, settings *config.Cluster, id uint16) (string, error) {
		if err := checkBrokerHasExisted(command.Context(), client, settings, id); err != nil {
			return "", err
		}
		if err := client.RemoveBroker(command.Context(), id); err != nil {
			return "", err
		}
		return fmt.Sprintf("Broker %d is removed, and can be stopped.", id), settings.RemoveNode(config.Identity{Role: config.RoleBroker, ID: id})
	})
}

// checkBrokerHasExisted accepts a removed broker that has left its certificate, so that a removal can be repeated.
func checkBrokerHasExisted(ctx context.Context, client *adminclient.Client, cluster *config.Cluster, id uint16) error {
	if _, err := cluster.FindNode(config.Identity{Role: config.RoleBroker, ID: id}); err == nil || slices.Contains(authority.ListRemovedBrokers(cluster), id) {
		return nil
	}
	settings, err := client.GetSettings(ctx)
	if err != nil || slices.ContainsFunc(settings.Brokers, func(broker wire.BrokerAddress) bool { return broker.ID == id }) {
		return err
	}
	status, err := client.GetBestStatus(ctx)
	if err == nil && !slices.ContainsFunc(status.Brokers, func(broker admin.BrokerStatus) bool { return broker.ID == id }) {
		return fmt.Errorf("the cluster has no broker %d", id)
	}
	return err
}

func newGatewayAddCommand() *cobra.Command {
	var node config.Node
	command := &cobra.Command{
		Use:   "add ID",
		Short: "Add a gateway to the running cluster",
		Long: "Add a gateway: list it in chunkpay.toml and in the viewers' directory, and issue its certificate.\n" +
			"Then copy its files (see docs/deployment.md) to its host and start it. keys/public.crt must cover its host.",
		Example: "  chunkpay gateway add 3 --address edge2:7200 --admin-address edge2:7201",
	}
	addAddressFlags(command, &node)
	return configureNodeCommand(command, func(client *adminclient.Client, settings *config.Cluster, id uint16) (string, error) {
		node.ID = id
		if err := validateAddedNode(node); err != nil {
			return "", err
		}
		if err := authority.AddNode(settings, config.RoleGateway, node); err != nil {
			return "", err
		}
		_, err := client.UpdateSettings(command.Context(), func(s *admin.Settings) { s.SetGatewayListed(node.Address, true) })
		return fmt.Sprintf("Gateway %d is listed. Start it with: chunkpay gateway --id %d", id, id), err
	})
}

func newGatewayRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove ID|ADDRESS",
		Short: "Remove a listed gateway, or forget a dead host of the pool",
		Long: "With an ID, remove that gateway from the viewers' directory and from chunkpay.toml. With the admin\n" +
			"address of a dead host of the pool, remove it from `chunkpay status`. A host that runs is listed again.",
		Example: "  chunkpay gateway remove 2\n  chunkpay gateway remove 10.0.0.7:7201",
		Args:    cobra.ExactArgs(1),
	}
	removeListed := func(client *adminclient.Client, settings *config.Cluster, id uint16) (string, error) {
		identity := config.Identity{Role: config.RoleGateway, ID: id}
		node, err := settings.FindNode(identity)
		if err != nil {
			return "", err
		}
		if _, err := client.UpdateSettings(command.Context(), func(s *admin.Settings) { s.SetGatewayListed(node.Address, false) }); err != nil {
			return "", err
		}
		return fmt.Sprintf("Gateway %d is not listed. It serves its viewers until it is stopped.", id), settings.RemoveNode(identity)
	}
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		address := arguments[0]
		if !strings.Contains(address, ":") {
			return runNodeCommand(command, client, arguments[0], removeListed)
		}
		if _, err := adminclient.Call[struct{}](command.Context(), client, http.MethodDelete, admin.PathGatewayHosts+url.PathEscape(address), nil); err != nil {
			return err
		}
		return printResult(command, map[string]string{"address": address}, func(output io.Writer) { fmt.Fprintf(output, "The host at %s is removed.\n", address) })
	})
}

func newGatewayPoolCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pool ADDRESS",
		Short: "Create the gateway pool of a running cluster, or change its address",
		Long: "Set the host:port at which viewers reach the pool, in chunkpay.toml and in the viewers' directory.\n" +
			"Any number of hosts can then join with `chunkpay bundle gateway`. keys/public.crt must cover the host.",
		Example: "  chunkpay gateway pool peers.example.com:443",
		Args:    cobra.ExactArgs(1),
	}
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		settings, err := loadCluster(command)
		if err != nil {
			return err
		}
		previous, address := settings.GatewayPool.Address, arguments[0]
		settings.GatewayPool.Address = address
		if err := cmp.Or(settings.Validate(), validateAddressHost(address)); err != nil {
			return err
		}
		if err := authority.EnsureNodeCertificate(settings, config.PoolIdentity); err != nil {
			return err
		}
		if _, err := client.UpdateSettings(command.Context(), func(s *admin.Settings) {
			s.SetGatewayListed(previous, false)
			s.SetGatewayListed(address, true)
		}); err != nil {
			return err
		}
		if err := settings.Save(); err != nil {
			return err
		}
		return printResult(command, map[string]string{"address": address}, func(output io.Writer) { fmt.Fprintf(output, "Viewers reach the pool at %s.\n", address) })
	})
}
