// Package settings stores and changes the prices, windows, keys and addresses of the cluster.
//
// The metadata record of shard 0 orders all changes. Every other shard logs a copy of it, and a
// leader takes prices, windows and the signing key from its own shard's copy. See copies.go.
package settings

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/broker/shardstate"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/internal/ledger/op"
	"github.com/novellastream/chunkpay/internal/rpc/clusterclock"
	"github.com/novellastream/chunkpay/internal/rpc/router"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/protocol"
)

const (
	// ShardID stores the settings as its metadata record.
	ShardID = 0

	refreshInterval = time.Second
	// startupInterval replaces refreshInterval until the broker has read settings with windows.
	startupInterval = 50 * time.Millisecond
)

// Options holds the dependencies of a Store.
type Options struct {
	Cluster  *config.Cluster
	BrokerID uint16
	Logger   *slog.Logger
	Clock    *clusterclock.Clock
	// Shards has the local state of each shard, by ID.
	Shards []*shardstate.Shard
	// Router may be set later, but before the first call that takes a context.
	Router interface {
		Call(ctx context.Context, shard uint16, account payword.AccountID, request, reply protocol.Message) *protocol.Error
	}
	// OnChange is called after each change of the result of GetActive.
	OnChange func()
	// GetOrder returns the latest signed order that this broker has verified. It and ReadSealRange may be set like Router.
	GetOrder func() auth.RolloutOrder
	// ReadSealRange returns the range of each shard, as its leader has it.
	ReadSealRange func(context.Context) ([]ledger.SealRange, *protocol.Error)
}

// Store is a broker's view of the settings. Its methods are safe for concurrent use.
type Store struct {
	Options
	Keys *Keyring

	// mutex orders the changes of source and active.
	mutex sync.Mutex
	// source is the newest result of Read, and active that of GetActive.
	source, active atomic.Pointer[Active]
	// localRecords caches the decoded record of each of Shards.
	localRecords []atomic.Pointer[localRecord]
	// ownRecord is the record that Run is storing, or nil.
	ownRecord atomic.Pointer[[]byte]
}

// NewStore loads the ledger keys, and checks the settings in the configuration file.
func NewStore(options Options) (*Store, error) {
	keys, err := loadKeyring(options.Cluster)
	if err != nil {
		return nil, err
	}
	s := &Store{Options: options, Keys: keys, localRecords: make([]atomic.Pointer[localRecord], len(options.Shards))}
	if err := s.checkSettings(s.buildDefaultSettings()); err != nil {
		return nil, fmt.Errorf("%s: %w", config.FileName, err)
	}
	return s, nil
}

// GetActive returns the newest settings that the broker has read or replicated, or nil. They may be
// outdated, so they serve for addresses and for what gateways are told, but never for a log entry.
func (s *Store) GetActive() *Active { return s.active.Load() }

// IsOwnRecord reports whether the broker is storing record by itself, without an operator.
func (s *Store) IsOwnRecord(record []byte) bool {
	own := s.ownRecord.Load()
	return own != nil && bytes.Equal(*own, record)
}

// GetTariff returns the tariff for a new entry of shard. With a failure, the entry must
// hold no open and no spend.
func (s *Store) GetTariff(shard *shardstate.Shard) (ledger.Tariff, *protocol.Error) {
	settings := s.getShardSettings(shard)
	if failure := s.checkUsable(settings); failure != nil {
		return ledger.DefaultTariff(), failure
	}
	return buildTariff(&settings.Settings), nil
}

// checkUsable returns the reason why the broker can open no chain under settings, which may be nil.
func (s *Store) checkUsable(settings *Active) *protocol.Error {
	if settings == nil {
		return protocol.Errorf(protocol.CodeUnavailable, "broker %d has not read the settings from shard %d yet", s.BrokerID, ShardID)
	}
	if s.Keys.FindKey(settings.KeyID) == nil {
		return protocol.Errorf(protocol.CodeUnknownKey, "key %d is not installed on broker %d", settings.KeyID, s.BrokerID)
	}
	return nil
}

// CheckReadiness returns an error until the broker has read complete settings, and while it lacks their signing key.
func (s *Store) CheckReadiness() error {
	source := s.source.Load()
	if failure := s.checkUsable(source); failure != nil {
		return errors.New(failure.Message)
	}
	if !source.HasWindows {
		return errors.New("the settings have no windows yet; the leader of shard 0 stores them once the brokers' clocks agree")
	}
	return nil
}

// ListBrokers returns the brokers of the configuration file and of the settings.
func (s *Store) ListBrokers() []config.Node {
	nodes := slices.Clone(s.Cluster.Brokers)
	if settings := s.active.Load(); settings != nil {
		for _, address := range settings.Brokers {
			if node := router.ResolveBroker(s.Cluster, address); !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// Run calls refreshSettings until ctx ends, and afterRefresh after each call.
func (s *Store) Run(ctx context.Context, afterRefresh func()) {
	goroutines := new(sync.WaitGroup)
	defer goroutines.Wait()
	goroutines.Go(func() { s.followKeyFiles(ctx) })
	for {
		s.refreshSettings(ctx)
		afterRefresh()
		interval := refreshInterval
		if source := s.source.Load(); source == nil || !source.HasWindows {
			interval = startupInterval
		}
		if sleep.For(ctx, interval) != nil {
			return
		}
	}
}

// refreshSettings completes an interrupted change on the shards that the broker leads. The next call repeats a step that fails.
func (s *Store) refreshSettings(ctx context.Context) {
	s.updateActive()
	copies := s.listServedCopies()
	source, failure := s.Read(ctx)
	if failure != nil {
		if !failure.Reason.Retryable() {
			s.Logger.Error("settings cannot be read", "error", failure)
		}
		return
	}
	defer s.ownRecord.Store(nil)
	if source.HasCopies {
		record := encodeCopy(source.Stamp, source.record)
		s.ownRecord.Store(&record)
		_ = s.replaceCopies(ctx, copies, record)
	}
	s.maintainRecord(ctx, source)
}

// followKeyFiles reloads the keys until ctx ends, so that a deleted key verifies no further tag.
func (s *Store) followKeyFiles(ctx context.Context) {
	for isFailing := false; sleep.For(ctx, refreshInterval) == nil; {
		err := s.Keys.Reload()
		if err != nil && !isFailing {
			s.Logger.Error("ledger keys cannot be read", "error", err)
		}
		isFailing = err != nil
	}
}

func (s *Store) loadMissingKeys(publicKeys []protocol.PublicKey) {
	if slices.ContainsFunc(publicKeys, func(key protocol.PublicKey) bool { return s.Keys.FindKey(key.ID) == nil }) {
		if err := s.Keys.Reload(); err != nil {
			s.Logger.Error("ledger keys cannot be read", "error", err)
		}
	}
}

// Read returns the settings of ShardID, linearizably.
func (s *Store) Read(ctx context.Context) (*Active, *protocol.Error) {
	var read op.GetMetadata
	if source := s.source.Load(); source != nil {
		read.KnownStamp = source.Stamp
	}
	outcome, failure := s.callShard(ctx, ShardID, &read)
	if failure == nil {
		failure = s.Activate(outcome.Number, outcome.Record)
	}
	return s.source.Load(), failure
}

// Activate takes the result of a read of ShardID, unless another read has returned one that is as recent.
func (s *Store) Activate(stamp uint64, record []byte) *protocol.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.source.Load()
	if previous != nil && previous.Stamp >= stamp {
		return nil
	}
	settings, failure := s.decodeRecord(stamp, record)
	if failure != nil {
		return failure
	}
	// A refusal changes only the record, and must not delay recordSealDeadlines.
	if previous != nil && previous.Revision == settings.Revision && previous.PendingRevision == settings.PendingRevision {
		settings.activatedAt = previous.activatedAt
	}
	if settings.Revision == 0 && settings.Windows != s.readFileWindows() {
		s.Logger.Warn("the windows in the configuration file are ignored; change them with `chunkpay settings`", "windows", settings.Windows)
	}
	s.source.Store(settings)
	s.updateActiveLocked()
	return nil
}

func (s *Store) updateActive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateActiveLocked()
}

// updateActiveLocked includes the local records, so that a broker which starts while ShardID is down can inform gateways.
func (s *Store) updateActiveLocked() {
	newest := s.source.Load()
	for _, shard := range s.Shards {
		newest = selectNewer(newest, s.loadLocalRecord(shard).settings)
	}
	previous := s.active.Load()
	if newest == nil || previous != nil && previous.Stamp == newest.Stamp && bytes.Equal(previous.record, newest.record) {
		return
	}
	s.active.Store(newest)
	s.OnChange()
}

// storeSettings replaces current with next, and returns the settings after that. It fails
// with protocol.CodeConflict if the record has changed since current.
func (s *Store) storeSettings(ctx context.Context, current *Active, next *storedSettings) (*Active, *protocol.Error) {
	change := op.SetMetadata{ExpectedVersion: uint64(uint32(current.Stamp)), Record: encodeSettings(next)}
	if len(change.Record) > maxRecordSize {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "settings have %d bytes, maximum %d", len(change.Record), maxRecordSize)
	}
	if _, failure := s.callShard(ctx, ShardID, &change); failure != nil {
		return nil, failure
	}
	stored, failure := s.Read(ctx)
	if failure != nil {
		return nil, protocol.Errorf(protocol.CodeUnknown, "the settings are stored, but cannot be read: %v", failure)
	}
	return stored, nil
}

// callShard sends operation to the leader of shard.
func (s *Store) callShard(ctx context.Context, shard uint16, operation op.Operation) (outcome op.Outcome, failure *protocol.Error) {
	failure = s.Router.Call(ctx, shard, payword.AccountID{}, &op.Request{Operation: operation}, &outcome)
	return outcome, failure
}
