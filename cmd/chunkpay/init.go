package main

import (
	"errors"
	"fmt"
	"net"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
)

// Each node takes two consecutive ports: its address and its admin address.
const (
	firstBrokerPort  = 7100
	firstGatewayPort = 7200
)

func init() { registerCommand(newInitCommand) }

func newInitCommand() *cobra.Command {
	settings := config.NewCluster()
	var brokerEntries, gatewayHosts []string
	var listenHost, stunHost, productionDirectory string
	command := &cobra.Command{
		Use:     "init",
		GroupID: groupCluster,
		Short:   "Create a cluster's configuration, keys and certificates",
		Long: "Create a cluster's configuration, keys and certificates, and format each broker's disk directory.\n\n" +
			"With --pool, any number of gateway hosts serve one public address, and none needs to be listed.\n" +
			"On each host, brokers take ports from 7100 and listed gateways from 7200, two for each process.\n" +
			"Repeat a host to run several processes on it.\n" +
			"Give each broker its failure zone as HOST@ZONE. Without zones, each host counts as one.",
		Example: "  chunkpay init\n" +
			"  chunkpay init --dir prod --brokers db1@a,db2@b,db3@c,db4@a,db5@b,db6@c --pool peers.example.com:443 --stun stun.example.com\n" +
			"  chunkpay init --dir drill --drill-of prod",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if productionDirectory != "" {
				return initializeDrill(command, productionDirectory, settings.Origin.Address)
			}
			if settings.GatewayPool.Address != "" && !command.Flags().Changed("gateways") {
				gatewayHosts = nil
			}
			brokerHosts, zones, err := splitBrokerZones(brokerEntries)
			if err != nil {
				return fmt.Errorf("--brokers: %w", err)
			}
			if err := errors.Join(
				validateHostFlag("brokers", brokerHosts...), validateHostFlag("gateways", gatewayHosts...),
				validateOptionalHostFlags(listenHost, stunHost, settings),
			); err != nil {
				return err
			}
			settings.Brokers = assignPorts(brokerHosts, firstBrokerPort, listenHost)
			settings.Gateways = assignPorts(gatewayHosts, firstGatewayPort, listenHost)
			for index, zone := range zones {
				settings.Brokers[index].Zone = zone
			}
			if listenHost != "" {
				settings.Origin.Listen = config.Node{Address: settings.Origin.Address, ListenHost: listenHost}.ListenAddress()
			}
			settings.STUN = buildSTUN(settings, stunHost, listenHost)
			if err := cluster.Initialize(settings, getDirectory(command)); err != nil {
				return err
			}
			gateways := fmt.Sprintf("%d gateways", len(gatewayHosts))
			if settings.GatewayPool.Address != "" {
				gateways = "a gateway pool at " + settings.GatewayPool.Address
			}
			fmt.Fprintf(command.OutOrStdout(), "Created %s: %d brokers, %s, %d shards of %d replicas.\n",
				settings.ResolvePath(config.FileName), len(brokerHosts), gateways, settings.ShardCount, settings.ReplicaCount)
			fmt.Fprint(command.OutOrStdout(), describeZones(settings))
			if addresses := settings.STUN.ListAddresses(); addresses != nil {
				fmt.Fprintf(command.OutOrStdout(), "Viewers expect `chunkpay stun` at the UDP addresses %s and %s.\n", addresses[0], addresses[1])
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&brokerEntries, "brokers", []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}, "`host[@zone]` of each broker")
	flags.StringSliceVar(&gatewayHosts, "gateways", []string{"127.0.0.1", "127.0.0.1"}, "host of each listed gateway")
	flags.StringVar(&settings.GatewayPool.Address, "pool", "", "`host:port` at which viewers reach the gateway pool")
	flags.StringVar(&settings.Origin.Address, "origin", "127.0.0.1:7080", "address of the bundled origin")
	flags.StringVar(&stunHost, "stun", "", "`host` at which viewers reach the STUN server, or \"none\" (default: that of the pool or the first gateway)")
	flags.StringVar(&listenHost, "listen-host", "", "host that every process binds, such as 0.0.0.0 (default: its own host)")
	flags.Uint16Var(&settings.ShardCount, "shards", settings.ShardCount, "number of shards, which cannot change later")
	flags.IntVar(&settings.ReplicaCount, "replicas", settings.ReplicaCount, "replicas of each shard: 1, 3 or 5, whatever the number of brokers")
	flags.StringVar(&productionDirectory, "drill-of", "", "create an isolated cluster on loopback, for a restore drill of the cluster in this `directory`")
	for _, name := range []string{"brokers", "gateways", "pool", "stun", "listen-host", "shards", "replicas"} {
		command.MarkFlagsMutuallyExclusive("drill-of", name)
	}
	return command
}

// buildSTUN returns the settings for the value of --stun.
func buildSTUN(settings *config.Cluster, host, listenHost string) config.STUN {
	if addresses := settings.ListPublicAddresses(); host == "" && len(addresses) > 0 {
		host, _, _ = net.SplitHostPort(addresses[0]) // The validation of the settings reports an invalid address.
	}
	if host == "" || host == "none" {
		return config.STUN{}
	}
	server := config.NewSTUN(host)
	server.ListenHost = listenHost
	return server
}

func assignPorts(hosts []string, firstPort int, listenHost string) []config.Node {
	nodes := make([]config.Node, len(hosts))
	processCounts := map[string]int{}
	for index, host := range hosts {
		port := firstPort + 2*processCounts[host]
		processCounts[host]++
		nodes[index] = config.Node{
			ID:           uint16(index + 1),
			Address:      net.JoinHostPort(host, strconv.Itoa(port)),
			AdminAddress: net.JoinHostPort(host, strconv.Itoa(port+1)),
			ListenHost:   listenHost,
		}
	}
	return nodes
}

func validateHostFlag(name string, hosts ...string) error {
	for _, host := range hosts {
		if err := config.ValidateHost(host); err != nil {
			return fmt.Errorf("--%s: %w; init assigns the ports, which you can change in %s", name, err, config.FileName)
		}
		if err := config.ValidateNewHost(host); err != nil {
			return fmt.Errorf("--%s: %w", name, err)
		}
	}
	return nil
}

func validateOptionalHostFlags(listenHost, stunHost string, settings *config.Cluster) error {
	for name, host := range map[string]string{"listen-host": listenHost, "stun": stunHost} {
		if err := validateHostFlag(name, host); host != "" && err != nil {
			return err
		}
	}
	for name, address := range map[string]string{"pool": settings.GatewayPool.Address, "origin": settings.Origin.Address} {
		if err := validateAddressHost(address); err != nil {
			return fmt.Errorf("--%s: %w", name, err)
		}
	}
	return nil
}
