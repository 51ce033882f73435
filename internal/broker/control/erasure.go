package control

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/sleep"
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

func (b *Service) countAppliedErasures() (counts []uint64) {
	for _, s := range b.Shards {
		counts = append(counts, s.Ledger.Status().ErasureCount)
	}
	return counts
}

// countKnownErasures includes the shards that the broker does not host, because
// its log may still hold their entries.
func (b *Service) countKnownErasures() []uint64 {
	counts := b.countAppliedErasures()
	b.erasures.mutex.Lock()
	purged, reported := b.erasures.purged, slices.Clone(b.erasures.reported)
	b.erasures.mutex.Unlock()
	for _, s := range b.Shards {
		if s.Ledger.Position().EntryCount == 0 {
			if counts[s.ID] = purged[s.ID]; reported[s.ID] > purged[s.ID] && !b.hostsReplica(s.ID) {
				counts[s.ID] = reported[s.ID]
			}
		}
	}
	return counts
}

// countPurgedErasures returns, by shard, the erasures that all files of the broker reflect.
// No erasure reaches the files of a shard that has moved away, so its count is 0 until they are deleted.
func (b *Service) countPurgedErasures() []uint64 {
	counts := slices.Clone(b.erasures.getPurged())
	for _, s := range b.Shards {
		if b.hasUnhostedFiles(s) {
			counts[s.ID] = 0
		}
	}
	return counts
}

// followErasures removes erased names and notes from the broker's files until ctx ends.
func (b *Service) followErasures(ctx context.Context) {
	for delay := purgeInterval; sleep.For(ctx, delay) == nil; {
		start := time.Now()
		if counts := b.countKnownErasures(); !slices.Equal(counts, b.erasures.getPurged()) {
			if err := b.purgeFiles(ctx, counts); err != nil && ctx.Err() == nil {
				b.Logger.Error("an erased name may still be in this broker's files", "error", err)
			}
		}
		// A stream of erasures takes snapshots at most half of the time.
		delay = max(purgeInterval, time.Since(start))
	}
}

func (b *Service) purgeFiles(ctx context.Context, counts []uint64) error {
	ctx, cancel := context.WithTimeout(ctx, purgeTimeout)
	defer cancel()
	err := b.Node.Purge(ctx)
	for _, s := range b.Shards {
		if plainNamesEnd := s.Ledger.Status().PlainNamesEnd; !b.hostsReplica(s.ID) {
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
	if err := durable.WriteFile(filepath.Join(b.DataDirectory, purgedName), data); err != nil {
		return err
	}
	b.erasures.mutex.Lock()
	defer b.erasures.mutex.Unlock()
	b.erasures.purged = counts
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
