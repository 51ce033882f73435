package shardstate

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/novellastream/chunkpay/internal/storage/history"
	"github.com/novellastream/chunkpay/internal/storage/references"
	"github.com/novellastream/chunkpay/protocol"
)

// FetchResult is what the last fetch of a missing file has found.
type FetchResult uint8

const (
	// FetchPending means that the leader may have the file. The replica is not promoted, and avoids leading.
	FetchPending FetchResult = iota
	// FetchUnreachable means that the leader lacks the file too, and that some broker has not answered.
	// Delaying the promotion would only leave the ledger with fewer voters, but the replica is not ready.
	FetchUnreachable
	// FetchLost means that every broker has answered without a copy.
	FetchLost
)

// MissingFiles tracks the files of history and references that a shard's state lists and its disk lacks.
type MissingFiles struct {
	// mutex orders the changes of results.
	mutex sync.Mutex
	// results has the name of each missing file. It is replaced, never modified.
	results atomic.Pointer[map[string]FetchResult]
	// pendingCount is the number of results that are FetchPending.
	pendingCount atomic.Int64
}

// GetResults returns the result for each missing file, by name. The caller must not modify it.
func (m *MissingFiles) GetResults() map[string]FetchResult {
	if results := m.results.Load(); results != nil {
		return *results
	}
	return nil
}

// CountFiles returns the number of files with result whose name ends in suffix.
func (m *MissingFiles) CountFiles(result FetchResult, suffix string) (count int) {
	for name, actual := range m.GetResults() {
		if actual == result && strings.HasSuffix(name, suffix) {
			count++
		}
	}
	return count
}

// UpdateMissingFiles lists the missing files again, and records the results of fetched.
// A file that cannot be written counts as missing.
func (s *Shard) UpdateMissingFiles(fetched map[string]FetchResult) {
	s.Missing.mutex.Lock()
	defer s.Missing.mutex.Unlock()
	previous, results := s.Missing.GetResults(), map[string]FetchResult{}
	addFile := func(name string) {
		result, isFetched := fetched[name]
		// A broker that stops answering does not make a lost file available.
		if results[name] = previous[name]; isFetched && previous[name] != FetchLost {
			results[name] = result
		}
	}
	segments, _ := s.History.ListMissing()
	for _, segment := range segments {
		addFile(segment.FormatName())
	}
	spills, indexes, _ := s.References.ListMissing()
	for _, index := range indexes {
		addFile(references.FormatName(index, spills[index].Checksum))
	}
	s.Missing.results.Store(&results)
	s.Missing.pendingCount.Store(int64(s.Missing.CountFiles(FetchPending, "")))
}

// LacksFiles implements replica.StateMachine.
func (s *Shard) LacksFiles() bool { return s.Missing.pendingCount.Load() > 0 }

// RefuseRepairableGaps fails unless the files of gaps are lost, so that a read never
// omits what another broker has.
func (s *Shard) RefuseRepairableGaps(gaps []history.Gap) *protocol.Error {
	for _, segment := range s.History.MarkDamaged(gaps) {
		if s.Missing.GetResults()[segment.FormatName()] != FetchLost {
			return protocol.Errorf(protocol.CodeUnavailable, "the leader of shard %d is fetching %s from other brokers", s.ID, segment.FormatName())
		}
	}
	return nil
}
