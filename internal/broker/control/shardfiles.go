package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/references"
	"github.com/novellastream/chunkpay/protocol"
)

// fetchingPrefix starts the wait reason of a replica that lacks files.
const fetchingPrefix = "fetching files from other brokers"

// describeReplicas is the node's status, in which a replica also waits for the files
// that its state lists, unless they are lost.
func (c *Service) describeReplicas() replica.Status {
	status := c.Node.Status()
	for index := range status.Groups {
		group := &status.Groups[index]
		missing := &c.Shards[group.Group].Missing
		pendingCount, unreachableCount := missing.CountFiles(shardstate.FetchPending, ""), missing.CountFiles(shardstate.FetchUnreachable, "")
		if pendingCount+unreachableCount == 0 || group.Role == roleAbsent || group.WaitReason != "" && group.Role != roleLearner {
			continue
		}
		if group.WaitReason = fmt.Sprintf("%s: %d remain", fetchingPrefix, pendingCount+unreachableCount); unreachableCount > 0 {
			group.WaitReason += "; only a broker that does not answer can have them, so keep its disk"
		}
	}
	return status
}

// countLostFiles returns the counts of the shards that have lost any file.
func (c *Service) countLostFiles() map[uint16]admin.LostFiles {
	counts := map[uint16]admin.LostFiles{}
	for _, s := range c.Shards {
		if count := s.Missing.CountFiles(shardstate.FetchLost, ""); count > 0 {
			referenceCount := s.Missing.CountFiles(shardstate.FetchLost, references.FileSuffix)
			counts[s.ID] = admin.LostFiles{HistoryCount: count - referenceCount, ReferenceCount: referenceCount}
		}
	}
	return counts
}

// listMissingFilesMethod returns the names of the files that a voter of the shard lacks.
var listMissingFilesMethod = defineControlMethod("ListMissingFiles", func(_ context.Context, c *Service, shard uint16) (answer wire.ControlAnswer[[]string]) {
	if !slices.ContainsFunc(c.Node.Status().Groups, func(group replica.GroupStatus) bool {
		return uint16(group.Group) == shard && group.Role != roleAbsent && group.WaitReason == ""
	}) {
		answer.Failure = protocol.Errorf(protocol.CodeUnavailable, "broker %d is not a current voter of shard %d", c.BrokerID, shard)
		return answer
	}
	c.Shards[shard].UpdateMissingFiles(nil)
	answer.Result = slices.Collect(maps.Keys(c.Shards[shard].Missing.GetResults()))
	return answer
})

// waitUntilFilesAreFetched delays the removal of the broker id while it is up, since it may have the only copies.
func (c *Service) waitUntilFilesAreFetched(ctx context.Context, id uint16) *protocol.Error {
	isFetching := func(answer controlAnswer[description]) bool {
		return slices.ContainsFunc(answer.result.Replicas.Groups, func(group replica.GroupStatus) bool { return strings.HasPrefix(group.WaitReason, fetchingPrefix) })
	}
	isUp := func(answer controlAnswer[description]) bool { return answer.node.ID == id && answer.err == nil }
	for deadline := time.Now().Add(controlTimeout / 2); ; {
		if answers := c.describeBrokers(ctx); !slices.ContainsFunc(answers, isFetching) || !slices.ContainsFunc(answers, isUp) {
			return nil
		}
		if time.Now().After(deadline) || sleep.For(ctx, historyInterval/4) != nil {
			return protocol.Errorf(protocol.CodeUnavailable, "a replica is still %s, which broker %d may have; repeat once `chunkpay status` shows no wait", fetchingPrefix, id)
		}
	}
}

func (c *Service) newHistoryGauge() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "missing_history_files", Help: "Files of history and references that this broker lacks and has not yet fetched from another."}
	return prometheus.NewGaugeFunc(options, func() (count float64) {
		for _, s := range c.Shards {
			count += float64(len(s.Missing.GetResults()))
		}
		return count
	})
}
