package broker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/replica"
	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
	"github.com/novellastream/chunkpay/protocol"
)

// fetchingPrefix starts the wait reason of a replica that lacks files.
const fetchingPrefix = "fetching files from other brokers"

// fetchResult is what the last fetch of a missing file has found.
type fetchResult uint8

const (
	// fetchPending means that the leader may have the file. The replica is not promoted, and avoids leading.
	fetchPending fetchResult = iota
	// fetchUnreachable means that the leader lacks the file too, and that some broker has not answered.
	// Delaying the promotion would only leave the ledger with fewer voters, but the replica is not ready.
	fetchUnreachable
	// fetchLost means that every broker has answered without a copy.
	fetchLost
)

// missingFiles tracks the files of history and references that a shard's state lists and its disk lacks.
type missingFiles struct {
	// mutex orders the changes of results.
	mutex sync.Mutex
	// results has the name of each missing file. It is replaced, never modified.
	results atomic.Pointer[map[string]fetchResult]
	// pendingCount is the number of results that are fetchPending.
	pendingCount atomic.Int64
}

func (m *missingFiles) getResults() map[string]fetchResult {
	if results := m.results.Load(); results != nil {
		return *results
	}
	return nil
}

// countFiles returns the number of files with result whose name ends in suffix.
func (m *missingFiles) countFiles(result fetchResult, suffix string) (count int) {
	for name, actual := range m.getResults() {
		if actual == result && strings.HasSuffix(name, suffix) {
			count++
		}
	}
	return count
}

// updateMissingFiles lists the missing files again, and records the results of fetched.
// A file that cannot be written counts as missing.
func (s *shard) updateMissingFiles(fetched map[string]fetchResult) {
	s.missing.mutex.Lock()
	defer s.missing.mutex.Unlock()
	previous, results := s.missing.getResults(), map[string]fetchResult{}
	addFile := func(name string) {
		result, isFetched := fetched[name]
		// A broker that stops answering does not make a lost file available.
		if results[name] = previous[name]; isFetched && previous[name] != fetchLost {
			results[name] = result
		}
	}
	segments, _ := s.history.ListMissing()
	for _, segment := range segments {
		addFile(segment.FormatName())
	}
	spills, indexes, _ := s.references.ListMissing()
	for _, index := range indexes {
		addFile(references.FormatName(index, spills[index].Checksum))
	}
	s.missing.results.Store(&results)
	s.missing.pendingCount.Store(int64(s.missing.countFiles(fetchPending, "")))
}

// LacksFiles implements replica.StateMachine.
func (s *shard) LacksFiles() bool { return s.missing.pendingCount.Load() > 0 }

// refuseRepairableGaps fails unless the files of gaps are lost, so that a read never
// omits what another broker has.
func (s *shard) refuseRepairableGaps(gaps []history.Gap) *protocol.Error {
	for _, segment := range s.history.MarkDamaged(gaps) {
		if s.missing.getResults()[segment.FormatName()] != fetchLost {
			return protocol.Errorf(protocol.CodeUnavailable, "the leader of shard %d is fetching %s from other brokers", s.id, segment.FormatName())
		}
	}
	return nil
}

// describeReplicas is the node's status, in which a replica also waits for the files
// that its state lists, unless they are lost.
func (b *broker) describeReplicas() replica.Status {
	status := b.node.Status()
	for index := range status.Groups {
		group := &status.Groups[index]
		missing := &b.shards[group.Group].missing
		pendingCount, unreachableCount := missing.countFiles(fetchPending, ""), missing.countFiles(fetchUnreachable, "")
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
func (b *broker) countLostFiles() map[uint16]admin.LostFiles {
	counts := map[uint16]admin.LostFiles{}
	for _, s := range b.shards {
		if count := s.missing.countFiles(fetchLost, ""); count > 0 {
			referenceCount := s.missing.countFiles(fetchLost, references.FileSuffix)
			counts[s.id] = admin.LostFiles{HistoryCount: count - referenceCount, ReferenceCount: referenceCount}
		}
	}
	return counts
}

// listMissingFilesMethod returns the names of the files that a voter of the shard lacks.
var listMissingFilesMethod = defineControlMethod("ListMissingFiles", func(_ context.Context, b *broker, shard uint16) (answer shardAnswer[[]string]) {
	if !slices.ContainsFunc(b.node.Status().Groups, func(group replica.GroupStatus) bool {
		return uint16(group.Group) == shard && group.Role != roleAbsent && group.WaitReason == ""
	}) {
		answer.Failure = protocol.Errorf(protocol.CodeUnavailable, "broker %d is not a current voter of shard %d", b.id, shard)
		return answer
	}
	b.shards[shard].updateMissingFiles(nil)
	answer.Result = slices.Collect(maps.Keys(b.shards[shard].missing.getResults()))
	return answer
})

// waitUntilFilesAreFetched delays the removal of the broker id while it is up, since it may have the only copies.
func (b *broker) waitUntilFilesAreFetched(ctx context.Context, id uint16) *protocol.Error {
	isFetching := func(answer controlAnswer[description]) bool {
		return slices.ContainsFunc(answer.result.Replicas.Groups, func(group replica.GroupStatus) bool { return strings.HasPrefix(group.WaitReason, fetchingPrefix) })
	}
	isUp := func(answer controlAnswer[description]) bool { return answer.node.ID == id && answer.err == nil }
	for deadline := time.Now().Add(controlTimeout / 2); ; {
		if answers := b.describeBrokers(ctx); !slices.ContainsFunc(answers, isFetching) || !slices.ContainsFunc(answers, isUp) {
			return nil
		}
		if time.Now().After(deadline) || sleep.For(ctx, historyInterval/4) != nil {
			return protocol.Errorf(protocol.CodeUnavailable, "a replica is still %s, which broker %d may have; repeat once `chunkpay status` shows no wait", fetchingPrefix, id)
		}
	}
}

func (b *broker) newHistoryGauge() prometheus.Collector {
	options := prometheus.GaugeOpts{Name: metricPrefix + "missing_history_files", Help: "Files of history and references that this broker lacks and has not yet fetched from another."}
	return prometheus.NewGaugeFunc(options, func() (count float64) {
		for _, s := range b.shards {
			count += float64(len(s.missing.getResults()))
		}
		return count
	})
}
