package control

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/rpc/wire"
	"github.com/novellastream/chunkpay/internal/storage/references"
	"github.com/novellastream/chunkpay/protocol"
)

// fetchingPrefix starts the wait reason of a replica that lacks files.
const fetchingPrefix = "fetching files from other brokers"

// localShards reads the broker's own replicas, and the state of their files.
type localShards struct {
	brokerID uint16
	node     *replica.Node
	shards   []*shardstate.Shard
}

// describeReplicas is the node's status, in which a replica also waits for the files
// that its state lists, unless they are lost.
func (l *localShards) describeReplicas() replica.Status {
	status := l.node.Status()
	for index := range status.Groups {
		group := &status.Groups[index]
		missing := &l.shards[group.Group].Missing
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
func (l *localShards) countLostFiles() map[uint16]admin.LostFiles {
	counts := map[uint16]admin.LostFiles{}
	for _, s := range l.shards {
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

func (l *localShards) newHistoryGauge() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "missing_history_files", Help: "Files of history and references that this broker lacks and has not yet fetched from another."}
	return prometheus.NewGaugeFunc(options, func() (count float64) {
		for _, s := range l.shards {
			count += float64(len(s.Missing.GetResults()))
		}
		return count
	})
}

func (l *localShards) hostsReplica(shard uint16) bool {
	return slices.ContainsFunc(l.node.Status().Groups, func(group replica.GroupStatus) bool {
		return uint16(group.Group) == shard && group.Role != roleAbsent
	})
}

// confirmLeadership fails unless the broker leads shard and has applied all that was committed.
func (l *localShards) confirmLeadership(shard uint16) *protocol.Error {
	return l.readLinearizably(shard, func(*ledger.Shard) {})
}

// readLinearizably calls read on the shard's apply goroutine, after a ReadIndex barrier.
func (l *localShards) readLinearizably(shard uint16, read func(*ledger.Shard)) *protocol.Error {
	done := make(chan error, 1)
	l.node.Read(replica.GroupID(shard), func(err error) {
		if err == nil {
			read(l.shards[shard].Ledger)
		}
		done <- err
	})
	if err := <-done; err != nil {
		return protocol.Errorf(shardstate.ClassifyReplicaError(err), "broker %d: %v", l.brokerID, err)
	}
	return nil
}

// TakeSnapshot is a linearizable read. It fails unless the broker leads shard.
func (l *localShards) TakeSnapshot(shard uint16) (snapshot *ledger.Snapshot, failure *protocol.Error) {
	failure = l.readLinearizably(shard, func(state *ledger.Shard) { snapshot = state.Snapshot() })
	return snapshot, failure
}

// hasUnhostedFiles reports whether the broker has files of a shard that has moved away.
func (l *localShards) hasUnhostedFiles(s *shardstate.Shard) bool {
	return s.Ledger.Position().EntryCount == 0 && s.History.Store.Exists() && !l.hostsReplica(s.ID)
}
