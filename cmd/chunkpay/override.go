package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/config"
)

const overrideRisks = `An override makes one replica the only voter of a shard, and rebuilds the others from it.
Writes that this replica lacks are lost for good, even acknowledged ones: deposits, earnings and
spends can vanish, and tokens whose credit was lost can be redeemed again. Chains that it lacks are
refused. Their amount cannot be known; the command and the audit print the time after which they were made.
If the missing brokers can come back with their disks, start them instead: nothing is lost then.
If each shard has a majority of other disks, the same holds for a start with an empty data directory.`

func newBrokerOverrideCommand() *cobra.Command {
	var shards []uint
	command := &cobra.Command{
		Use:   "override ID",
		Short: "Force waiting shards to serve from the replicas on one broker, at the risk of data loss",
		Long: "Force waiting shards to serve from the replicas on broker ID, in a new generation.\n" +
			"Without --accept-data-loss, it only lists those shards and their replicas.\n\n" + overrideRisks,
		Example: "  chunkpay broker override 2\n  chunkpay broker override 2 --shards 0,5 --accept-data-loss",
	}
	command.Flags().UintSliceVar(&shards, "shards", nil, "shards to override (default: every waiting shard with a replica on the broker)")
	accepted := command.Flags().Bool("accept-data-loss", false, "carry out the override")
	minGeneration := command.Flags().Uint16("generation", 0, "lowest generation to start")
	return configureNodeCommand(command, func(client *adminclient.Client, cluster *config.Cluster, id uint16) (string, error) {
		status, err := client.GetBestStatus(command.Context())
		if err != nil {
			return "", err
		}
		if *accepted {
			if err := recordInterruptedOverrides(command, cluster, status); err != nil {
				return "", err
			}
		}
		losslessRecovery := status.DescribeLosslessRecovery()
		selected := slices.DeleteFunc(slices.Clone(status.Shards), func(shard admin.ShardStatus) bool {
			return shard.Leader != 0 || len(shards) > 0 && !slices.Contains(shards, uint(shard.Shard)) ||
				!slices.ContainsFunc(shard.Replicas, func(replica admin.ReplicaStatus) bool { return replica.Broker == id })
		})
		if len(selected) == 0 {
			return "", fmt.Errorf("no selected shard with a replica on broker %d is waiting", id)
		}
		for _, shard := range selected {
			command.PrintErrln(describeWaitingShard(shard))
		}
		for _, shard := range status.Shards {
			if shard.Leader == 0 && !slices.ContainsFunc(selected, func(other admin.ShardStatus) bool { return other.Shard == shard.Shard }) {
				command.PrintErrf("This override omits a shard, so keep the disks of its brokers: %s\n", describeWaitingShard(shard))
			}
		}
		if !*accepted && losslessRecovery != "" {
			return "", fmt.Errorf("nothing was changed. %s", losslessRecovery)
		} else if !*accepted {
			command.PrintErrf("\n%s\n\n", overrideRisks)
			return "", errors.New("nothing was changed; repeat with --accept-data-loss to override")
		}
		if !slices.ContainsFunc(client.ListStatusViews(command.Context()), func(view adminclient.StatusView) bool { return reachesBroker(view.Status, id) }) {
			return "", fmt.Errorf("nothing was changed, because no broker reaches broker %d", id)
		}
		request := admin.Override{Broker: id, AcceptDataLoss: true, MinGeneration: max(*minGeneration, findNextGeneration(cluster, selected))}
		// It is recorded first, because an override can take effect without a reply.
		if err := cluster.RecordOverride(request.MinGeneration); err != nil {
			return "", fmt.Errorf("nothing was changed, because the generation cannot be recorded: %w", err)
		}
		var lines []string
		for _, shard := range selected {
			request.Shard = shard.Shard
			result, err := client.OverrideShard(command.Context(), request)
			if err == nil {
				err = cluster.RecordShardOverride(shard.Shard, result.Generation)
			}
			if err != nil {
				command.PrintErrln(strings.Join(lines, "\n"))
				return "", fmt.Errorf("shard %d: %w", shard.Shard, err)
			}
			lostAfter := "the time that `chunkpay audit` prints"
			if !result.LostAfter.IsZero() {
				lostAfter = result.LostAfter.Format(time.RFC3339Nano)
			}
			lines = append(lines, fmt.Sprintf("Shard %d starts generation %d. Writes after %s are lost; their amount is unknown.", shard.Shard, result.Generation, lostAfter))
		}
		return strings.Join(append(lines, fmt.Sprintf("Broker %d serves %d overridden shards.", id, len(selected))), "\n"), nil
	})
}

// recordInterruptedOverrides records the generations that an earlier run has started without receiving the reply.
func recordInterruptedOverrides(command *cobra.Command, cluster *config.Cluster, status *admin.Status) error {
	// Each run raises OverrideGeneration before its first request.
	if cluster.OverrideGeneration <= cluster.Restore.Generation {
		return nil
	}
	for _, shard := range status.Shards {
		if shard.Leader != 0 && shard.Generation > max(cluster.Restore.Generation, cluster.GetMinGenerations().Get(shard.Shard)) {
			if err := cluster.RecordShardOverride(shard.Shard, shard.Generation); err != nil {
				return fmt.Errorf("record generation %d of shard %d: %w", shard.Generation, shard.Shard, err)
			}
			command.PrintErrf("Shard %d has already started generation %d, which %s now records.\n", shard.Shard, shard.Generation, config.FileName)
		}
	}
	return nil
}

// reachesBroker is false if status is nil.
func reachesBroker(status *admin.Status, id uint16) bool {
	return status != nil && slices.ContainsFunc(status.Brokers, func(broker admin.BrokerStatus) bool { return broker.ID == id && broker.Reachable })
}

// findNextGeneration returns one that neither shards nor an earlier command has had. A repeated
// generation would give a new chain the ID of a lost one.
func findNextGeneration(cluster *config.Cluster, shards []admin.ShardStatus) uint16 {
	last := cluster.GetLastGeneration()
	for _, shard := range shards {
		last = max(last, shard.Generation)
	}
	return last + 1
}

func describeWaitingShard(shard admin.ShardStatus) string {
	var replicas []string
	for _, replica := range shard.Replicas {
		text := fmt.Sprintf("broker %d is %s", replica.Broker, replica.Role)
		if replica.LastIndex > 0 {
			text += fmt.Sprintf(" (term %d, last index %d)", replica.Term, replica.LastIndex)
		}
		replicas = append(replicas, text)
	}
	return fmt.Sprintf("shard %d waits: %s", shard.Shard, strings.Join(replicas, ", "))
}
