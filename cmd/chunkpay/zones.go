package main

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/config"
)

// splitBrokerZones parses the HOST[@ZONE] entries of `init --brokers`. Without zones, each host is one.
func splitBrokerZones(entries []string) (hosts, zones []string, err error) {
	for _, entry := range entries {
		host, zone, hasZone := strings.Cut(entry, "@")
		if hasZone != strings.Contains(entries[0], "@") {
			return nil, nil, fmt.Errorf("only one of %q and %q has a zone; give every broker one, or none", entries[0], entry)
		}
		if !hasZone {
			zone = host
		} else if err := config.ValidateZone(zone); err != nil {
			return nil, nil, fmt.Errorf("%q: %w", entry, err)
		}
		hosts, zones = append(hosts, host), append(zones, zone)
	}
	return hosts, zones, nil
}

// describeZones says whether the brokers of a new cluster survive the loss of a zone. It is empty for a local one without zones.
func describeZones(cluster *config.Cluster) string {
	if !slices.ContainsFunc(cluster.Brokers, config.Node.HasDeclaredZone) {
		if cluster.IsLocal() {
			return ""
		}
		return "Each host counts as a zone. If several share one, pass --brokers HOST@ZONE,... or run `chunkpay broker set-zone`.\n"
	}
	brokerCounts := map[string]int{}
	for _, node := range cluster.Brokers {
		brokerCounts[node.Zone]++
	}
	var parts []string
	// safeCount is the number of replicas that fit, with less than half of them in any zone.
	safeCount := 0
	for _, zone := range slices.Sorted(maps.Keys(brokerCounts)) {
		parts = append(parts, fmt.Sprintf("%d in %s", brokerCounts[zone], zone))
		safeCount += min(brokerCounts[zone], cluster.ReplicaCount/2)
	}
	text := fmt.Sprintf("Brokers by zone: %s.\n", strings.Join(parts, ", "))
	if safeCount < cluster.ReplicaCount {
		text += "Warning: the loss of one zone would stop shards. See docs/zones.md.\n"
	}
	return text
}

// validateAddedNode checks the flags of `broker add` and `gateway add`.
func validateAddedNode(node config.Node) error {
	var errs []error
	for _, address := range []string{node.Address, node.AdminAddress} {
		errs = append(errs, validateAddressHost(address))
	}
	if node.ListenHost != "" {
		errs = append(errs, config.ValidateNewHost(node.ListenHost))
	}
	if node.Zone != "" {
		errs = append(errs, config.ValidateZone(node.Zone))
	}
	return errors.Join(errs...)
}

// validateAddressHost leaves an address that is not host:port to the validation of the configuration.
func validateAddressHost(address string) error {
	if host, _, err := net.SplitHostPort(address); err == nil && host != "" && config.ValidateHost(host) == nil {
		return config.ValidateNewHost(host)
	}
	return nil
}

// checkZoneIsGiven refuses a broker without a zone if all others have one. It would count as a
// further zone, and could receive a second replica of a shard in its real one.
func checkZoneIsGiven(cluster *config.Cluster, node config.Node) error {
	lacksZone := func(other config.Node) bool { return !other.HasDeclaredZone() }
	if node.Zone == "" && !slices.ContainsFunc(cluster.Brokers, lacksZone) {
		return errors.New("--zone is required, because every other broker has a zone")
	}
	return nil
}

func newBrokerSetZoneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-zone ID ZONE",
		Short: "Change the failure zone of a broker",
		Long: "Change the failure zone of a broker, in the running cluster and in chunkpay.toml.\n" +
			"Replicas then move unaided, until each shard is spread over the zones. No restart is needed.",
		Example: "  chunkpay broker set-zone 4 eu-west-1a",
		Args:    cobra.ExactArgs(2),
	}
	return configureAdminCommand(command, func(client *adminclient.Client, arguments []string) error {
		zone := arguments[1]
		if err := config.ValidateZone(zone); err != nil {
			return err
		}
		setZone := func(client *adminclient.Client, settings *config.Cluster, id uint16) (string, error) {
			if err := client.UpdateMember(command.Context(), id, func(member *admin.Member) { member.Zone = zone }); err != nil {
				return "", err
			}
			return fmt.Sprintf("Broker %d is in zone %s.", id, zone), settings.SetBrokerZone(id, zone)
		}
		return runNodeCommand(command, client, arguments[0], setZone)
	})
}

// parseLeaderZones returns the value of --leader-zones for a change of the settings, in which nil would keep the zones.
func parseLeaderZones(names []string) []string {
	zones := []string{}
	for _, name := range names {
		zones = append(zones, strings.TrimSpace(name))
	}
	if slices.Equal(zones, []string{config.NoZones}) {
		return []string{}
	}
	return zones
}
