package store

import (
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// pebbleEvents routes Pebble's log lines and fatal events to the store's owner.
type pebbleEvents struct {
	store *Store
	// Until loaded is set, corruption surfaces as an error of Open.
	loaded atomic.Bool
}

func (e *pebbleEvents) buildOptions() *pebble.Options {
	options := &pebble.Options{
		FS: e.store.options.FS,
		// From this format on, Pebble tells a damaged WAL from a torn last write.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		Logger:             e,
		EventListener:      &pebble.EventListener{DataCorruption: e.reportCorruption, BackgroundError: e.reportBackgroundError},
		// The log is read only at start and is deleted soon after it is
		// written, so most tables should vanish before they are compacted.
		MemTableSize:                32 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       32,
		L0StopWritesThreshold:       1000,
		CacheSize:                   1 << 20,
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

func (*pebbleEvents) Infof(string, ...any) {}

func (e *pebbleEvents) Errorf(format string, arguments ...any) {
	e.store.options.Logger.Error("Pebble error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would continue as if the write had succeeded.
func (e *pebbleEvents) Fatalf(format string, arguments ...any) {
	e.store.options.OnFatal(fmt.Errorf("log store: "+format, arguments...))
	select {}
}

// reportBackgroundError ends the node, because Pebble retries a failed flush
// at once and without limit.
func (e *pebbleEvents) reportBackgroundError(err error) {
	if e.loaded.Load() {
		e.store.options.OnFatal(fmt.Errorf("log store: %w", err))
	}
}

// reportCorruption leaves a mark for the next start, which reads only live
// entries and might otherwise miss the damage and fail again.
func (e *pebbleEvents) reportCorruption(info pebble.DataCorruptionInfo) {
	if !e.loaded.Load() {
		return
	}
	if mark, err := e.store.options.FS.Create(e.store.joinPath(logName, corruptionMarkName), vfs.WriteCategoryUnspecified); err == nil {
		_ = mark.Close() // the file is empty
	}
	e.store.options.OnFatal(fmt.Errorf("log table %s is corrupt: %w", info.Path, info.Details))
}
