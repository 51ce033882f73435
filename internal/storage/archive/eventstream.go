package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/novellastream/chunkpay/internal/base/sleep"
	"github.com/novellastream/chunkpay/internal/ledger"
)

const (
	// EventCheckpoint is the kind of a Checkpoint.
	EventCheckpoint ledger.EventKind = "checkpoint"

	// streamConcurrency is the number of shards that are replayed at a time, each with the memory of its state.
	streamConcurrency = 4
	// Each round reads the last file of every shard again. The pause after it is pauseFactor times as long, within these limits.
	minRoundPause, maxRoundPause, pauseFactor = time.Second, 10 * time.Second, 3
)

// checkpointSize is the size in bytes of a shard's events after which a checkpoint is due. Tests lower it.
var checkpointSize = 1 << 20

// Checkpoint is the line of an event stream at which its reader may stop, and later resume.
type Checkpoint struct {
	Kind ledger.EventKind `json:"kind"`
	// Cursor is a StreamCursor that covers exactly the events before this line.
	Cursor string `json:"cursor"`
	// IsAtEnd says that the archive had no further events. TimeMillis is then the time that every shard has reached.
	IsAtEnd    bool  `json:"at_end,omitempty"`
	TimeMillis int64 `json:"time_ms,omitempty"`
}

// ResumeError reports a cursor that the archive cannot continue from, since a restore has discarded entries that it covers.
type ResumeError struct {
	// Resume is that cursor, with each part that is known to be affected set back to an entry of this archive.
	Resume StreamCursor
	Cause  error
}

func (e *ResumeError) Error() string {
	return fmt.Sprintf("%v\nThen resume with the cursor %v", e.Cause, e.Resume)
}

func (e *ResumeError) Unwrap() error { return e.Cause }

// EventStream writes the events of all shards as JSON lines, with checkpoints. The events of one shard are in order.
type EventStream struct {
	// OpenArchive returns a current view of the archive.
	OpenArchive func() (*Archive, error)
	Output      io.Writer
	// Follows keeps the stream open at the end of the archive.
	Follows bool

	// mutex is held from the first byte of a shard's events to their checkpoint.
	mutex sync.Mutex
	// cursor is that of the last checkpoint.
	cursor StreamCursor
}

// Run writes the events after the StreamCursor in afterText. It writes nothing if it can refuse that at once. Unless
// Output fails, the last line is a checkpoint, also after an error.
func (s *EventStream) Run(ctx context.Context, afterText string) error {
	a, err := s.OpenArchive()
	if err != nil {
		return err
	}
	if s.cursor, err = ParseStreamCursor(afterText, len(a.shards)); err != nil {
		return err
	}
	writers, errs := make([]*shardEventWriter, len(a.shards)), make([]error, len(a.shards))
	for id, shard := range a.shards {
		writers[id], errs[id] = newShardEventWriter(s, id), shard.checkEventCursor(s.cursor[id])
	}
	if err := s.joinShardErrors(errs); err != nil {
		return err
	}
	for err = s.writeCheckpoint(Checkpoint{}); err == nil; {
		startTime := time.Now()
		if err = s.runRound(ctx, a, writers); err != nil || !s.Follows {
			break
		}
		if err = sleep.For(ctx, min(max(pauseFactor*time.Since(startTime), minRoundPause), maxRoundPause)); err == nil {
			a, err = s.OpenArchive()
		}
	}
	return err
}

// runRound writes all that a has. Damage in one shard does not withhold the others.
func (s *EventStream) runRound(ctx context.Context, a *Archive, writers []*shardEventWriter) error {
	times, errs := make([]time.Time, len(writers)), make([]error, len(writers))
	var replays errgroup.Group
	replays.SetLimit(streamConcurrency)
	for id, writer := range writers {
		replays.Go(func() error {
			times[id], errs[id] = writer.writeEvents(ctx, a.shards[id])
			return nil
		})
	}
	_ = replays.Wait() // The errors are in errs.
	if err := s.joinShardErrors(errs); err != nil {
		return err
	}
	checkpoint := Checkpoint{IsAtEnd: true}
	if earliest := slices.MinFunc(times, time.Time.Compare); !earliest.IsZero() {
		checkpoint.TimeMillis = earliest.UnixMilli()
	}
	return s.writeCheckpoint(checkpoint)
}

// joinShardErrors returns a *ResumeError if any of errs, which has one element for each shard, is from a foreign cursor.
func (s *EventStream) joinShardErrors(errs []error) error {
	resume, isForeign := slices.Clone(s.cursor), false
	for id, err := range errs {
		if foreign, isFound := errors.AsType[*foreignCursorError](err); isFound {
			resume[id], isForeign = EventCursor{Cursor: foreign.resume}, true
		}
		if err != nil {
			errs[id] = fmt.Errorf("shard %d: %w", id, err)
		}
	}
	if isForeign {
		return &ResumeError{resume, errors.Join(errs...)}
	}
	return errors.Join(errs...)
}

func (s *EventStream) writeCheckpoint(checkpoint Checkpoint) error {
	checkpoint.Kind, checkpoint.Cursor = EventCheckpoint, s.cursor.String()
	return json.NewEncoder(s.Output).Encode(checkpoint)
}

// shardEventWriter passes the events of one shard to a stream, in runs of whole entries that each end with a checkpoint.
type shardEventWriter struct {
	eventFollower
	stream *EventStream
	shard  int
	// pending holds the encoded events that are not yet written.
	pending bytes.Buffer
	// hasLock is true once a part of the current run is written. One gap can have more events than fit in memory.
	hasLock bool
	// outputErr is the first failure of the stream's output.
	outputErr error
}

func newShardEventWriter(stream *EventStream, shard int) *shardEventWriter {
	w := &shardEventWriter{stream: stream, shard: shard}
	encoder := json.NewEncoder(&w.pending)
	w.cursor = stream.cursor[shard]
	w.observe = func(event *Event) {
		if err := encoder.Encode(event); err != nil && w.outputErr == nil {
			w.outputErr = err
		}
		if w.pending.Len() >= checkpointSize {
			w.writePending()
		}
	}
	w.afterCursor = func() error {
		if w.hasLock {
			w.endRun()
		}
		return w.outputErr
	}
	return w
}

func (w *shardEventWriter) writeEvents(ctx context.Context, s *shardArchive) (time.Time, error) {
	if err := ctx.Err(); err != nil {
		return time.Time{}, err
	}
	lastTime, err := w.readEvents(ctx, s)
	w.endRun()
	if !w.stream.Follows {
		w.reader = nil // This frees the shard's state.
	}
	if err == nil {
		err = w.outputErr
	}
	return lastTime, err
}

func (w *shardEventWriter) writePending() {
	if !w.hasLock {
		w.stream.mutex.Lock()
		w.hasLock = true
	}
	if w.outputErr == nil {
		_, w.outputErr = w.pending.WriteTo(w.stream.Output)
	}
	w.pending.Reset()
}

// endRun must be called between two entries. Without events, it only advances the cursor of the next checkpoint.
func (w *shardEventWriter) endRun() {
	hasEvents := w.hasLock || w.pending.Len() > 0
	w.writePending()
	defer w.stream.mutex.Unlock()
	w.hasLock = false
	if w.outputErr != nil {
		return
	}
	w.stream.cursor[w.shard] = w.cursor
	if hasEvents {
		w.outputErr = w.stream.writeCheckpoint(Checkpoint{})
	}
}
