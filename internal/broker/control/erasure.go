package control

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/replica"
)

const (
	// purgedName is the file with erasureProgress.purged.
	purgedName    = "purged-erasures.json"
	purgeInterval = 500 * time.Millisecond
	purgeTimeout  = 5 * time.Minute
)

// erasureProgress holds counts of op.Erase, indexed by shard.
type erasureProgress struct {
	mutex sync.Mutex
	// purged counts the erasures that the broker's files reflect. It is replaced, never modified.
	purged []uint64
	// reported holds the highest counts that other brokers have applied.
	reported []uint64
}

func (e *erasureProgress) getPurged() []uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.purged
}

func (e *erasureProgress) recordReport(counts []uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for shard := range min(len(counts), len(e.reported)) {
		e.reported[shard] = max(e.reported[shard], counts[shard])
	}
}

// load treats an unreadable file as one without erasures, which only causes another purge.
func (e *erasureProgress) load(dataDirectory string, shardCount int) {
	data, _ := os.ReadFile(filepath.Join(dataDirectory, purgedName))
	if json.Unmarshal(data, &e.purged) != nil || len(e.purged) != shardCount {
		e.purged = make([]uint64, shardCount)
	}
	e.reported = slices.Clone(e.purged)
}

// erasurePurger removes erased names and notes from the broker's files.
type erasurePurger struct {
	dataDirectory string
	logger        *slog.Logger
	node          *replica.Node
	shards        []*shardstate.Shard
	local         *localShards

	progress erasureProgress
}

func (p *erasurePurger) countAppliedErasures() (counts []uint64) {
	for _, s := range p.shards {
		counts = append(counts, s.Ledger.Status().ErasureCount)
	}
	return counts
}

// countKnownErasures includes the shards that the broker does not host, because
// its log may still hold their entries.
func (p *erasurePurger) countKnownErasures() []uint64 {
	counts := p.countAppliedErasures()
	p.progress.mutex.Lock()
	purged, reported := p.progress.purged, slices.Clone(p.progress.reported)
	p.progress.mutex.Unlock()
	for _, s := range p.shards {
		if s.Ledger.Position().EntryCount == 0 {
			if counts[s.ID] = purged[s.ID]; reported[s.ID] > purged[s.ID] && !p.local.hostsReplica(s.ID) {
				counts[s.ID] = reported[s.ID]
			}
		}
	}
	return counts
}

// countPurgedErasures returns, by shard, the erasures that all files of the broker reflect.
// No erasure reaches the files of a shard that has moved away, so its count is 0 until they are deleted.
func (p *erasurePurger) countPurgedErasures() []uint64 {
	counts := slices.Clone(p.progress.getPurged())
	for _, s := range p.shards {
		if p.local.hasUnhostedFiles(s) {
			counts[s.ID] = 0
		}
	}
	return counts
}

// followErasures removes erased names and notes from the broker's files until ctx ends.
func (p *erasurePurger) followErasures(ctx context.Context) {
	for delay := purgeInterval; sleep.For(ctx, delay) == nil; {
		start := time.Now()
		if counts := p.countKnownErasures(); !slices.Equal(counts, p.progress.getPurged()) {
			if err := p.purgeFiles(ctx, counts); err != nil && ctx.Err() == nil {
				p.logger.Error("an erased name may still be in this broker's files", "error", err)
			}
		}
		// The delay is at least the duration of the purge, so purges take at most half of the time.
		delay = max(purgeInterval, time.Since(start))
	}
}

func (p *erasurePurger) purgeFiles(ctx context.Context, counts []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, purgeTimeout)
	defer cancel()
	err := p.node.Purge(ctx)
	for _, s := range p.shards {
		if plainNamesEnd := s.Ledger.Status().PlainNamesEnd; !p.local.hostsReplica(s.ID) {
			err = errors.Join(err, s.Spool.DeleteThrough(math.MaxUint64))
		} else if plainNamesEnd > 0 {
			err = errors.Join(err, s.Spool.DeleteThrough(plainNamesEnd))
		}
		err = errors.Join(err, s.History.ApplyErasures())
	}
	if err != nil {
		return err
	}
	data, _ := json.Marshal(counts) // Numbers cannot fail to encode.
	if err := durable.WriteFile(filepath.Join(p.dataDirectory, purgedName), data); err != nil {
		return err
	}
	p.progress.mutex.Lock()
	defer p.progress.mutex.Unlock()
	p.progress.purged = counts
	return nil
}

// hasPendingErasure reports whether any broker has applied an erasure that the
// files of subject may not reflect. An unreachable subject has the zero description.
func hasPendingErasure(subject *description, answers []controlAnswer[description]) bool {
	return slices.ContainsFunc(answers, func(answer controlAnswer[description]) bool {
		for shard, state := range answer.result.Ledgers {
			if state.ErasureCount > 0 && (shard >= len(subject.PurgedErasures) || subject.PurgedErasures[shard] < state.ErasureCount) {
				return true
			}
		}
		return false
	})
}
