package archive

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/novellastream/chunkpay/internal/ledger"
	"github.com/novellastream/chunkpay/payword"
)

// History is the movements of one account by day. It never writes to the archive.
type History struct {
	account payword.AccountID
	shard   *shardArchive
	// summarized is the cursor up to which all days are complete.
	summarized Cursor
	// days is keyed by date.
	days map[string]summarizedDay
}

type summarizedDay struct {
	// cursor is that of the last entry that the day's summary includes.
	cursor    Cursor
	movements Movements
}

// ReadHistory returns the movements of account as far as [Writer.Summarize] has
// come in directory, which may be missing. It reads a few rows for each day, and
// no entries.
func ReadHistory(directory, clusterID string, shardCount uint16, account payword.AccountID) (*History, error) {
	if _, err := openManifest(directory, clusterID); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	h := &History{account: account, shard: newShardArchive(directory, account.Shard(shardCount), shardCount), days: map[string]summarizedDay{}}
	// The cursor is read first, because a concurrent writer updates it last.
	summarized, cursorErr := readSummarizedCursor(h.shard)
	summaryDirectory := filepath.Join(h.shard.directory, summaryDirectoryName)
	names, err := listNames(summaryDirectory)
	if err := errors.Join(cursorErr, err); err != nil {
		return nil, err
	}
	h.summarized = summarized
	for _, name := range names {
		if date, isSummary := strings.CutSuffix(name, summarySuffix); isSummary {
			if h.days[date], err = findMovements(filepath.Join(summaryDirectory, name), account); err != nil {
				return nil, err
			}
		}
	}
	return h, nil
}

// CatchUp adds the movements that are not summarized, by replaying the account's
// shard in memory: first from the archive, and then from source. It returns as
// soon as ctx ends. After an error, h is unchanged. It may succeed only once.
func (h *History) CatchUp(ctx context.Context, source Source) error {
	// Loading a snapshot cannot be interrupted, so a copy is replayed in the background.
	replayed, done := *h, make(chan error, 1)
	replayed.days = maps.Clone(h.days)
	go func() { done <- replayed.replayShard(ctx, source) }()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-done:
		if err == nil {
			*h = replayed
		}
		return err
	}
}

func (h *History) replayShard(ctx context.Context, source Source) error {
	if err := h.shard.loadTimelines(); err != nil {
		return err
	}
	r, err := h.shard.newReplayer(func(file snapshotFile) bool { return !file.getCursor().isAfter(h.summarized) })
	if err != nil {
		return err
	}
	r.state.SetObserver(func(event *ledger.Event) {
		if event.Account == h.account {
			var movements Movements
			movements.addEvent(event)
			h.addMovements(r.cursor, time.UnixMilli(event.TimeMillis), movements)
		}
	})
	r.onGap = func(before, after *ledger.Snapshot) {
		balanceBefore, _ := before.ReadEscrow(h.account)
		balanceAfter, _ := after.ReadEscrow(h.account)
		h.addMovements(r.cursor, after.Time(), Movements{Unitemized: SumBalance(balanceAfter) - SumBalance(balanceBefore)})
	}
	if err := r.advance(ctx, nil); err != nil {
		return err
	}
	return r.advanceFromSource(ctx, source)
}

func (h *History) addMovements(cursor Cursor, at time.Time, movements Movements) {
	date := formatDate(at)
	if day := h.days[date]; cursor.isAfter(day.cursor) {
		day.movements.add(movements)
		h.days[date] = day
	}
}

// BuildStatement itemizes the days from that of since on.
func (h *History) BuildStatement(since time.Time) *Statement {
	statement := &Statement{Days: []Day{}}
	for _, date := range slices.Sorted(maps.Keys(h.days)) {
		movements := h.days[date].movements
		statement.ClosingTotal += movements.sumChange()
		if date < formatDate(since) {
			statement.OpeningTotal = statement.ClosingTotal
		} else if movements != (Movements{}) {
			statement.Days = append(statement.Days, Day{Date: date, Movements: movements, ClosingTotal: statement.ClosingTotal})
		}
	}
	return statement
}
