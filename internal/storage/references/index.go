package references

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/novellastream/chunkpay/internal/base/sys/filelimit"
	"github.com/novellastream/chunkpay/internal/ledger/op"
)

const (
	// An index takes little more memory than cacheSize, whatever it holds. That is
	// enough for the filters of about 40 million deposits.
	cacheSize    = 128 << 20
	maxOpenFiles = 256

	// filterPolicy spares 99% of the lookups of a new reference a block read in each level.
	filterPolicy = bloom.FilterPolicy(10)
)

// Index maps the references of all shards of a broker to their latest spilled rows.
// It is a Pebble database without a write-ahead log: each shard's progress is stored
// with its rows, so a crash only returns it to an earlier spill. A damaged database
// is deleted. The methods are safe for concurrent use.
type Index struct {
	directory string
	logger    *slog.Logger
	isDamaged atomic.Bool

	// mutex is held for reading during each use of database, which opens at the first.
	mutex    sync.RWMutex
	database *pebble.DB
}

// progress is the last spill that the index has of a shard.
type progress struct {
	spillCount uint32
	checksum   uint64
}

// NewIndex returns the index in directory.
func NewIndex(directory string, logger *slog.Logger) *Index {
	return &Index{directory: directory, logger: logger}
}

// pebbleLogger passes on only errors.
type pebbleLogger struct {
	pebble.Logger
	logger *slog.Logger
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("reference index failed", "error", fmt.Sprintf(format, arguments...))
}

func (x *Index) open() (err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isDamaged.Swap(false) {
		x.logger.Warn("reference index is damaged, and is rebuilt", "directory", x.directory)
		_ = x.closeLocked() // the files are deleted
		err = os.RemoveAll(x.directory)
	}
	if x.database != nil || err != nil {
		return err
	}
	options := &pebble.Options{
		CacheSize: cacheSize, MaxOpenFiles: maxOpenFiles, DisableWAL: true,
		FormatMajorVersion: pebble.FormatTableFormatV6, Logger: pebbleLogger{pebble.DefaultLogger, x.logger},
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) { x.isDamaged.Store(true) }},
	}
	// Most of a row is a random digest.
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.Levels[0].FilterPolicy = filterPolicy
	x.removeUningestedTables()
	x.database, err = pebble.Open(x.directory, options)
	x.isDamaged.Store(err != nil && !filelimit.IsExhausted(err))
	return err
}

func (x *Index) useDatabase(use func(*pebble.DB) error) error {
	x.mutex.RLock()
	if x.database == nil || x.isDamaged.Load() {
		x.mutex.RUnlock()
		if err := x.open(); err != nil {
			return fmt.Errorf("open %s: %w", x.directory, err)
		}
		return x.useDatabase(use)
	}
	defer x.mutex.RUnlock()
	return use(x.database)
}

// Close stores what is in memory. It must be the last call.
func (x *Index) Close() (err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.database != nil {
		err = x.database.Flush()
	}
	return errors.Join(err, x.closeLocked())
}

func (x *Index) closeLocked() (err error) {
	if x.database != nil {
		err, x.database = x.database.Close(), nil
	}
	return err
}

// buildShardKey returns the key of the shard's progress, which is the prefix of its rows.
func buildShardKey(shard uint16) []byte { return binary.BigEndian.AppendUint16(nil, shard) }

func appendRowKey(output []byte, shard uint16, key op.ReferenceKey) []byte {
	return append(append(binary.BigEndian.AppendUint16(output, shard), byte(key.Table)), key.Reference[:]...)
}

func compareKeys(a, b op.ReferenceKey) int {
	if a.Table != b.Table {
		return int(a.Table) - int(b.Table)
	}
	if order := cmp.Compare(binary.BigEndian.Uint64(a.Reference[:]), binary.BigEndian.Uint64(b.Reference[:])); order != 0 {
		return order
	}
	return bytes.Compare(a.Reference[:], b.Reference[:])
}

// seekValue returns the value of key, valid until the next seek, or nil.
func seekValue(iterator *pebble.Iterator, key []byte) ([]byte, error) {
	if !iterator.SeekPrefixGE(key) || !bytes.Equal(iterator.Key(), key) {
		return nil, iterator.Error()
	}
	return iterator.ValueAndErr()
}

// readRows sets the fields of lookups from their keys, all from one view of the
// database, and returns the progress of shard. spillCount is the size of the shard,
// and affects only the speed.
func (x *Index) readRows(shard uint16, spillCount int, lookups []*op.SpillLookup) (current progress, err error) {
	lookups = slices.SortedFunc(slices.Values(lookups), func(a, b *op.SpillLookup) int { return compareKeys(a.Key, b.Key) })
	err = x.useDatabase(func(database *pebble.DB) error {
		key := buildShardKey(shard)
		iterator, err := database.NewIter(&pebble.IterOptions{
			LowerBound: buildShardKey(shard), UpperBound: buildShardKey(shard + 1),
			// The last level's filters are read whole, about 10 KB for each spill, and may exceed
			// the cache. That costs about as much as the block read that they spare one lookup.
			UseL6Filters: len(lookups) >= spillCount,
		})
		if err != nil {
			return err
		}
		value, err := seekValue(iterator, key)
		if len(value) > 0 {
			current = progress{binary.BigEndian.Uint32(value), binary.BigEndian.Uint64(value[4:])}
		}
		for index := 0; index < len(lookups) && err == nil; index++ {
			lookup := lookups[index]
			value, err = seekValue(iterator, appendRowKey(key[:0], shard, lookup.Key))
			lookup.SpillCount, lookup.Checksum, lookup.Row = current.spillCount, current.checksum, bytes.Clone(value)
		}
		return errors.Join(err, iterator.Close())
	})
	return current, err
}

// addSpills atomically adds files, which lead from previous to next, if the shard's progress is still previous.
func (x *Index) addSpills(shard uint16, previous, next progress, files [][]byte) error {
	return x.useDatabase(func(database *pebble.DB) error {
		// The database may have been deleted since the caller read previous.
		value, closer, err := database.Get(buildShardKey(shard))
		if err == nil {
			defer closer.Close()
		}
		if previous.spillCount > 0 && !bytes.Equal(value, previous.encode()) {
			return errors.Join(err, fmt.Errorf("the index of shard %d no longer ends at spill %d", shard, previous.spillCount))
		}
		return x.ingestRows(database, shard, next, files)
	})
}

func (p progress) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, p.spillCount), p.checksum)
}

func (x *Index) deleteShard(shard uint16) error {
	return x.useDatabase(func(database *pebble.DB) error {
		return database.DeleteRange(buildShardKey(shard), buildShardKey(shard+1), pebble.NoSync)
	})
}
